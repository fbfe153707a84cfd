package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.Limits;

/**
 * Sizes the next part of one large load by what the last cost. Smaller parts help only if the time goes into rows, so parts do not get
 * smaller than usual for slow barriers.
 */
final class PartSize {
    /** What a part adds to an epoch, which leaves most of that to the other writers. */
    static final double TARGET_SECONDS = 0.5;

    /** Parts get smaller than usual only to keep their rows' time below this. Ten times that must still fit into the 10 s. */
    private static final double LONGEST_SECONDS = 0.8;

    private final Limits limits;
    private long rows;
    private boolean quick;

    PartSize(Limits limits) {
        this.limits = limits;
        rows = limits.shareOfALargeLoad(600);
    }

    long rows() {
        return rows;
    }

    boolean isQuick() {
        return quick;
    }

    void observe(long partRows, EpochCost cost) {
        double seconds = cost.seconds();
        quick = seconds < LONGEST_SECONDS / 2;
        double usual = Math.min((double) limits.shareOfALargeLoad(60), partRows * LONGEST_SECONDS / cost.busySeconds());
        long wanted = (long) Math.max(partRows / seconds * TARGET_SECONDS, usual);
        // A short epoch is mostly fixed cost. However cheap its rows have been, the next may not be.
        rows = Math.clamp(
                seconds < TARGET_SECONDS ? Math.max(rows, wanted) : wanted,
                limits.shareOfALargeLoad(3_000),
                Math.ceilDiv(limits.loadedRows(), 6));
    }
}
