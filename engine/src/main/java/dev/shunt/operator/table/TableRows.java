package dev.shunt.operator.table;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.ValueBounds;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.operator.Projected;
import dev.shunt.operator.StoreRows;
import dev.shunt.trace.Trace;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** A table's stored rows, as its slots. */
final class TableRows implements StoreRows {
    /** The stored column that says how many slots a row was written with. */
    static final int WIDTH = 0;

    private final Store.Table table;
    private final int slotCount;
    private final Trace stored;

    /** On the stored columns. */
    private final ValueBounds bounds;

    TableRows(Store.Table table, Trace stored) {
        this(table, stored, ValueBounds.NONE);
    }

    private TableRows(Store.Table table, Trace stored, ValueBounds bounds) {
        this.bounds = bounds;
        this.table = table;
        this.slotCount = table.missingValues().size();
        this.stored = stored.widen(columnOf(slotCount));
    }

    static int columnOf(int slot) {
        return slot + 1;
    }

    @Override
    public BatchCursor read(List<PositionRange> ranges, BitSet columns, WorkContext work) {
        return Projected.of(stored.read(ranges, columnsOf(columns), bounds, work), this::slotsOf);
    }

    /** A slot with a missing value is stored as NULL in the rows that lack it, so its bounds say nothing of those. */
    @Override
    public StoreRows within(ValueBounds wanted) {
        return new TableRows(
                table, stored, wanted.on(slot -> table.missingValues().get(slot).value() == null, TableRows::columnOf));
    }

    @Override
    public KeyedCursor lookup(Keys keys, BitSet columns, WorkContext work) {
        return Projected.ofKeyed(stored.lookup(keys, columnsOf(columns), work), this::slotsOf);
    }

    @Override
    public List<PositionRange> split(PositionRange range, int keyWidth, long rows, WorkContext work) {
        return stored.split(range, keyWidth, rows, work);
    }

    @Override
    public Optional<byte[]> keyOfLast(int rows, PositionRange range, int keyWidth, WorkContext work) {
        return stored.keyOfLast(rows, range, keyWidth, work);
    }

    @Override
    public long storedRows() {
        return stored.storedRows();
    }

    /** All rows, and the deletions too. */
    BatchCursor withTombstones(BitSet slots, WorkContext work) {
        BatchCursor all = stored.withTombstones(columnsOf(slots), work);
        return () -> {
            WeightedBatch rows = all.next();
            return rows == null || rows.size() == 0 ? rows : slotsOf(rows);
        };
    }

    private BitSet columnsOf(BitSet slots) {
        var columns = new BitSet();
        columns.set(WIDTH);
        for (int slot = slots.nextSetBit(0); slot >= 0 && slot < slotCount; slot = slots.nextSetBit(slot + 1)) {
            columns.set(columnOf(slot));
        }
        return columns;
    }

    private WeightedBatch slotsOf(WeightedBatch rows) {
        long[] widths = ((Vector.Longs) rows.columns()[WIDTH]).values();
        long narrowest = slotCount;
        for (int row = 0; row < rows.size(); row++) {
            narrowest = Math.min(narrowest, widths[row]);
        }
        Vector[] slots = Arrays.copyOfRange(rows.columns(), columnOf(0), columnOf(slotCount));
        for (int slot = (int) narrowest; slot < slotCount; slot++) {
            if (slots[slot] != null) {
                slots[slot] = withMissingValue(slot, slots[slot], widths, rows.size());
            }
        }
        return new WeightedBatch(slots, rows.weights(), rows.size());
    }

    private Vector withMissingValue(int slot, Vector values, long[] widths, int size) {
        Object missing = table.missingValues().get(slot).value();
        if (missing == null) {
            return values;
        }
        var places = new int[size];
        for (int row = 0; row < size; row++) {
            places[row] = widths[row] > slot ? row : size;
        }
        Vector[] both = {values, Vectors.of(new Object[] {missing}, 1)};
        return Vectors.concatenate(both, new int[] {size, 1}).select(places, size);
    }
}
