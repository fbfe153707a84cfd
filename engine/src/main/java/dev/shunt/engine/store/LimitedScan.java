package dev.shunt.engine.store;

import dev.shunt.engine.row.RowScan;

/** A scan of one store, which counts the entries that it reads against its range's limit. */
abstract class LimitedScan implements RowScan {
    private final long limit;
    private long entriesRead;
    private byte[] stoppedAt;

    LimitedScan(long limit) {
        this.limit = limit;
    }

    /** Whether the limit is reached. If so, the present position is where the scan stopped. */
    final boolean stopsHere() {
        if (entriesRead < limit) {
            return false;
        }
        stoppedAt = position();
        return true;
    }

    final void countEntry() {
        entriesRead++;
    }

    @Override
    public final long entriesRead() {
        return entriesRead;
    }

    @Override
    public final byte[] stoppedAt() {
        return stoppedAt;
    }
}
