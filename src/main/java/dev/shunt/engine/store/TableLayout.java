package dev.shunt.engine.store;

import dev.shunt.dataflow.Store;
import dev.shunt.value.ByteReader;
import java.util.BitSet;

final class TableLayout implements EntryLayout {
    private final Store.Table table;
    private final NeededColumns needed;
    private final Object[] missingValues;

    TableLayout(Store.Table table, BitSet columns) {
        this.table = table;
        this.needed = new NeededColumns(columns);
        this.missingValues = new Object[needed.width()];
        columns.stream()
                .forEach(slot ->
                        missingValues[slot] = table.missingValues().get(slot).value());
    }

    @Override
    public int space() {
        return table.id().number();
    }

    @Override
    public boolean isKeyedBy(int columns) {
        return columns == table.keyColumns().size();
    }

    @Override
    public Object[] row(byte[] key, byte[] value) {
        ByteReader reader = new ByteReader(value);
        int slots = reader.readVarInt();
        return needed.decodeInto(missingValues.clone(), reader, slots);
    }
}
