package dev.shunt.estimate;

import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import java.util.List;

/**
 * An estimate, with the figures that only admission and pacing need.
 *
 * @param upkeepShare the part of the cluster that it takes to keep the added state fresh, less what a rebuild frees
 * @param peakBytes the extra disk that the fullest node is expected to need at most, with what is saved on the way
 * @param leastUpkeepShare the same as {@code upkeepShare}, on the cluster's best day
 * @param leastLoadAfter the part of the time that the present writes would take under the new graph, on that day, if that is too much
 * @param secondsBack the bound on rolling a rebuild back, which its views would wait for too; 0 for any other change
 */
public record Forecast(
        Estimate estimate,
        Pacing pacing,
        double upkeepShare,
        double leastUpkeepShare,
        double leastLoadAfter,
        long peakBytes,
        double secondsBack) {
    /** Whoever limits the disk wants to be sure of it, so then the bound counts, and otherwise the expected peak. */
    public long diskToReserve(Budget budget) {
        return budget.diskBytes().isPresent() ? estimate.diskBytes() : peakBytes;
    }

    /** A rebuild may be cancelled, or meet a failing row, at its very end. */
    public double windowSeconds() {
        return estimate.upperSeconds() + secondsBack;
    }

    public Forecast with(Pacing other) {
        return new Forecast(estimate, other, upkeepShare, leastUpkeepShare, leastLoadAfter, peakBytes, secondsBack);
    }

    public Forecast with(Estimate other) {
        return new Forecast(other, pacing, upkeepShare, leastUpkeepShare, leastLoadAfter, peakBytes, secondsBack);
    }

    /** For a change without a budget. */
    public Forecast reservingNothing() {
        return new Forecast(estimate, pacing, upkeepShare, leastUpkeepShare, leastLoadAfter, 0, secondsBack);
    }

    /** For a change that touches no row. */
    public static Forecast of(Estimate estimate) {
        return new Forecast(estimate, Pacing.FREE, 0, 0, 0, 0, 0);
    }

    /** Where the model has failed. Nothing speaks against the migration, and nothing is learnt from it. */
    public static Forecast blind(Speed speed) {
        double seconds = speed.overheadSeconds();
        return of(new Estimate(
                seconds,
                CostModel.upperSeconds(seconds, 0, speed),
                0,
                0,
                0,
                0,
                Estimate.Upkeep.NONE,
                Estimate.Basis.NONE,
                List.of()));
    }
}
