package dev.shunt.engine.store;

import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import java.util.function.BiFunction;

/** The groups that have a row. */
final class GroupScan implements RowScan {
    private final BiFunction<byte[], byte[], Object[]> decoder;
    private final StateReader.Entries entries;
    private byte[] position;
    private Object[] row;

    GroupScan(GroupLayout layout, StateReader.Entries entries) {
        this.decoder = layout.decoder();
        this.entries = entries;
    }

    @Override
    public boolean next() {
        while (entries.next()) {
            position = entries.key();
            row = decoder.apply(position, entries.value());
            if (row != null) {
                return true;
            }
        }
        return false;
    }

    @Override
    public byte[] position() {
        return position;
    }

    @Override
    public Object[] row() {
        return row;
    }

    @Override
    public long count() {
        return 1;
    }

    @Override
    public void close() {
        entries.close();
    }
}
