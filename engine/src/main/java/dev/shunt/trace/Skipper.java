package dev.shunt.trace;

import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.ValueBounds;
import dev.shunt.value.ByteWriter;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Moves a scan past the positions at which no run has a row within some bounds.
 *
 * <p>Safety: but for its totals, each row of a sum is some run's row. So no wanted row is passed over. What is left is read in all runs,
 * as a newer row that is out of bounds may hide an older one that is within them.
 */
final class Skipper {
    /** One try looks at so many batches of each run's rows, at most. */
    private static final int BATCHES_IN_A_TRY = 8;

    /** After tries that gain little, up to so many steps go without one. */
    private static final int MOST_PAUSE = 15;

    /**
     * Where a scan goes on.
     *
     * @param position null if it has ended
     * @param mayBeWanted if not, the search has only been cut short there
     */
    record Stop(EncodedKeys position, boolean mayBeWanted) {
        private static final Stop END = new Stop(null, false);

        private boolean isBefore(EncodedKeys other) {
            return position != null && (other == null || Arrays.compareUnsigned(position.get(0), other.get(0)) < 0);
        }
    }

    private final List<Run> runs;
    private final RowOrder order;
    private final ValueBounds bounds;
    private final EncodedKeys end;
    private final WorkContext work;
    private final BlockBuffer buffer;
    private final ByteWriter scratch = new ByteWriter();

    /** For each run, the last one found. It holds until the scan has reached it. */
    private final Stop[] stops;

    private final Screen[] screens;
    private int pause;
    private int nextPause;

    /** @param end null if the scan has none */
    Skipper(Trace trace, ValueBounds bounds, EncodedKeys end, WorkContext work) {
        runs = trace.runs().stream()
                .sorted(Comparator.comparingLong(Run::rows).reversed())
                .toList();
        order = trace.shape().order();
        this.bounds = bounds;
        this.end = end;
        this.work = work;
        var columns = new BitSet();
        bounds.limits().forEach(limit -> columns.set(limit.column()));
        buffer = new BlockBuffer(work, columns);
        stops = new Stop[runs.size()];
        screens = new Screen[runs.size()];
    }

    /** Null if the scan should just take its next step. */
    Stop from(EncodedKeys start) {
        if (pause > 0) {
            pause--;
            return null;
        }
        Stop first = first(start);
        buffer.clear();
        if (first != null && !first.isBefore(end)) {
            return Stop.END;
        }
        boolean pays = first != null && (!first.mayBeWanted || isFar(start, first.position));
        pause = pays ? 0 : nextPause;
        nextPause = pays ? 0 : Math.min(MOST_PAUSE, 2 * nextPause + 1);
        return pays ? first : null;
    }

    private Stop first(EncodedKeys start) {
        Stop first = Stop.END;
        for (int place = 0; place < runs.size(); place++) {
            Stop stop = stops[place];
            if (stop == null || (stop.position != null && !new Stop(start, true).isBefore(stop.position))) {
                stop = search(place, start);
                stops[place] = stop;
            }
            if (stop.mayBeWanted && place == 0 && !isFar(start, stop.position)) {
                return null;
            }
            first = stop.isBefore(first.position) ? stop : first;
        }
        return first;
    }

    /** Whether more than a block of the largest run lies between two positions. */
    private boolean isFar(EncodedKeys from, EncodedKeys until) {
        Run largest = runs.getFirst();
        return largest.blockOf(order, until) > largest.blockOf(order, from) + 1;
    }

    private Stop search(int place, EncodedKeys start) {
        Run run = runs.get(place);
        if (!run.mayOverlap(start, end)) {
            return Stop.END;
        }
        int first = run.blockOf(order, start);
        int last = end == null ? run.blockCount() - 1 : run.blockOf(order, end);
        int left = BATCHES_IN_A_TRY * work.sizes().batchRows();
        for (int index = nextBlock(place, first, last); index <= last; index = nextBlock(place, index + 1, last)) {
            buffer.clear();
            RunBlock block = run.block(index, buffer);
            int from = index == first ? block.ceiling(order, 0, block.rows(), start, scratch) : 0;
            int until = Math.min(block.rows(), from + left);
            int row = block.firstWithin(bounds, from, until);
            if (row < block.rows()) {
                return new Stop(EncodedKeys.of(order.position(block.columns(), row)), row < until);
            }
            left -= until - from;
        }
        return Stop.END;
    }

    /** The first from one on that the run's index does not rule out. If there is none, it is beyond the last. */
    private int nextBlock(int place, int from, int last) {
        int block = from;
        while (block <= last) {
            if (screens[place] == null || block >= screens[place].untilBlock()) {
                work.check();
                screens[place] = runs.get(place).screen(block, bounds);
            }
            block = screens[place].next(block);
            if (block < screens[place].untilBlock()) {
                break;
            }
        }
        return block;
    }
}
