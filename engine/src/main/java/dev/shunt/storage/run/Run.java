package dev.shunt.storage.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One layer's changes over some epochs: sorted, immutable, and packed so that the collector sees three objects. */
public final class Run {
    private static final int OVERHEAD_BYTES = 96;

    private final byte[] data;
    /** For each entry the start of its key, then of its value, complemented for a deletion. Last, the end of all. */
    private final int[] bounds;

    private final long firstEpoch;
    private final long lastEpoch;

    Run(byte[] data, int[] bounds, long firstEpoch, long lastEpoch) {
        this.data = data;
        this.bounds = bounds;
        this.firstEpoch = firstEpoch;
        this.lastEpoch = lastEpoch;
    }

    /** One run with the effect of several. Deletions can be left out when nothing lies below them. */
    public static Run merge(List<Run> newestFirst, boolean keepDeletions) {
        int entries = 0;
        int dataBytes = 0;
        for (Run run : newestFirst) {
            entries += run.size();
            dataBytes += run.data.length;
        }
        RunBuilder merged = new RunBuilder(entries, dataBytes);
        Cursor cursor = cursor(newestFirst);
        while (cursor.next()) {
            if (keepDeletions || !cursor.deleted()) {
                merged.add(cursor);
            }
        }
        return merged.build(newestFirst.getLast().firstEpoch, newestFirst.getFirst().lastEpoch);
    }

    /** Walks all the entries that several runs leave in effect. */
    public static Cursor cursor(List<Run> newestFirst) {
        List<Cursor> sources = new ArrayList<>(newestFirst.size());
        for (Run run : newestFirst) {
            run.addCursor(KeyRange.ALL, sources);
        }
        return MergeCursor.of(sources);
    }

    public long firstEpoch() {
        return firstEpoch;
    }

    public long lastEpoch() {
        return lastEpoch;
    }

    public int size() {
        return bounds.length >> 1;
    }

    public long heapBytes() {
        return OVERHEAD_BYTES + data.length + (long) Integer.BYTES * bounds.length;
    }

    /** The greatest key, or null if the run is empty. */
    public byte[] lastKey() {
        int last = size() - 1;
        return last < 0 ? null : Arrays.copyOfRange(data, bounds[2 * last], keyEnd(last));
    }

    /** The index of the key's entry, which may be a deletion, or -1. */
    public int find(byte[] key) {
        int index = lowerBound(key);
        return index < size() && compare(index, key) == 0 ? index : -1;
    }

    /** The value at an index, or null for a deletion. */
    public byte[] value(int index) {
        int from = bounds[2 * index + 1];
        return from < 0 ? null : Arrays.copyOfRange(data, from, bounds[2 * index + 2]);
    }

    /** The bytes of the entries from one key up to another, which is null for the end. */
    public int bytesBetween(byte[] from, byte[] until) {
        return bounds[2 * (until == null ? size() : lowerBound(until))] - bounds[2 * lowerBound(from)];
    }

    /** Adds a cursor over the range, unless the run has nothing there. */
    public void addCursor(KeyRange range, List<Cursor> cursors) {
        int first = range.start().length == 0 ? 0 : lowerBound(range.start());
        if (within(range, first)) {
            cursors.add(new RunCursor(range, first));
        }
    }

    private boolean within(KeyRange range, int index) {
        return index < size() && range.reaches(data, bounds[2 * index], keyEnd(index));
    }

    private int lowerBound(byte[] key) {
        int high = size() - 1;
        if (high < 0 || compare(high, key) < 0) {
            return size();
        }
        int low = 0;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compare(middle, key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int compare(int index, byte[] key) {
        return Arrays.compareUnsigned(data, bounds[2 * index], keyEnd(index), key, 0, key.length);
    }

    private int keyEnd(int index) {
        int end = bounds[2 * index + 1];
        return end < 0 ? ~end : end;
    }

    private final class RunCursor extends Cursor {
        private final KeyRange range;
        private int index;

        RunCursor(KeyRange range, int first) {
            this.range = range;
            this.index = first;
        }

        @Override
        public boolean next() {
            if (!within(range, index)) {
                return false;
            }
            show(data, bounds[2 * index], keyEnd(index), bounds[2 * index + 2], bounds[2 * index + 1] < 0);
            index++;
            return true;
        }
    }
}
