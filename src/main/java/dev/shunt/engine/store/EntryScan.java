package dev.shunt.engine.store;

import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;

final class EntryScan implements RowScan {
    private final EntryLayout layout;
    private final StateReader.Entries entries;
    private final long limit;
    private long entriesRead;
    private byte[] stoppedAt;
    private byte[] position;
    private Object[] row;
    private long count;

    EntryScan(EntryLayout layout, StateReader.Entries entries, long limit) {
        this.layout = layout;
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
            byte[] value = entries.value();
            row = layout.row(position, value);
            if (row != null) {
                count = layout.count(value);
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
        return count;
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
