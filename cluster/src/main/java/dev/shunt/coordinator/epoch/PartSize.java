package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.Limits;
import java.time.Duration;
import java.util.OptionalDouble;

/**
 * Sizes the next part of one large load by how long the last took.
 *
 * <p>Smaller parts help only if the time goes into rows. On overloaded cores any epoch may take seconds, and parts would shrink until the
 * load took hours. So after a few slow parts comes a probe, a part of next to no rows, whose time is not held against the others' rows.
 */
final class PartSize {
    /** What a part adds to an epoch, which leaves most of that to the other writers. */
    static final Duration TARGET = Duration.ofMillis(500);

    /** Parts get smaller than usual only to keep their rows' time below this. Ten times that must still fit into the 10 s. */
    private static final double LONGEST_SECONDS = 0.8;

    private static final double SLOW_SECONDS = 1.5 * LONGEST_SECONDS;
    private static final int SLOW_PARTS_PER_PROBE = 3;

    /** The difference of two slow epochs is mostly noise. */
    private static final double MOST_GROWTH_BY_PROBES = 1.5;

    private final Limits limits;
    private final FixedCost fixedCost = new FixedCost();
    private OptionalDouble probeSeconds = OptionalDouble.empty();
    private int slowSinceProbe;
    private long rows;
    private boolean quick;

    PartSize(Limits limits) {
        this.limits = limits;
        rows = limits.shareOfALargeLoad(600);
    }

    long rows() {
        return slowSinceProbe >= SLOW_PARTS_PER_PROBE ? Math.ceilDiv(leastRows(), 10) : rows;
    }

    boolean isQuick() {
        return quick;
    }

    /** A part has only about the rows that were asked for, and a replay takes several at once. */
    boolean isProbe(long partRows) {
        return slowSinceProbe >= SLOW_PARTS_PER_PROBE && partRows > 0 && partRows <= Math.max(leastRows(), rows / 2);
    }

    void observe(long partRows, double seconds) {
        if (isProbe(partRows)) {
            slowSinceProbe = 0;
            probeSeconds = OptionalDouble.of((probeSeconds.orElse(seconds) + seconds) / 2);
            return;
        }
        if (seconds > SLOW_SECONDS) {
            slowSinceProbe = slowSinceProbe % SLOW_PARTS_PER_PROBE + 1;
        } else {
            probeSeconds = OptionalDouble.empty();
        }
        fixedCost.observe(partRows, seconds, true);
        quick = seconds < LONGEST_SECONDS / 2;
        double usual = Math.min((double) limits.shareOfALargeLoad(60), partRows * timesThatFit(seconds));
        double targetSeconds = TARGET.toNanos() / 1e9;
        long wanted = (long) Math.max(partRows / seconds * targetSeconds, usual);
        // A short epoch is mostly fixed cost. However cheap its rows have been, the next may not be.
        rows = Math.clamp(
                seconds < targetSeconds ? Math.max(rows, wanted) : wanted,
                leastRows(),
                Math.ceilDiv(limits.loadedRows(), 6));
    }

    /** How many times the rows of a part that took so long would take {@link #LONGEST_SECONDS}. */
    private double timesThatFit(double seconds) {
        double ofRows = fixedCost.secondsOfRowsIn(seconds);
        if (probeSeconds.isPresent()) {
            ofRows = Math.min(
                    ofRows, Math.max(seconds - probeSeconds.getAsDouble(), LONGEST_SECONDS / MOST_GROWTH_BY_PROBES));
        }
        return LONGEST_SECONDS / ofRows;
    }

    private long leastRows() {
        return limits.shareOfALargeLoad(3_000);
    }
}
