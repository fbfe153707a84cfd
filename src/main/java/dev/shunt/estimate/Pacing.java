package dev.shunt.estimate;

import java.util.Map;
import java.util.Optional;

/**
 * How large a migration's pieces should be, in rows that one shard may feed.
 *
 * @param rowsPerSecond what a shard gets through in a second of the fill whose rows set off the most work
 * @param surcharges as in a {@link dev.shunt.dataflow.FillBudget}
 * @param allowedRowsPerSecond present if the migration may have only a share of the cluster
 */
public record Pacing(double rowsPerSecond, Map<Integer, Integer> surcharges, Optional<Double> allowedRowsPerSecond) {
    /** For a migration of which nothing is known, or whose fills are all small. */
    public static final Pacing FREE = new Pacing(1_000_000, Map.of(), Optional.empty());

    public Pacing {
        if (!Double.isFinite(rowsPerSecond) || !Double.isFinite(allowedRowsPerSecond.orElse(0.0))) {
            throw new IllegalArgumentException("No fill can go at " + rowsPerSecond + " and " + allowedRowsPerSecond);
        }
    }
}
