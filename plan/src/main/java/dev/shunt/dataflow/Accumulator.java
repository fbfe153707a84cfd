package dev.shunt.dataflow;

import dev.shunt.algebra.Percentile;
import dev.shunt.value.Since;
import java.util.Optional;

/**
 * One value kept for each group; every SQL aggregate is an expression over these. All ignore NULL. Groups store them by
 * {@code id}, so one can be added, and starts empty, or dropped without rewriting a row.
 */
public record Accumulator(int id, Kind kind, @Since(6) Optional<Percentile> percentile) {
    /** Any but a percentile. */
    public Accumulator(int id, Kind kind) {
        this(id, kind, Optional.empty());
    }

    public enum Kind {
        /** An exact sum of integers, 0 when empty. Beyond a BIGINT's range it is a NUMERIC, so where that can happen it is
         * read through EXACT_NUMERIC. It may be fed such totals too. */
        BIGINT_TOTAL,
        /** An exact sum of integers or numerics, 0 when empty. It is a NUMERIC whose scale means nothing. */
        NUMERIC_TOTAL,
        /** The least value, exactly as it was fed, or NULL. It survives deletes. */
        MINIMUM,
        MAXIMUM,
        /** The {@linkplain Accumulator#percentile percentile} of the values, or NULL. */
        @Since(6)
        PERCENTILE;

        /** Whether its state is every value that it is fed, and not a total. */
        public boolean keepsValues() {
            return this != BIGINT_TOTAL && this != NUMERIC_TOTAL;
        }
    }
}
