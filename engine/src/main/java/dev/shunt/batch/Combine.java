package dev.shunt.batch;

/** How rows that have one {@linkplain RowOrder position} become one row. Each way is associative, so runs merge in any grouping. */
public sealed interface Combine {
    /** A multiset. {@code (a, +2)} and {@code (a, -1)} give {@code (a, +1)}, and a row whose weight comes to 0 is gone. */
    record AddWeights() implements Combine {}

    /**
     * Sums by key, in the last so many columns. {@code (k, 5, 1)} and {@code (k, -2, 0)} give {@code (k, 3, 1)}, and a row
     * whose totals all come to 0 is gone. Every weight is 1.
     */
    record AddTotals(int columns) implements Combine {}

    /**
     * Upserts, which need no read of the old row. The last row of a position counts. One of weight 1 replaces what came before,
     * and one of weight -1 is a tombstone, which stays for as long as there may be an older row under it.
     */
    record KeepLatest() implements Combine {}
}
