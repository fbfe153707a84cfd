package dev.shunt.coordinator;

import dev.shunt.dataflow.FillBudget;
import dev.shunt.estimate.Pacing;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Sizes one migration's pieces. A piece grows until its epoch takes a set time, so fills get whatever the writes leave
 * of that. The estimate sets the first piece, a ceiling because the next fill may cost more than the last, and a floor so
 * that fills cannot starve. It may be wrong, so the times of epochs overrule all three.
 */
final class FillPace {

    /** Beyond this the floor gives way, as it must have come from a wrong estimate. */
    private static final Duration TOO_LONG = Duration.ofSeconds(3);

    private static final Duration GAP_WITHIN_SHARE = Duration.ofMillis(250);

    /** An epoch that is shorter than the target by this factor is mostly overhead. */
    private static final int TOO_SHORT = 4;

    private static final long MOST_FIRST_ROWS = 100_000;
    private static final long MOST_FLOOR_ROWS = 20_000;
    private static final double FIRST_SECONDS = 0.5;

    private static final double CEILING_SECONDS = 4;

    private final Optional<Double> allowedRowsPerSecond;
    private final Map<Integer, Integer> surcharges;
    private final Duration target;
    private final long mostRows;
    private double ceiling;
    private final double lowestFloor;
    private double floor;
    private double rows;
    private Duration lastPieceAt;

    /** {@code plainEpoch} is how long the writes alone have been taking. */
    FillPace(Pacing pacing, long mostRows, Duration plainEpoch, Duration now) {
        allowedRowsPerSecond = pacing.allowedRowsPerSecond();
        target = Duration.ofMillis(Math.round(1000 * Pacing.targetSeconds(plainEpoch.toMillis() / 1000.0)));
        this.mostRows = mostRows;
        surcharges = new TreeMap<>(pacing.surcharges());
        double rate = pacing.rowsPerSecond();
        ceiling = Math.clamp(CEILING_SECONDS * rate, 1, mostRows);
        floor = Math.clamp(Math.min(Pacing.FLOOR_SECONDS * rate, MOST_FLOOR_ROWS), 1, ceiling);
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
        return new FillBudget(Math.max(1, Math.round(Math.min(rows, earned))), new TreeMap<>(surcharges));
    }

    /** {@code lagging} if more writes are waiting than the next epoch can take. */
    void observe(Duration took, Set<Integer> fillsScanned, boolean lagging) {
        double factor = Math.min((double) target.toNanos() / Math.max(1, took.toNanos()), lagging ? 0.5 : 3);
        if (took.compareTo(TOO_LONG) > 0) {
            floor = Math.max(lowestFloor, floor * factor);
        }

        if (rows >= ceiling && took.multipliedBy(TOO_SHORT).compareTo(target) < 0) {
            loosen(fillsScanned);
        }
        rows = Math.clamp(rows * factor, floor, ceiling);
    }

    private void loosen(Set<Integer> fillsScanned) {
        if (Collections.disjoint(fillsScanned, surcharges.keySet())) {
            ceiling = Math.min(2 * ceiling, mostRows);
        }
        fillsScanned.forEach(fill -> surcharges.computeIfPresent(fill, (_, times) -> times > 3 ? times / 2 : null));
    }
}
