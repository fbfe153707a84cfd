package dev.shunt.estimate;

import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import dev.shunt.storage.state.StateResources;
import java.util.List;

/**
 * An estimate, with the figures that only admission and pacing need.
 *
 * @param upkeepShare the part of the cluster that it takes to keep the added state fresh, less what a rebuild frees
 * @param peakBytes the extra disk that the fullest node is expected to need at most, with what is saved on the way
 * @param secondsBack the bound on rolling a rebuild back, which its views would wait for too; 0 for any other change
 */
public record Forecast(
        Estimate estimate, Pacing pacing, double upkeepShare, BestDay bestDay, long peakBytes, double secondsBack) {
    /** Keys that a sample had missed have been seen to give eight times the estimated rows. */
    private static final double TIMES_THE_BOUND_AT_RISK = 10;

    /** Whether a join's rare keys could well make the change outgrow so much disk. */
    public boolean isNear(long freeDiskBytes) {
        return TIMES_THE_BOUND_AT_RISK * estimate.diskBytes() > freeDiskBytes;
    }

    /** Whoever limits the disk wants to be sure of it, so then the bound counts, and otherwise the expected peak. */
    long diskNeeded(Budget budget) {
        return budget.diskBytes().isPresent() ? estimate.diskBytes() : peakBytes;
    }

    /**
     * What writers must leave to it, above their own limit. A large build stops before they do, so that gap is reserved too, and up to as
     * much again for the writes that are under way when they are stopped.
     */
    public long diskToReserve(Budget budget) {
        long needed = diskNeeded(budget);
        long gap = StateResources.LEAST_FREE_BESIDE_BUILDS - StateResources.LEAST_FREE_DISK_BYTES;
        return needed <= StateResources.SMALL_BUILD_BYTES ? needed : needed + gap + Math.min(needed, gap);
    }

    /** A rebuild may be cancelled, or meet a failing row, at its very end. */
    public double windowSeconds() {
        return estimate.upperSeconds() + secondsBack;
    }

    public Forecast with(Pacing other) {
        return new Forecast(estimate, other, upkeepShare, bestDay, peakBytes, secondsBack);
    }

    public Forecast with(Estimate other) {
        return new Forecast(other, pacing, upkeepShare, bestDay, peakBytes, secondsBack);
    }

    /** For a change without a budget. */
    public Forecast reservingNothing() {
        return new Forecast(estimate, pacing, upkeepShare, bestDay, 0, secondsBack);
    }

    /** For a change that touches no row. */
    public static Forecast of(Estimate estimate) {
        return new Forecast(estimate, Pacing.FREE, 0, BestDay.IDLE, 0, 0);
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
