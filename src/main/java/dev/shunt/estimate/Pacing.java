package dev.shunt.estimate;

import java.util.Optional;

/**
 * How large a migration's pieces should be, in rows that one shard may feed.
 *
 * @param rowsPerSecond what a shard gets through in a second of the fill whose rows set off the most work
 * @param allowedRowsPerSecond present if the migration may have only a share of the cluster
 */
public record Pacing(double rowsPerSecond, Optional<Double> allowedRowsPerSecond) {
    /** For a migration of which nothing is known, or whose fills are all small. */
    public static final Pacing FREE = new Pacing(1_000_000, Optional.empty());
}
