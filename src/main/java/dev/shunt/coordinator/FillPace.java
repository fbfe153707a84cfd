package dev.shunt.coordinator;

import dev.shunt.estimate.Pacing;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Sizes one migration's pieces. A piece grows until its epoch takes a set time, so fills get whatever the writes leave
 * of that. The estimate bounds it from above, because the next fill's rows may cost far more than the last one's, and
 * from below, so that fills cannot starve.
 */
final class FillPace {
    private static final Duration LEAST_TARGET = Duration.ofMillis(800);
    private static final Duration MOST_TARGET = Duration.ofMillis(1600);

    /** Beyond this the floor gives way, as it must have come from a wrong estimate. */
    private static final Duration TOO_LONG = Duration.ofSeconds(3);

    private static final long MOST_FIRST_ROWS = 25_000;
    private static final long MOST_FLOOR_ROWS = 20_000;
    private static final double FIRST_SECONDS = 0.5;
    private static final double FLOOR_SECONDS = 0.15;
    private static final double CEILING_SECONDS = 3;

    private final Optional<Double> allowedRowsPerSecond;
    private final Duration target;
    private final double ceiling;
    private final double lowestFloor;
    private double floor;
    private double rows;
    private Duration paidUntil;

    /** {@code plainEpoch} is how long the writes alone have been taking. */
    FillPace(Pacing pacing, long mostRows, Duration plainEpoch, Duration now) {
        allowedRowsPerSecond = pacing.allowedRowsPerSecond();
        target = Duration.ofMillis(
                Math.clamp(2 * plainEpoch.toMillis(), LEAST_TARGET.toMillis(), MOST_TARGET.toMillis()));
        double rate = pacing.rowsPerSecond();
        ceiling = Math.clamp(
                Math.min(CEILING_SECONDS * rate, allowedRowsPerSecond.orElse(Double.MAX_VALUE)), 1, mostRows);
        floor = Math.clamp(Math.min(FLOOR_SECONDS * rate, MOST_FLOOR_ROWS), 1, ceiling);
        lowestFloor = Math.max(1, floor / 32);
        rows = Math.clamp(Math.min(FIRST_SECONDS * rate, MOST_FIRST_ROWS), floor, ceiling);
        paidUntil = now;
    }

    /** False while the migration has had its share of the cluster. */
    boolean isDue(Duration now) {
        return now.compareTo(paidUntil) >= 0;
    }

    /** The rows for each shard in an epoch that starts now. */
    long take(Duration now) {
        long piece = (long) rows;
        allowedRowsPerSecond.ifPresent(allowed -> {
            Duration cost = Duration.ofNanos((long) (1e9 * piece / allowed));
            // A piece that had to wait for an epoch of writes to end is not charged for the wait.
            paidUntil = Collections.max(List.of(paidUntil, now.minus(cost))).plus(cost);
        });
        return piece;
    }

    /** {@code lagging} if more writes are waiting than the next epoch can take. */
    void observe(Duration took, boolean lagging) {
        double factor = Math.min((double) target.toNanos() / Math.max(1, took.toNanos()), lagging ? 0.5 : 2);
        if (took.compareTo(TOO_LONG) > 0) {
            floor = Math.max(lowestFloor, floor * factor);
        }
        rows = Math.clamp(rows * factor, floor, ceiling);
    }
}
