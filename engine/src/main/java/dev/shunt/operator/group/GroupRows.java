package dev.shunt.operator.group;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.ValueBounds;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.StoreRows;
import dev.shunt.operator.group.GroupParts.Part;
import dev.shunt.trace.Trace;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads groups from the trace that says which exist, and looks their other accumulators up. */
final class GroupRows implements StoreRows {
    private final GroupParts parts;
    private final Map<String, Trace> state;
    private final Part counts;

    private GroupRows(GroupParts parts, Map<String, Trace> state, Part counts) {
        this.parts = parts;
        this.state = state;
        this.counts = counts;
    }

    static StoreRows of(GroupParts parts, Map<String, Trace> state) {
        var first = new BitSet();
        first.set(parts.keyWidth());
        for (String name : state.keySet()) {
            if (parts.named(name).hasAny(first)) {
                return new GroupRows(parts, state, parts.named(name));
            }
        }
        return NONE;
    }

    @Override
    public BatchCursor read(List<PositionRange> ranges, BitSet wanted, WorkContext work) {
        var columns = new GroupColumns(parts, wanted, work);
        BitSet stored = columns.storedColumns(counts);
        stored.set(0, parts.keyWidth());
        return completed(state.get(counts.name()).scan(ranges, stored, ValueBounds.NONE, work), columns);
    }

    @Override
    public List<PositionRange> split(PositionRange range, int keyWidth, long rows, WorkContext work) {
        return state.get(counts.name()).split(range, keyWidth, rows, work);
    }

    @Override
    public Optional<byte[]> keyOfLast(int rows, PositionRange range, int keyWidth, WorkContext work) {
        return state.get(counts.name()).keyOfLast(rows, range, keyWidth, work);
    }

    @Override
    public long storedRows() {
        return state.get(counts.name()).storedRows();
    }

    private BatchCursor completed(BatchCursor stored, GroupColumns columns) {
        return stored.flatMap(groups -> new Halving(groups, groups.size(), some -> complete(some, columns)));
    }

    /** The rows of those that exist. They keep their weights. */
    private WeightedBatch complete(WeightedBatch groups, GroupColumns columns) {
        Vector[] row = columns.start(groups);
        columns.copy(counts, groups, row);
        if (!columns.missing(row).isEmpty() && !columns.fetchMissing(state, columns.keysOf(groups), row)) {
            return null;
        }
        boolean[] exist = columns.exist(row, groups.size());
        var kept = new int[exist.length];
        int count = 0;
        for (int group = 0; group < exist.length; group++) {
            kept[count] = group;
            count += exist[group] ? 1 : 0;
        }
        var all = new WeightedBatch(columns.shown(row, exist.length), groups.weights(), exist.length);
        return count == exist.length ? all : all.select(kept, count);
    }

    /** While a row is completed, its weight carries the index of its key. */
    @Override
    public KeyedCursor lookup(Keys keys, BitSet wanted, WorkContext work) {
        var columns = new GroupColumns(parts, wanted, work);
        BitSet stored = columns.storedColumns(counts);
        stored.set(0, parts.keyWidth());
        KeyedCursor found = state.get(counts.name()).lookup(keys, stored, work);
        BatchCursor rows = completed(() -> withKeyIndexes(found), columns);
        return new KeyedCursor() {
            private int[] keyIndexes;
            private int finishedKeys;

            @Override
            public WeightedBatch next() {
                WeightedBatch groups = rows.next();
                if (groups == null) {
                    finishedKeys = keys.size();
                    return null;
                }
                keyIndexes = new int[groups.size()];
                for (int row = 0; row < keyIndexes.length; row++) {
                    keyIndexes[row] = (int) groups.weights()[row];
                    finishedKeys = keyIndexes[row] + (keys.width() == parts.keyWidth() ? 1 : 0);
                }
                return new WeightedBatch(groups.columns(), GroupInput.ONES, groups.size());
            }

            @Override
            public int[] keyIndexes() {
                return keyIndexes;
            }

            @Override
            public int finishedKeys() {
                return finishedKeys;
            }
        };
    }

    private static WeightedBatch withKeyIndexes(KeyedCursor found) {
        WeightedBatch groups = found.next();
        if (groups == null || groups.size() == 0) {
            return groups;
        }
        int[] keyIndexes = found.keyIndexes();
        var weights = new long[groups.size()];
        for (int row = 0; row < weights.length; row++) {
            weights[row] = keyIndexes[row];
        }
        return new WeightedBatch(groups.columns(), weights, weights.length);
    }
}
