package dev.shunt.estimate;

import java.util.Map;
import java.util.Optional;

/**
 * How large a migration's pieces should be, in rows that one shard may feed.
 *
 * @param surcharges as in a {@link dev.shunt.engine.build.BuildOrder}
 * @param allowedRowsPerSecond present if the migration may have only a share of the cluster
 */
public record Pacing(Map<Integer, Integer> surcharges, Optional<Double> allowedRowsPerSecond) {
    /** A write may wait through the epoch that it just missed, the fills' turn, and its own epoch. */
    private static final double LAG_SECONDS = 1.7;

    public static final double LONGEST_TURN_SECONDS = 1;
    private static final double LEAST_TURN_PER_WRITE_EPOCH = 0.7;
    private static final double TURN_PER_WRITE_EPOCH_WHILE_LAGGING = 0.2;

    /** For a migration of which nothing is known, or whose fills are all small. */
    public static final Pacing FREE = new Pacing(Map.of(), Optional.empty());

    public Pacing {
        if (!Double.isFinite(allowedRowsPerSecond.orElse(0.0))) {
            throw new IllegalArgumentException("No fill can go at " + allowedRowsPerSecond);
        }
    }

    /** How long the fills may go on between two epochs of writes, each of which takes {@code writing} seconds. */
    public static double turnSeconds(double writing, boolean lagging) {
        double turn = lagging
                ? TURN_PER_WRITE_EPOCH_WHILE_LAGGING * writing
                : Math.max(LAG_SECONDS - 2 * writing, LEAST_TURN_PER_WRITE_EPOCH * writing);
        return Math.min(turn, LONGEST_TURN_SECONDS);
    }

    /** The part of the time that fills keep if the writes come to take twice as long as they do. */
    static double shareInABurst(double plainSeconds) {
        double writing = 2 * plainSeconds;
        double filling = turnSeconds(writing, writing > LONGEST_TURN_SECONDS);
        return filling / (filling + writing);
    }
}
