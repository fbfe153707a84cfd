package dev.shunt.engine.store;

import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.table.MergedBlock;
import dev.shunt.engine.table.MergedBlocks;
import dev.shunt.engine.table.TableReader;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.vector.Batch;
import java.util.BitSet;
import java.util.List;

/** A table's entries are its primary keys and its rows' slots, however {@link dev.shunt.engine.table} keeps them. */
public final class TableLayout implements EntryLayout {
    private final Store.Table table;
    private final NeededColumns needed;
    private final int[] slots;
    private final Object[] missingValues;

    TableLayout(Store.Table table, BitSet columns) {
        this.table = table;
        this.needed = new NeededColumns(columns);
        this.slots = columns.stream().toArray();
        this.missingValues = new Object[needed.width()];
        for (int slot : slots) {
            missingValues[slot] = table.missingValues().get(slot).value();
        }
    }

    @Override
    public boolean isKeyedBy(int columns) {
        return columns == table.keyColumns().size();
    }

    @Override
    public Object[] row(byte[] key, byte[] value) {
        ByteReader reader = new ByteReader(value);
        int width = reader.readVarInt();
        return needed.decodeInto(missingValues.clone(), reader, width);
    }

    @Override
    public byte[][] getAll(StateReader state, List<byte[]> keys) {
        return new TableReader(table, state).getAll(keys);
    }

    @Override
    public RowScan scan(StateReader state, RowScan.Range range) {
        return new TableScan(this, new TableReader(table, state).scan(range.prefix(), range.from()));
    }

    /** For a reader that takes rows in batches, and in any order. */
    public MergedBlocks mergedBlocks(StateReader state, byte[] from) {
        return new TableReader(table, state).scan(Keys.EMPTY, from);
    }

    public Batch.Source packedColumns(MergedBlock merged) {
        return merged.packedColumns(missingValues);
    }

    Object[] row(MergedBlock merged, int place) {
        Object[] row = missingValues.clone();
        return merged.unpack(place, slots, row) ? row : row(Keys.EMPTY, merged.row(place));
    }
}
