package dev.shunt.operator.table;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.Replacements;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps a base table, as the latest row of each key. A stored row is the number of slots that it was written with, and then those, so a
 * new slot costs nothing: in the rows that lack it, it reads as its missing value.
 */
public final class TableOperator implements StoreOperator {
    static final String PART = "rows";

    private final Store.Table table;
    private final RowOrder order;

    public TableOperator(Store.Table table) {
        this.table = table;
        order = new RowOrder(table.keyColumns().stream()
                .<RowOrder.Part>map(slot -> new RowOrder.Key(TableRows.columnOf(slot), false, false))
                .toList());
    }

    @Override
    public List<BatchInput> inputs(StoreInput input) {
        throw new IllegalArgumentException("A table has no inputs: " + input);
    }

    /** What {@link #apply} takes for some writes to this table. The last of a key wins. */
    public Map<String, Trace> additions(TableWrites writes, WorkContext work) {
        WeightedBatch rows = WrittenRows.decode(writes, table);
        BatchShape shape = shapeOf(rows.columns().length);
        return Map.of(PART, Trace.empty(shape).insert(rows, work));
    }

    @Override
    public Update apply(
            Map<String, Trace> before, Map<String, Trace> additions, BitSet columns, RunStore runs, WorkContext work) {
        Trace written = additions.get(PART);
        if (written == null) {
            return Update.of(before, () -> null);
        }
        var slots = (BitSet) columns.clone();
        table.keyColumns().forEach(slots::set);
        var writes = new TableRows(table, written);
        StoreRows old = rows(before);
        return Update.of(
                sum(before, additions, work),
                writes.withTombstones(slots, work)
                        .flatMap(rows -> BatchCursor.of(rows, Replacements.keysInBatch(work)))
                        .flatMap(rows -> new Overwrite(old.lookup(keysOf(rows), slots, work), rows))
                        .flatMap(changes -> BatchCursor.of(changes, work.sizes().batchRows())));
    }

    private Keys keysOf(WeightedBatch rows) {
        var key = new Vector[table.keyColumns().size()];
        Arrays.setAll(key, part -> rows.columns()[table.keyColumns().get(part)]);
        return Keys.ofSorted(RowOrder.byKey(key.length), key.length, new WeightedBatch(key, null, rows.size()));
    }

    @Override
    public Update attach(Map<String, Trace> before, Map<String, Trace> additions, RunStore runs, WorkContext work) {
        return Update.of(sum(before, additions, work), () -> null);
    }

    private static Map<String, Trace> sum(Map<String, Trace> before, Map<String, Trace> additions, WorkContext work) {
        Trace older = before.get(PART);
        Trace newer = additions.get(PART);
        if (older == null || newer == null) {
            return older == null ? additions : before;
        }
        int width = Math.max(older.shape().width(), newer.shape().width());
        return Map.of(PART, older.widen(width).plus(newer.widen(width), work));
    }

    /** Whether each of these keys, from {@link KeyCodec}, has a row. */
    public static boolean[] has(Map<String, Trace> state, List<byte[]> encodedKeys) {
        Trace stored = state.get(PART);
        if (stored == null) {
            return new boolean[encodedKeys.size()];
        }
        Keys keys = Keys.of(
                WrittenRows.decodeKeys(
                        encodedKeys, stored.shape().order().parts().size()),
                encodedKeys.size());
        var hasRow = new boolean[keys.size()];
        KeyedCursor found = stored.lookup(keys, new BitSet(), WorkContext.ofQuery(_ -> {}));
        for (WeightedBatch rows = found.next(); rows != null; rows = found.next()) {
            for (int row = 0; row < rows.size(); row++) {
                hasRow[found.keyIndexes()[row]] = true;
            }
        }
        var present = new boolean[encodedKeys.size()];
        for (int place = 0; place < present.length; place++) {
            present[place] = hasRow[keys.keyOfRow()[place]];
        }
        return present;
    }

    /** The rows in runs that were copied from a shard, the oldest first, and whose trace had so many columns. */
    public StoreRows rows(int width, List<Run> runs) {
        return new TableRows(table, new Trace(shapeOf(width), runs));
    }

    BatchShape shapeOfSlots() {
        return shapeOf(TableRows.columnOf(table.missingValues().size()));
    }

    /** For rows that have all its slots. One of negative weight is a tombstone. */
    WeightedBatch asStored(WeightedBatch rows) {
        int slots = rows.columns().length;
        var widths = new long[rows.size()];
        Arrays.fill(widths, slots);
        var columns = new Vector[TableRows.columnOf(slots)];
        columns[TableRows.WIDTH] = new Vector.Longs(LongForm.INTEGER, widths, null);
        System.arraycopy(rows.columns(), 0, columns, TableRows.columnOf(0), slots);
        return new WeightedBatch(columns, rows.weights(), rows.size());
    }

    /** A state from before the swap may still have the surplus of a {@link FilledTableOperator}, whose rows cancel. */
    public static Optional<Trace> traceOf(Map<String, Trace> state) {
        return Optional.ofNullable(state.get(PART));
    }

    @Override
    public Map<String, Trace> adopt(Map<String, Trace> state) {
        return traceOf(state).map(rows -> Map.of(PART, rows)).orElse(Map.of());
    }

    private BatchShape shapeOf(int width) {
        return new BatchShape(order, width, table.partitionWidth(), new Combine.KeepLatest());
    }

    @Override
    public StoreRows rows(Map<String, Trace> state) {
        Trace rows = state.get(PART);
        return rows == null ? StoreRows.NONE : new TableRows(table, rows);
    }
}
