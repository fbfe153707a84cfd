package dev.shunt.estimate;

import java.util.Optional;

/** @param allowedRowsPerSecond that one shard may feed, if the migration may have only a share of the cluster */
public record Pacing(Optional<Double> allowedRowsPerSecond) {
    public static final Pacing FREE = new Pacing(Optional.empty());

    public Pacing {
        if (!Double.isFinite(allowedRowsPerSecond.orElse(0.0))) {
            throw new IllegalArgumentException("No fill can go at " + allowedRowsPerSecond);
        }
    }
}
