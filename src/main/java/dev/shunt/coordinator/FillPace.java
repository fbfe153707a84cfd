package dev.shunt.coordinator;

import dev.shunt.dataflow.FillBudget;
import dev.shunt.estimate.Pacing;
import java.time.Duration;
import java.util.Map;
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

    private static final Duration GAP_WITHIN_SHARE = Duration.ofMillis(250);

    private static final long MOST_FIRST_ROWS = 100_000;
    private static final long MOST_FLOOR_ROWS = 20_000;
    private static final double FIRST_SECONDS = 0.5;
    private static final double FLOOR_SECONDS = 0.15;
    private static final double CEILING_SECONDS = 4;

    private final Optional<Double> allowedRowsPerSecond;
    private final Map<Integer, Integer> surcharges;
    private final Duration target;
    private final double ceiling;
    private final double lowestFloor;
    private double floor;
    private double rows;
    private Duration lastPieceAt;

    /** {@code plainEpoch} is how long the writes alone have been taking. */
    FillPace(Pacing pacing, long mostRows, Duration plainEpoch, Duration now) {
        allowedRowsPerSecond = pacing.allowedRowsPerSecond();
        target = Duration.ofMillis(
                Math.clamp(3 * plainEpoch.toMillis(), LEAST_TARGET.toMillis(), MOST_TARGET.toMillis()));
        surcharges = pacing.surcharges();
        double rate = pacing.rowsPerSecond();
        ceiling = Math.clamp(CEILING_SECONDS * rate, 1, mostRows);
        floor = Math.clamp(Math.min(FLOOR_SECONDS * rate, MOST_FLOOR_ROWS), 1, ceiling);
        lowestFloor = Math.max(1, floor / 32);
        rows = Math.clamp(Math.min(FIRST_SECONDS * rate, MOST_FIRST_ROWS), floor, ceiling);
        lastPieceAt = now.minus(GAP_WITHIN_SHARE);
    }

    /** Whether an epoch should start for the fills alone. */
    boolean isDue(Duration now) {
        return allowedRowsPerSecond.isEmpty() || now.minus(lastPieceAt).compareTo(GAP_WITHIN_SHARE) >= 0;
    }

    /**
     * The piece for an epoch that starts now. It is never empty, as a scan keeps ahead of new keys only if it
     * runs in every epoch that adds some.
     */
    FillBudget take(Duration now) {
        double seconds = now.minus(lastPieceAt).toNanos() / 1e9;
        lastPieceAt = now;
        double earned = allowedRowsPerSecond.map(allowed -> allowed * seconds).orElse(rows);
        return new FillBudget(Math.max(1, Math.round(Math.min(rows, earned))), surcharges);
    }

    /** {@code lagging} if more writes are waiting than the next epoch can take. */
    void observe(Duration took, boolean lagging) {
        double factor = Math.min((double) target.toNanos() / Math.max(1, took.toNanos()), lagging ? 0.5 : 3);
        if (took.compareTo(TOO_LONG) > 0) {
            floor = Math.max(lowestFloor, floor * factor);
        }

        rows = Math.clamp(rows * factor, floor, ceiling);
    }
}
