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
    /** The least work that a fill is given in an epoch. */
    public static final double FLOOR_SECONDS = 0.15;

    private static final double LEAST_TARGET_SECONDS = 0.8;
    private static final double MOST_TARGET_SECONDS = 1.6;

    /** For a migration of which nothing is known, or whose fills are all small. */
    public static final Pacing FREE = new Pacing(1_000_000, Map.of(), Optional.empty());

    public Pacing {
        if (!Double.isFinite(rowsPerSecond) || !Double.isFinite(allowedRowsPerSecond.orElse(0.0))) {
            throw new IllegalArgumentException("No fill can go at " + rowsPerSecond + " and " + allowedRowsPerSecond);
        }
    }

    /** How long fills make an epoch, if the writes alone take so long. */
    public static double targetSeconds(double plainSeconds) {
        return Math.clamp(3 * plainSeconds, LEAST_TARGET_SECONDS, MOST_TARGET_SECONDS);
    }

    /** The part of the time that fills keep if the writes come to take twice as long as they do. */
    static double shareInABurst(double plainSeconds) {
        double writing = 2 * plainSeconds;
        double filling = Math.max(FLOOR_SECONDS, targetSeconds(plainSeconds) - writing);
        return filling / (filling + writing);
    }
}
