package dev.shunt.engine;

/** Counts the rows that a read has looked at, on one thread at a time. */
public final class ScannedRows {
    private long count;

    void increment() {
        count++;
    }

    /** Those since the last call. */
    public long take() {
        long taken = count;
        count = 0;
        return taken;
    }
}
