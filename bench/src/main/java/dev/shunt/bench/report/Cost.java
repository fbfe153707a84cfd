package dev.shunt.bench.report;

import dev.shunt.change.Estimate;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Timeline;
import java.util.Optional;

/**
 * One migration's estimate against its outcome.
 *
 * @param seconds from the journal's first record to its last, which is what the estimate is of
 * @param diskBytes what the fullest node saved for the stores that the migration wrote
 * @param folderGrowthBytes the most that a local node's folder grew meanwhile, for whatever reason
 */
public record Cost(
        String change,
        double estimatedSeconds,
        double boundSeconds,
        double seconds,
        long boundDiskBytes,
        long diskBytes,
        Optional<Long> folderGrowthBytes,
        Optional<Timeline> timeline) {
    public static Cost of(String change, MigrationReport migration, Optional<Long> folderGrowthBytes) {
        Estimate estimate = migration.estimate();
        return new Cost(
                change,
                estimate.seconds(),
                estimate.upperSeconds(),
                migration.elapsedMillis() / 1000.0,
                estimate.diskBytes(),
                migration.diskBytes(),
                folderGrowthBytes,
                migration.timeline());
    }

    boolean isWithinFactorOfTwo() {
        return seconds <= 2 * estimatedSeconds && estimatedSeconds <= 2 * seconds;
    }

    boolean passedTimeBound() {
        return seconds > boundSeconds;
    }

    boolean passedDiskBound() {
        return diskBytes > boundDiskBytes;
    }
}
