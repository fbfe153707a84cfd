package dev.shunt.engine;

/** Counts the rows that a read has looked at, on one thread at a time. */
public final class ScannedRows {
    /** A millisecond or so, if they are taken by column. */
    private static final int ROWS_BETWEEN_YIELDS = 1 << 14;

    private final Runnable letOthersRun;
    private long count;
    private long sinceYield;

    public ScannedRows() {
        this(() -> {});
    }

    /** Now and then a long scan calls {@code letOthersRun}, which may block. */
    public ScannedRows(Runnable letOthersRun) {
        this.letOthersRun = letOthersRun;
    }

    void add(int rows) {
        count += rows;
        sinceYield += rows;
        if (sinceYield >= ROWS_BETWEEN_YIELDS) {
            sinceYield = 0;
            letOthersRun.run();
        }
    }

    /** Those since the last call. */
    public long take() {
        long taken = count;
        count = 0;
        return taken;
    }
}
