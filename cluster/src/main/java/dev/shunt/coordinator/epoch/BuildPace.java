package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.engine.build.ScanGrant;
import dev.shunt.estimate.Pacing;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Holds each migration that has only a share of the processors to its pace. The others need no holding back: all of a backfill's work
 * runs in the background, on threads that get what writes and reads leave, and no epoch does any for a row of it.
 */
final class BuildPace {
    /** By first fill, as in a {@link ScanGrant}. */
    private final SortedMap<Integer, Pacing> migrations;

    private final long mostRows;
    private final Map<Integer, Double> grantedAt = new TreeMap<>();

    BuildPace(Map<Integer, Pacing> migrations, Limits limits, Duration now) {
        this.migrations = new TreeMap<>(migrations);
        mostRows = limits.scanRowsPerGrant();
        migrations.keySet().forEach(migration -> grantedAt.put(migration, seconds(now)));
    }

    /** The migration is held back no more. */
    void free(int migration) {
        migrations.replace(migration, Pacing.FREE);
    }

    /** Whether some scans stop unless they are granted more rows often. */
    boolean holdsScansBack() {
        return mostRows < Integer.MAX_VALUE
                || migrations.values().stream()
                        .anyMatch(pacing -> pacing.allowedRowsPerSecond().isPresent());
    }

    ScanGrant grantScans(Duration now) {
        var rows = new TreeMap<Integer, Long>();
        migrations.forEach((migration, pacing) -> rows.put(
                migration,
                pacing.allowedRowsPerSecond()
                        .map(allowed -> Math.min(earned(migration, allowed, now), mostRows))
                        .orElse(mostRows)));
        var paced = new TreeSet<>(migrations.keySet());
        paced.removeIf(
                migration -> migrations.get(migration).allowedRowsPerSecond().isEmpty());
        return new ScanGrant(rows, paced);
    }

    private long earned(int migration, double rowsPerSecond, Duration now) {
        long earned = (long) (rowsPerSecond * (seconds(now) - grantedAt.get(migration)));
        grantedAt.merge(migration, earned / rowsPerSecond, Double::sum);
        return earned;
    }

    private static double seconds(Duration duration) {
        return duration.toNanos() / 1e9;
    }
}
