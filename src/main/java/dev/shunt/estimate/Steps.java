package dev.shunt.estimate;

/** What the engine's operations cost, next to reading one entry. {@link Speed} says how long that takes. */
final class Steps {
    static final double READ = 1;

    /** Putting two rows of a join together, and testing them. */
    static final double PAIR = 0.2;

    /** Testing a row against a feed's filter. */
    static final double FILTER = 0.2;

    /** Computing a row that passed, and adding it to a tally. */
    static final double FEED = 1.5;

    /** Sending a tally, reading and writing its entry, and saving that on every replica. */
    static final double WRITE = 8;

    /** Sending a tally, keeping it in a spool on every replica, and reading it back. */
    static final double SPOOL = 0.5;

    /** Looking up the other side of a join for a changed row. */
    static final double PROBE = 4;

    /** The part of reading, filtering and feeding that is left when a fill takes a table's rows in batches. */
    static final double IN_BATCHES = 0.08;

    private Steps() {}

    /** If each row that is read is fed once. */
    static double of(double rowsRead, double rowsWritten) {
        return rowsRead * (READ + FILTER + FEED) + rowsWritten * WRITE;
    }
}
