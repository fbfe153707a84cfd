package dev.shunt.estimate;

/**
 * What the engine's operations cost, next to reading one entry. {@link Speed} says how long that takes, and
 * journal/estimates.md how they were measured.
 */
final class Steps {
    /** About the processor time of a step. */
    static final double NANOS = 300;

    static final double READ = 1;

    /** Putting two rows of a join together, and testing them. */
    static final double PAIR = 0.2;

    /** Testing a row against an input's filter. */
    static final double FILTER = 0.2;

    /** Computing a row that passed, and adding it to a partial aggregate. */
    static final double INPUT = 1.5;

    /** Sending a partial aggregate, reading and writing its entry, and saving that on every replica. */
    static final double WRITE = 8;

    /** Looking up the other side of a join for a changed row. */
    static final double PROBE = 4;

    /** Reading a row of a block, in a batch. */
    static final double READ_IN_BATCH = 0.05;

    /** Finding whether such a row passes an input's filter and adds anything. */
    static final double FILTER_IN_BATCH = 0.04;

    private Steps() {}

    /** Computing an input's columns for such a row. */
    static double feedInBatch(int columns) {
        return 0.2 + 0.08 * columns;
    }

    /** Sending a backfill's row to its shard, and sorting it there. */
    static double shuffle(int columns) {
        return 0.4 + 0.06 * columns;
    }

    /** Packing a sorted row into a block, and saving that on every replica. */
    static double pack(int columns) {
        return 0.1 + 0.05 * columns;
    }

    /** If each row that is read is fed once. */
    static double of(double rowsRead, double rowsWritten) {
        return rowsRead * (READ + FILTER + INPUT) + rowsWritten * WRITE;
    }
}
