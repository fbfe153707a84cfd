package dev.shunt.coordinator.epoch;

import dev.shunt.dataflow.FillBudget;
import dev.shunt.estimate.Pacing;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Shares the time between one migration's fills and the writes, which take turns. The fills' turn is as long as leaves
 * the writes well within their lag, and is spent in pieces whose epochs carry no writes. So a small migration waits for
 * no write, and a piece of the wrong size costs little.
 *
 * <p>The estimate sets the first piece, a ceiling because the next fill may cost more than the last, and a floor so that
 * fills cannot starve. It may be wrong, so the times of epochs overrule all three.
 */
final class FillPace {
    /** A piece for less than this part of a turn would be mostly overhead. */
    private static final double LEAST_PART_OF_TURN = 0.25;

    /** Beyond this the floor gives way, as it must have come from a wrong estimate. */
    private static final double TOO_LONG_SECONDS = 2;

    private static final double SECONDS_BETWEEN_PIECES_OF_A_SHARE = 0.25;

    /** A share is given in scanned rows, and a row that is drained from a spool costs far less. */
    private static final int DRAINED_FOR_ONE_SCANNED = 4;

    private static final long MOST_FIRST_ROWS = 100_000;
    private static final long MOST_FLOOR_ROWS = 20_000;
    private static final int GROWTH = 4;
    private static final double FIRST_SECONDS = 0.5;
    private static final double FLOOR_SECONDS = 0.15;
    private static final double CEILING_SECONDS = 3;

    private final Optional<Double> allowedRowsPerSecond;
    private final Map<Integer, Integer> surcharges;
    private final long mostRows;
    private final double lowestFloor;
    private double floor;
    private double ceiling;
    private double rowsPerSecond;
    private double mostNextRows;
    private double lastRows;
    private double writeEpoch;
    private double turnStart;
    private double lastPieceAt;
    private boolean lagging;
    private boolean draining;

    /** {@code writeEpoch} is how long the writes have been taking. */
    FillPace(Pacing pacing, long mostRows, Duration writeEpoch, Duration now) {
        allowedRowsPerSecond = pacing.allowedRowsPerSecond();
        surcharges = new TreeMap<>(pacing.surcharges());
        this.mostRows = mostRows;
        this.writeEpoch = seconds(writeEpoch);
        rowsPerSecond = pacing.rowsPerSecond();
        ceiling = Math.clamp(CEILING_SECONDS * rowsPerSecond, 1, mostRows);
        floor = Math.clamp(Math.min(FLOOR_SECONDS * rowsPerSecond, MOST_FLOOR_ROWS), 1, ceiling);
        lowestFloor = Math.max(1, floor / 32);
        mostNextRows = Math.min(FIRST_SECONDS * rowsPerSecond, MOST_FIRST_ROWS);
        turnStart = seconds(now);
        lastPieceAt = turnStart - SECONDS_BETWEEN_PIECES_OF_A_SHARE;
    }

    /** What waits for the shards besides the fills. */
    enum Waiting {
        NOTHING,
        WRITES,
        /** More writes than their next epoch can take. */
        BACKLOG
    }

    /** Whether the fills could use an epoch now, if the writes let them. */
    boolean isReady(Duration now) {
        return allowedRowsPerSecond.isEmpty() || seconds(now) - lastPieceAt >= SECONDS_BETWEEN_PIECES_OF_A_SHARE;
    }

    /** The piece for an epoch without writes that starts now, unless it is the writes' turn. */
    Optional<FillBudget> take(Duration at, Waiting waiting) {
        double now = seconds(at);
        lagging = waiting == Waiting.BACKLOG;
        if (waiting == Waiting.NOTHING) {
            turnStart = now;
        }
        double left = turnStart + turn() - now;
        boolean hadPiece = lastPieceAt >= turnStart;
        if (!isReady(at) || (waiting != Waiting.NOTHING && hadPiece && left < LEAST_PART_OF_TURN * turn())) {
            return Optional.empty();
        }
        double wanted = Math.clamp(Math.min(rowsPerSecond * left, mostNextRows), floor, ceiling);
        double earned = allowedRowsPerSecond
                .map(allowed -> allowed * (draining ? DRAINED_FOR_ONE_SCANNED : 1) * (now - lastPieceAt))
                .orElse(wanted);
        lastPieceAt = now;
        lastRows = Math.max(1, Math.round(Math.min(wanted, earned)));
        // A share of the processors is given in rows, so under one each must count in full.
        int bulk = allowedRowsPerSecond.isEmpty() ? FillBudget.BULK_BY_COST : FillBudget.NO_BULK;
        return Optional.of(new FillBudget((long) lastRows, new TreeMap<>(surcharges), bulk));
    }

    /** A scan keeps ahead of new keys only if it runs in every epoch that adds some. */
    FillBudget besideWrites() {
        return new FillBudget(1, new TreeMap<>(surcharges), FillBudget.NO_BULK);
    }

    void scanned(Duration duration, Set<Integer> fills) {
        double took = Math.max(seconds(duration), 1e-3);
        rowsPerSecond = lastRows / took;
        mostNextRows = GROWTH * lastRows;
        draining = fills.isEmpty();
        if (took > TOO_LONG_SECONDS) {
            floor = Math.max(lowestFloor, floor * Pacing.LONGEST_TURN_SECONDS / took);
        }
        if (lastRows >= Math.floor(ceiling) && took < LEAST_PART_OF_TURN * Pacing.LONGEST_TURN_SECONDS) {
            loosen(fills);
        }
    }

    /** The writes have had their turn. */
    void wrote(Duration took, Duration now) {
        writeEpoch = (writeEpoch + seconds(took)) / 2;
        turnStart = seconds(now);
    }

    private double turn() {
        return Pacing.turnSeconds(writeEpoch, lagging);
    }

    private void loosen(Set<Integer> fillsScanned) {
        if (Collections.disjoint(fillsScanned, surcharges.keySet())) {
            ceiling = Math.min(2 * ceiling, mostRows);
        }
        fillsScanned.forEach(fill -> surcharges.computeIfPresent(fill, (_, times) -> times > 3 ? times / 2 : null));
    }

    private static double seconds(Duration duration) {
        return duration.toNanos() / 1e9;
    }
}
