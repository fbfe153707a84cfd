package dev.shunt.operator.group;

import dev.shunt.algebra.Percentile;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Positions;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.trace.Trace;
import dev.shunt.value.ByteWriter;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Finds one large group's percentile, starting from a position before which the count of values is known. It gives no rows.
 *
 * <p>The counts are plain sums of weights. So they stay exact while a patch makes some negative, though the result then means nothing.
 */
final class PercentileSearch implements BatchCursor {
    /** How many values an anchor lies before its result. A trace is read forwards, and the first step of a scan takes 32. */
    private static final int LEAD = 12;

    private static final int MOST_ROWS_BACK = 1 << 20;

    private final Percentile percentile;
    private final Trace values;
    private final PositionRange group;
    private final int column;
    private final WorkContext work;

    private byte[] start;
    private long passed;
    private long count;
    private int rowsBack;

    /** What must be added up before the search goes on. */
    private BatchCursor counting = BatchCursor.NONE;

    private BatchCursor forwards;
    private Object anchor;
    private long beforeAnchor;
    private Object low;
    private Object result;

    /** At the start of the group, with no values counted. */
    PercentileSearch(Percentile percentile, Trace values, byte[] key, WorkContext work) {
        this.percentile = percentile;
        this.values = values;
        this.work = work;
        group = PositionRange.within(key);
        column = values.shape().keyWidth();
        start = key;
        rowsBack = 2 * lead();
    }

    private int lead() {
        return Math.min(LEAD, work.sizes().blockRows() / 2 + 1);
    }

    void startAt(byte[] position, long valuesBefore, long valuesInAll) {
        start = position;
        passed = valuesBefore;
        count = valuesInAll;
    }

    /** Counts some more of the group's values. */
    void count(WeightedBatch rows, int from, int until) {
        RowOrder order = values.shape().order();
        EncodedKeys bound = EncodedKeys.of(start);
        var scratch = new ByteWriter();
        int cut = Positions.first(from, until, row -> order.compare(rows, row, bound, 0, scratch) >= 0);
        passed = Math.addExact(passed, weightOf(rows, from, cut));
        count = Math.addExact(count, weightOf(rows, from, until));
    }

    /** The same for all that a trace has of the group, once the search runs. */
    void countAll(Trace more) {
        counting = more.read(List.of(group), new BitSet(), work).flatMap(rows -> {
            count(rows, 0, rows.size());
            return BatchCursor.NONE;
        });
    }

    private static long weightOf(WeightedBatch rows, int from, int until) {
        long sum = 0;
        for (int row = from; row < until; row++) {
            sum = Math.addExact(sum, rows.weights()[row]);
        }
        return sum;
    }

    @Override
    public WeightedBatch next() {
        if (counting.next() != null) {
            return WeightedBatch.EMPTY;
        }
        counting = BatchCursor.NONE;
        if (count <= 0 || result != null) {
            return null;
        }
        if (forwards == null && passed > percentile.first(count)) {
            stepBack();
            return WeightedBatch.EMPTY;
        }
        forwards = forwards == null ? values.scan(group.from(start), Percentiles.only(column), work) : forwards;
        WeightedBatch rows = forwards.next();
        if (rows == null) {
            throw new IllegalStateException("A group has fewer values than the %d of its anchor".formatted(count));
        }
        pass(rows);
        return result == null ? WeightedBatch.EMPTY : null;
    }

    private void stepBack() {
        if (Arrays.equals(start, group.start())) {
            throw new IllegalStateException("An anchor counts %d values before its group's first".formatted(passed));
        }
        PositionRange earlier = group.before(start);
        start = values.keyOfLast(rowsBack, earlier, Integer.MAX_VALUE, work).orElse(group.start());
        rowsBack = Math.min(4 * rowsBack, MOST_ROWS_BACK);
        counting = values.scan(earlier.from(start), new BitSet(), work).flatMap(rows -> {
            passed -= weightOf(rows, 0, rows.size());
            return BatchCursor.NONE;
        });
    }

    private void pass(WeightedBatch rows) {
        long first = percentile.first(count);
        long last = percentile.last(count);
        for (int row = 0; row < rows.size() && result == null; row++) {
            passed += rows.weights()[row];
            if (low == null && passed > first) {
                low = rows.get(column, row);
                int earlier = Math.max(0, row - lead());
                anchor = rows.get(column, earlier);
                beforeAnchor = passed - weightOf(rows, earlier, row + 1);
            }
            if (passed > last) {
                result = percentile.between(low, rows.get(column, row), count);
            }
        }
    }

    /** How many values the group has, once the search has ended. */
    long size() {
        return count;
    }

    /** Likewise, for a group that has any. */
    Object get(Anchors.Column wanted) {
        return switch (wanted) {
            case VALUE -> anchor;
            case BEFORE -> beforeAnchor;
            case COUNT -> count;
            case RESULT -> result;
        };
    }
}
