package dev.shunt.coordinator.epoch;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;

/**
 * Tells how much of an epoch's work a replay would meet again. The busiest node's processor time always counts, but not its wait in a
 * single stall, nor the waits that a backfill adds on all nodes, as none runs beside a replay. See journal/write-window.md.
 */
final class LastingWork {
    private static final int EPOCHS = 2;
    private static final double MOST_CROWDING = 2;

    /** The weight of the latest epoch. */
    private static final double LEARNING = 0.25;

    /** {@link EpochCost#stretchOfTheBusiest} in this generation's last epochs. New leaders may have to wait for their disks. */
    private final Queue<Double> stretches = EvictingQueue.create(EPOCHS);

    /** {@link EpochCost#usualStretch} without a backfill. */
    private double calm = Double.POSITIVE_INFINITY;

    private double crowding = 1;
    private boolean besideABackfill;

    void backfillsRun(boolean any) {
        besideABackfill = any;
    }

    /** Without a stall. */
    double secondsOf(EpochCost cost) {
        return cost.workSecondsAt(lastingStretchOf(cost));
    }

    /** How many times less that would be without the backfills. */
    double crowding() {
        return crowding;
    }

    void learn(EpochCost cost) {
        double stretch = lastingStretchOf(cost);
        double onAllNodes = besideABackfill ? Math.clamp(cost.usualStretch() / calm, 1, MOST_CROWDING) : 1;
        double latest = cost.workSecondsAt(stretch) / cost.workSecondsAt(Math.max(1, stretch / onAllNodes));
        crowding = (crowding + latest) / 2;
        stretches.add(cost.stretchOfTheBusiest());
        if (!besideABackfill) {
            calm = Double.isInfinite(calm) ? cost.usualStretch() : calm + LEARNING * (cost.usualStretch() - calm);
        }
    }

    void generationEnded() {
        stretches.clear();
        crowding = 1;
    }

    private double lastingStretchOf(EpochCost cost) {
        return Math.min(
                cost.stretchOfTheBusiest(),
                stretches.stream().max(Double::compare).orElse(Double.POSITIVE_INFINITY));
    }
}
