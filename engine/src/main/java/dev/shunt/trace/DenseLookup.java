package dev.shunt.trace;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.EncodedKeys;
import dev.shunt.batch.KeyMerge;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;

/** Gives what a {@link LookupCursor} would, by reading all rows from the first key to the last. It is for keys that leave few out. */
final class DenseLookup implements KeyedCursor {
    private static final int ROWS_READ_FOR_A_PROBE = 3;

    /** The same for {@link FirstValues}, where a key is probed in several large runs, and what it finds there is sorted. */
    private static final int VALUES_READ_FOR_PROBES = 24;

    private final Trace trace;
    private final Keys keys;
    private final int limit;
    private final BitSet wanted;
    private final BatchCursor range;
    private int[] keyIndexes;
    private int lastKey;
    private int positiveRowsOfLastKey;

    private DenseLookup(Trace trace, Keys keys, int limit, BitSet wanted, BatchCursor range) {
        this.wanted = wanted;
        this.trace = trace;
        this.keys = keys;
        this.limit = limit;
        this.range = range;
    }

    /** Whichever costs less. Nothing is read before its first batch is asked for. */
    static KeyedCursor orProbes(Trace trace, Keys keys, int limit, BitSet columns, WorkContext work) {
        if (keys.size() <= work.sizes().usualRows() / 4 + 1
                || trace.runs().isEmpty()
                || !(trace.runs().getFirst() instanceof PackedRun)
                || !trace.shape()
                        .order()
                        .parts()
                        .subList(0, keys.width())
                        .equals(RowOrder.byKey(keys.width()).parts())) {
            return new LookupCursor(trace, keys, limit, columns, work);
        }
        return new KeyedCursor() {
            private KeyedCursor chosen;

            @Override
            public WeightedBatch next() {
                chosen = chosen == null ? choose(trace, keys, limit, columns, work) : chosen;
                return chosen.next();
            }

            @Override
            public int[] keyIndexes() {
                return chosen.keyIndexes();
            }

            @Override
            public int finishedKeys() {
                return chosen == null ? 0 : chosen.finishedKeys();
            }
        };
    }

    /** The first run is the largest as a rule, and its fences most often show that the keys lie far apart. */
    private static KeyedCursor choose(Trace trace, Keys keys, int limit, BitSet columns, WorkContext work) {
        int width = keys.width();
        Run oldest = trace.runs().getFirst();
        RowOrder order = trace.shape().order();
        RowOrder byKey = RowOrder.byKey(width);
        byte[] first = byKey.position(KeyMerge.rowsOf(keys), 0);
        byte[] last = byKey.position(KeyMerge.rowsOf(keys), keys.size() - 1);
        boolean onlyFirsts = limit == 1 && FirstValues.suits(trace.shape(), width);
        long most = (long) keys.size()
                * (onlyFirsts && !hasMainRun(trace) ? VALUES_READ_FOR_PROBES : ROWS_READ_FOR_A_PROBE);
        long inOldest = oldest.rowsBefore(oldest.blockOf(order, EncodedKeys.of(last)))
                - oldest.rowsBefore(oldest.blockOf(order, EncodedKeys.of(first)));
        PositionRange rest = PositionRange.ALL.from(first);
        PositionRange between =
                PositionRange.within(last).upperBound().map(rest::before).orElse(rest);
        if (inOldest > most || trace.storedRowsIn(between, work) > most) {
            return new LookupCursor(trace, keys, limit, columns, work);
        }
        var withKey = (BitSet) columns.clone();
        withKey.set(0, width);
        var range = new RangeCursor(trace, between, Integer.MAX_VALUE, withKey, work);
        return new DenseLookup(trace, keys, limit, columns, onlyFirsts ? range.needingOnlyFirsts(width) : range);
    }

    private static boolean hasMainRun(Trace trace) {
        return 4 * trace.runs().getFirst().rows() >= 3 * trace.storedRows();
    }

    @Override
    public WeightedBatch next() {
        WeightedBatch stored = range.next();
        if (stored == null) {
            lastKey = keys.size();
            return null;
        }
        WeightedBatch rows = trace.shape().withoutTombstones(stored);
        keyIndexes = KeyMerge.find(rows, keys);
        var kept = new int[rows.size()];
        int count = 0;
        for (int row = 0; row < kept.length; row++) {
            int key = keyIndexes[row];
            if (key >= 0) {
                int before = key == lastKey ? positiveRowsOfLastKey : 0;
                kept[count] = row;
                keyIndexes[count] = key;
                count += before < limit ? 1 : 0;
                positiveRowsOfLastKey = before + (rows.weights()[row] > 0 ? 1 : 0);
                lastKey = key;
            }
        }
        var columns = new Vector[rows.columns().length];
        Arrays.setAll(columns, column -> wanted.get(column) ? rows.columns()[column] : null);
        var shown = new WeightedBatch(columns, rows.weights(), rows.size());
        return count == kept.length ? shown : shown.select(kept, count);
    }

    @Override
    public int[] keyIndexes() {
        return keyIndexes;
    }

    @Override
    public int finishedKeys() {
        return lastKey;
    }
}
