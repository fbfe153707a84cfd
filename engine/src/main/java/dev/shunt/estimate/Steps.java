package dev.shunt.estimate;

/**
 * What the engine's operations cost. A step is a nanosecond of one core of the machine on which {@code EstimateBenchmark} measured them,
 * and {@link Speed} says how long it takes here.
 */
final class Steps {
    static final double IN_A_SECOND = 1e9;

    /** Reading a row of a table, an index or groups. */
    static final double READ = 22;

    /** Reading a row of a ranking or a window, with its result. */
    static final double READ_RANKED = 70;

    /** Putting two rows of a join together, and testing them. */
    static final double PAIR = 25;

    /** Finding a scanned row's partner in one lookup. */
    static final double LOOK_UP = 40;

    /** Reading or copying one column of such a row. */
    static final double COLUMN = 8;

    /** Finding whether a scanned row passes an input's filter and adds anything. */
    static final double FILTER = 4;

    /** Finding a changed row's partners by key, in a join or a lookup. */
    static final double PROBE = 700;

    /** Computing a changed row in an epoch's small batch. */
    static final double CHANGE = 400;

    /** Sending what that adds to its store, reading the old row there, and merging and saving the new one. */
    static final double WRITE = 1_500;

    /** Starting and attaching one store's backfill on one shard, however few rows it has. */
    static final double STORE = 500_000;

    private Steps() {}

    /** Computing an input's columns for a scanned row, and adding it up with others. */
    static double feed(int columns) {
        return 20 + 8.0 * columns;
    }

    /** Sending a backfill's row to its shard, and sorting it there. */
    static double shuffle(int columns) {
        return 60 + 15.0 * columns;
    }

    /** Packing a sorted row into a block, and saving that on every replica. */
    static double pack(int columns) {
        return 30 + 12.0 * columns;
    }

    /** On top of both, for a row that packs into more bytes than numbers do. It has text, which is an object for each value. */
    static double text(int columns, double packedBytes) {
        double bytes = Math.max(0, packedBytes - 3.0 * columns);
        return 30 * Math.min(bytes, 12) + 3 * bytes;
    }

    /** For a backfill in which each row that is read is fed once. */
    static double ofBackfill(double rowsRead, double rowsWritten) {
        return rowsRead * (READ + FILTER + feed(3)) + rowsWritten * (shuffle(3) + pack(3));
    }

    /** For the rows that epochs write. */
    static double ofChanges(double rowsWritten) {
        return rowsWritten * (CHANGE + WRITE);
    }
}
