package dev.shunt.engine.build;

import dev.shunt.batch.Sizes;
import java.util.OptionalDouble;

/**
 * How many stored rows the next piece of a pass should have. No range can be saved before its pieces have ended, so those must be
 * short even if rows are slow to compute, fan out, or may be read only a few at a time. Safe from any thread.
 */
final class PieceSize {
    static final int FIRST_ROWS = 2_048;
    static final double NANOS_OF_A_PIECE = 150e6;
    private static final int MOST_PIECES_IN_THAT_TIME = 32;

    private static final int PIECES_AT_ONCE = 4;

    /** What is assumed before anything is known. */
    private static final int FIRST_FAN_OUT = 8;

    /** What each piece leaves of the weight of those before it, as the code is still being compiled during the first. */
    private static final double WEIGHT_KEPT = 0.9;

    private record Cost(double nanosEach, double chargeEach) {}

    private final long usualRows;
    private final long mostRows;
    private volatile Cost last;
    private double recentNanos;
    private double recentRows;

    PieceSize(Sizes sizes) {
        usualRows = sizes.bufferRows();
        mostRows = sizes.pieceRows();
    }

    /** @param allowed how many rows the scan may still be charged for */
    long next(long allowed) {
        Cost cost = last;
        double rows = cost == null
                ? Math.min(FIRST_ROWS, (double) allowed / FIRST_FAN_OUT)
                : Math.min(NANOS_OF_A_PIECE / cost.nanosEach, allowed / cost.chargeEach / 2);
        long shareOfAllowance = cost == null ? 0 : (long) (allowed / cost.chargeEach / PIECES_AT_ONCE);
        return Math.clamp((long) rows, 1, Math.clamp(shareOfAllowance, usualRows, mostRows));
    }

    /** About how many rows one thread reads in the time that a piece may take, though they may be too many for one. */
    long rowsInThatTime() {
        Cost cost = last;
        return cost == null
                ? usualRows
                : Math.clamp(
                        (long) (NANOS_OF_A_PIECE / nanosOfARow().orElse(cost.nanosEach)),
                        1,
                        MOST_PIECES_IN_THAT_TIME * usualRows);
    }

    boolean isMeasured() {
        return last != null;
    }

    /** Pieces that shared a small allowance would all end late. */
    boolean allowsSeveralAtOnce(long allowed) {
        Cost cost = last;
        return cost != null && allowed / cost.chargeEach >= PIECES_AT_ONCE * usualRows;
    }

    /** Of processor time. Empty until a piece has ended that had no copies to load. */
    synchronized OptionalDouble nanosOfARow() {
        return recentRows == 0 ? OptionalDouble.empty() : OptionalDouble.of(Math.max(1, recentNanos / recentRows));
    }

    /**
     * A piece of about so many stored rows has ended.
     *
     * @param wasAFirst whether it may have loaded its shard's copies, which says nothing of later pieces
     */
    synchronized void measured(long rows, long nanos, long charged, boolean wasAFirst) {
        if (!wasAFirst) {
            recentNanos = WEIGHT_KEPT * recentNanos + nanos;
            recentRows = WEIGHT_KEPT * recentRows + rows;
        }
        if (!wasAFirst || recentRows == 0) {
            last = new Cost(Math.max(1, (double) nanos / rows), Math.max(1, (double) charged / rows));
        }
    }
}
