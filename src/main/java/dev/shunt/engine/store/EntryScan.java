package dev.shunt.engine.store;

import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import java.util.function.BiFunction;

final class EntryScan implements RowScan {
    private final BiFunction<byte[], byte[], Object[]> decoder;
    private final StateReader.Entries entries;
    private final long limit;
    private long entriesRead;
    private byte[] stoppedAt;
    private byte[] position;
    private Object[] row;

    EntryScan(EntryLayout layout, StateReader.Entries entries, long limit) {
        this.decoder = layout.decoder();
        this.entries = entries;
        this.limit = limit;
    }

    @Override
    public boolean next() {
        while (entries.next()) {
            position = entries.key();
            if (entriesRead >= limit) {
                stoppedAt = position;
                return false;
            }
            entriesRead++;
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
    public long entriesRead() {
        return entriesRead;
    }

    @Override
    public byte[] stoppedAt() {
        return stoppedAt;
    }

    @Override
    public void close() {
        entries.close();
    }
}
