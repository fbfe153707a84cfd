package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.Limits;
import java.util.ArrayList;
import java.util.List;

/**
 * Sizes the next part of one large load by what the last cost. Smaller parts help only if the time goes into rows. So parts do not get
 * smaller than usual for slow barriers, and they grow where their size is seen to matter little: each may compute one large group again,
 * or share its epoch with writers that take most of it.
 */
final class PartSize {
    /** What a part adds to an epoch, which leaves most of that to the other writers. */
    static final double TARGET_SECONDS = 0.5;

    /** Parts get smaller than usual only to keep their rows' time below this. Ten times that must still fit into the 10 s. */
    private static final double LONGEST_SECONDS = 0.8;

    /** If twice the rows or more take at most so many times as long, most of the time does not go into them. */
    private static final double HARDLY_LONGER = 4.0 / 3;

    /** Should the rows be the cost after all, a part of twice the size takes twice as long. */
    private static final double LONGEST_SECONDS_TO_DOUBLE = 3;

    private record Part(long rows, double busySeconds) {}

    private final Limits limits;
    /** The last part for each power of two of rows, the latest first. */
    private final List<Part> earlier = new ArrayList<>();

    private long rows;
    private boolean quick;
    /** How many parts in a row have shown that their size hardly matters. */
    private int ofFixedCost;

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

    /** Once may be cold code. */
    boolean hardlyMatters() {
        return ofFixedCost >= 2;
    }

    void observe(long partRows, EpochCost cost) {
        double seconds = cost.seconds();
        quick = seconds < LONGEST_SECONDS / 2;
        double usual = Math.min((double) limits.shareOfALargeLoad(60), partRows * LONGEST_SECONDS / cost.busySeconds());
        long wanted = (long) Math.max(partRows / seconds * TARGET_SECONDS, usual);
        var part = new Part(partRows, cost.busySeconds());
        if (cost.measured()) {
            long doubled = rowsIfSizeHardlyMatters(part);
            ofFixedCost = doubled > 0 && part.busySeconds >= TARGET_SECONDS ? ofFixedCost + 1 : 0;
            wanted = Math.max(wanted, doubled);
            earlier.removeIf(other -> Long.highestOneBit(other.rows) == Long.highestOneBit(partRows));
            earlier.addFirst(part);
        }
        // A short epoch is mostly fixed cost. However cheap its rows have been, the next may not be.
        rows = Math.clamp(
                seconds < TARGET_SECONDS ? Math.max(rows, wanted) : wanted,
                limits.shareOfALargeLoad(3_000),
                Math.ceilDiv(limits.loadedRows(), 6));
    }

    private long rowsIfSizeHardlyMatters(Part part) {
        return earlier.stream()
                .filter(other -> differInSize(part, other))
                .findFirst()
                .map(other -> {
                    Part smaller = part.rows < other.rows ? part : other;
                    Part larger = part.rows < other.rows ? other : part;
                    boolean doubles = smaller.busySeconds >= TARGET_SECONDS / 2
                            && larger.busySeconds
                                    <= Math.min(HARDLY_LONGER * smaller.busySeconds, LONGEST_SECONDS_TO_DOUBLE);
                    return doubles ? 2 * larger.rows : 0;
                })
                .orElse(0L);
    }

    private static boolean differInSize(Part one, Part other) {
        return Math.max(one.rows, other.rows) >= 2 * Math.min(one.rows, other.rows);
    }
}
