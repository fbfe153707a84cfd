package dev.shunt.operator.ranking;

import dev.shunt.algebra.Frame;
import dev.shunt.dataflow.Store;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;

/** The rows that a slice shows at one moment, with a <em>place</em> for each copy, and their frames. */
final class ShownRows {
    /** For each place, the first place of its frame, and the one after its last. Neither ever moves back. */
    record Frames(Frame frame, int[] starts, int[] ends) {
        /** The first place that decides where the frame's bounded ends lie: the one before those and the row itself. */
        int reachStart(int place) {
            return Math.min(place, nearest(place)) - 1;
        }

        /** The last such place. */
        int reachEnd(int place) {
            return Math.max(place + 1, furthest(place));
        }

        /** The later of the frame's bounded ends, or else the place itself. */
        int furthest(int place) {
            return Math.max(boundedStart(place), boundedEnd(place));
        }

        int nearest(int place) {
            return Math.min(boundedStart(place), boundedEnd(place));
        }

        private int boundedStart(int place) {
            return frame.start().isBounded() ? starts[place] : place;
        }

        private int boundedEnd(int place) {
            return frame.end().isBounded() ? ends[place] : place;
        }
    }

    private final PartitionSlice slice;
    private final Store.Ranking store;

    /** The first place of each row of the slice, and then the number of places. */
    final int[] firstPlaces;

    /** The slice's row at each place. */
    final int[] rows;

    /** For each place, the first of its partition, and the one after its last. Null until a frame counts rows. */
    private int[] partitionStarts;

    private int[] partitionEnds;

    ShownRows(PartitionSlice slice, long[] weights, Store.Ranking store) {
        this.slice = slice;
        this.store = store;
        firstPlaces = new int[slice.size() + 1];
        rows = new int[Math.toIntExact(count(weights, slice.size()))];
        for (int row = 0, place = 0; row < slice.size(); row++) {
            for (long copy = 0; copy < weights[row]; copy++) {
                rows[place++] = row;
            }
            firstPlaces[row + 1] = place;
        }
    }

    private ShownRows(PartitionSlice slice, Store.Ranking store) {
        this.slice = slice;
        this.store = store;
        firstPlaces = Vectors.ascending(slice.size() + 1);
        rows = Vectors.newAscending(slice.size());
    }

    /** Whatever their weights. */
    static ShownRows eachOnce(PartitionSlice slice, Store.Ranking store) {
        return new ShownRows(slice, store);
    }

    /** It stops counting far beyond what any memory holds. */
    static long count(long[] weights, int size) {
        long places = 0;
        for (int row = 0; row < size; row++) {
            places = Math.min(1L << 40, places + Math.clamp(weights[row], 0, 1L << 40));
        }
        return places;
    }

    int copies(int row) {
        return firstPlaces[row + 1] - firstPlaces[row];
    }

    /** @param peerStarts the rows at which groups of peers start, unless the frame counts rows */
    Frames frames(Frame frame, int[] peerStarts) {
        return new Frames(frame, find(frame, false, peerStarts), find(frame, true, peerStarts));
    }

    private int[] find(Frame frame, boolean isEnd, int[] peerStarts) {
        Frame.Bound bound = isEnd ? frame.end() : frame.start();
        if (frame.unit() == Frame.Unit.RANGE && bound.offset() != null) {
            return byValue(frame, isEnd);
        }
        if (!bound.isBounded()) {
            return byRows(isEnd ? rows.length : -rows.length);
        }
        long offset = bound.offset() == null ? 0 : Math.min((Long) bound.offset(), Integer.MAX_VALUE);
        long distance = (bound.side() == Frame.Side.PRECEDING ? -offset : offset) + (isEnd ? 1 : 0);
        return frame.unit() == Frame.Unit.ROWS ? byRows(distance) : byGroups(distance, peerStarts);
    }

    private int[] byRows(long distance) {
        if (partitionStarts == null) {
            findPartitions();
        }
        if (Math.abs(distance) >= rows.length) {
            return distance < 0 ? partitionStarts : partitionEnds;
        }
        int[] starts = partitionStarts;
        int[] ends = partitionEnds;
        int steps = (int) distance;
        var found = new int[rows.length];
        for (int place = 0; place < found.length; place++) {
            found[place] = Math.min(Math.max(place + steps, starts[place]), ends[place]);
        }
        return found;
    }

    /** Without a loop for each partition, whose end would be mispredicted where they are as short as sessions. */
    private void findPartitions() {
        int size = rows.length;
        var edges = new int[size + 1];
        for (int start : slice.starts()) {
            edges[firstPlaces[start]] = -1;
        }
        partitionStarts = new int[size];
        partitionEnds = new int[size];
        for (int place = 0, start = 0; place < size; place++) {
            start = Math.max(start, place & edges[place]);
            partitionStarts[place] = start;
        }
        for (int place = size, end = size; place > 0; place--) {
            end += (place - end) & edges[place];
            partitionEnds[place - 1] = end;
        }
    }

    private int[] byGroups(long distance, int[] peerStarts) {
        var groups = new int[peerStarts.length];
        int count = 0;
        for (int start : peerStarts) {
            count += firstPlaces[start] > groups[count] ? 1 : 0;
            groups[count] = firstPlaces[start];
        }
        var found = new int[rows.length];
        for (int partition = 1, first = 0, end = 0; partition < slice.starts().length; partition++, first = end) {
            while (groups[end] < firstPlaces[slice.starts()[partition]]) {
                end++;
            }
            for (int group = first; group < end; group++) {
                Arrays.fill(found, groups[group], groups[group + 1], groups[Math.clamp(group + distance, first, end)]);
            }
        }
        return found;
    }

    private int[] byValue(Frame frame, boolean isEnd) {
        var found = new int[rows.length];
        if (rows.length == 0) {
            return found;
        }
        int column = slice.order().parts().get(store.keyWidth()).column();
        Vector values = slice.rows().columns()[column].select(rows, rows.length);
        var bound = new RangeBound(frame, isEnd, store.order().getFirst(), values);
        int[] starts = slice.starts();
        for (int partition = 1; partition < starts.length; partition++) {
            bound.find(firstPlaces[starts[partition - 1]], firstPlaces[starts[partition]], found);
        }
        return found;
    }
}
