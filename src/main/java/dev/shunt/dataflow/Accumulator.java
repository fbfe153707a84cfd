package dev.shunt.dataflow;

/**
 * One value kept for each group; every SQL aggregate is an expression over these. All ignore NULL. Groups store them by
 * {@code id}, so one can be added, and starts empty, or dropped without rewriting a row.
 */
public record Accumulator(int id, Kind kind) {
    public enum Kind {
        /** A sum of integers that wraps round, and is 0 when empty. */
        BIGINT_TOTAL,
        /** An exact sum of integers or numerics, 0 when empty. It is a NUMERIC whose scale means nothing. */
        NUMERIC_TOTAL,
        /** The least value, exactly as it was fed, or NULL. It survives deletes. */
        MINIMUM,
        MAXIMUM
    }
}
