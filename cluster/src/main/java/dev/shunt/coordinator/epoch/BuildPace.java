package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.build.ScanGrant;
import dev.shunt.estimate.Pacing;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Shares the cluster between the migrations that are being built and the writes.
 *
 * <p>Scans and sorts run in the background, and are held back only if the migration has a share of the processors. What
 * needs an epoch takes turns with the writes: attaching a result, and applying a patch or a buffer. The migration's turn is as
 * long as leaves the writes well within their lag, and its epochs carry no writes. So a small migration waits for no write,
 * and a piece of the wrong size costs little. Each migration scans at its own pace, but they have their turns together.
 */
final class BuildPace {
    /** A piece for less than this part of a turn would be mostly overhead. */
    private static final double LEAST_PART_OF_TURN = 0.25;

    private static final double SECONDS_BETWEEN_PIECES_OF_A_SHARE = 0.25;

    /** A share is given in scanned rows. Each of those has paid for its part in a patch already. */
    private static final int APPLIED_FOR_ONE_SCANNED = 4;

    /** Nothing is known yet of what a row costs the stores below. */
    private static final double FIRST_ROWS = 4_000;

    private static final double FEWEST_ROWS = 50;
    private static final int GROWTH = 3;

    /** Two pieces must differ by this factor in size for their times to say anything. */
    private static final double TELLING_RATIO = 1.3;

    private static final double GROWTH_UNDER_A_FIXED_COST = 1.5;

    /** A shorter piece is not worth making larger than its turn. */
    private static final double LEAST_FIXED_SECONDS = 0.25;

    /** An epoch of writes takes this part of a piece along, which is enough to empty a small buffer. */
    private static final int PART_BESIDE_WRITES = 8;

    /** Most backfills of a deep graph are small, and end within this long of their start. */
    private static final double SECONDS_OF_A_SMALL_BACKFILL = 0.1;

    /** What waits for the shards besides the migration. */
    enum Waiting {
        NOTHING,
        WRITES,
        /** More writes than their next epoch can take. */
        BACKLOG
    }

    private record Piece(double rows, double seconds) {}

    /** By first fill, as in a {@link ScanGrant}. */
    private final SortedMap<Integer, Pacing> migrations;

    /** Present if every migration has a share. */
    private final Optional<Double> allowedRowsPerSecond;

    private final Map<Integer, Integer> surcharges;
    private final Limits limits;
    private double rowsPerSecond = Double.MAX_VALUE;
    private double mostNextRows = FIRST_ROWS;
    private double fewestNextRows = FEWEST_ROWS;
    private Optional<Piece> earlier = Optional.empty();
    private double lastRows;
    private double writeEpoch;
    private double turnStart;
    private double lastPieceAt;
    private double lastPieceEndedAt;
    private final Map<Integer, Double> scansGrantedAt = new TreeMap<>();
    private boolean lastPieceWasFull;

    /** {@code writeEpoch} is how long the writes have been taking. */
    BuildPace(Map<Integer, Pacing> migrations, Limits limits, Duration writeEpoch, Duration now) {
        this.migrations = new TreeMap<>(migrations);
        allowedRowsPerSecond = this.migrations.values().stream()
                .map(Pacing::allowedRowsPerSecond)
                .reduce((one, other) -> one.flatMap(first -> other.map(second -> first + second)))
                .orElse(Optional.empty());
        surcharges = new TreeMap<>();
        migrations.values().forEach(pacing -> surcharges.putAll(pacing.surcharges()));
        this.limits = limits;
        this.writeEpoch = seconds(writeEpoch);
        turnStart = seconds(now);
        lastPieceAt = turnStart - SECONDS_BETWEEN_PIECES_OF_A_SHARE;
        migrations.keySet().forEach(migration -> scansGrantedAt.put(migration, turnStart));
    }

    ScanGrant grantScans(Duration now) {
        var rows = new TreeMap<Integer, Long>();
        migrations.forEach((migration, pacing) -> rows.put(
                migration,
                pacing.allowedRowsPerSecond()
                        .map(allowed -> Math.min(earnedScans(migration, allowed, now), limits.scanRowsPerGrant()))
                        .orElse(limits.scanRowsPerGrant())));
        return new ScanGrant(rows);
    }

    private long earnedScans(int migration, double rowsPerSecond, Duration now) {
        long earned = (long) (rowsPerSecond * (seconds(now) - scansGrantedAt.get(migration)));
        scansGrantedAt.merge(migration, earned / rowsPerSecond, Double::sum);
        return earned;
    }

    /** The order for an epoch without writes that starts now, unless it is the writes' turn. */
    Optional<BuildOrder> take(Duration at, Waiting waiting, BuildStatus status) {
        double now = seconds(at);
        if (waiting == Waiting.NOTHING) {
            turnStart = now;
        }
        double turn = Pacing.turnSeconds(writeEpoch, waiting == Waiting.BACKLOG);
        double left = turnStart + turn - now;
        boolean hadPiece = lastPieceAt >= turnStart;
        boolean resting = allowedRowsPerSecond.isPresent()
                && lastPieceWasFull
                && now - lastPieceAt < SECONDS_BETWEEN_PIECES_OF_A_SHARE;
        if (resting || (waiting != Waiting.NOTHING && hadPiece && left < LEAST_PART_OF_TURN * turn)) {
            return Optional.empty();
        }
        lastRows = rowsFor(Math.max(left, LEAST_PART_OF_TURN * turn), fewestNextRows, now);
        lastPieceAt = now;
        return Optional.of(new BuildOrder(status, grantScans(at), (long) lastRows, surcharges));
    }

    /**
     * Whether the writes should wait a moment for backfills that have only just started, as it is still the migration's turn.
     * An epoch of writes at each level would take far longer than small backfills do.
     */
    boolean keepsTurn(Duration at, Waiting waiting) {
        double now = seconds(at);
        double turn = Pacing.turnSeconds(writeEpoch, waiting == Waiting.BACKLOG);
        return waiting == Waiting.WRITES
                && allowedRowsPerSecond.isEmpty()
                && lastPieceAt >= turnStart
                && now - lastPieceEndedAt < SECONDS_OF_A_SMALL_BACKFILL
                && turnStart + turn - now > LEAST_PART_OF_TURN * turn;
    }

    BuildOrder besideWrites(Duration now, BuildStatus status) {
        long rows = allowedRowsPerSecond.isPresent()
                ? 1
                : (long) rowsFor(Pacing.LONGEST_TURN_SECONDS, FEWEST_ROWS, seconds(now)) / PART_BESIDE_WRITES;
        return new BuildOrder(status, grantScans(now), Math.max(1, rows), surcharges);
    }

    private double rowsFor(double seconds, double fewest, double now) {
        double wanted = Math.max(FEWEST_ROWS, Math.min(Math.max(fewest, rowsPerSecond * seconds), mostNextRows));
        double earned = allowedRowsPerSecond
                .map(allowed -> allowed
                        * APPLIED_FOR_ONE_SCANNED
                        * Math.max(now - lastPieceAt, SECONDS_BETWEEN_PIECES_OF_A_SHARE))
                .orElse(wanted);
        return Math.clamp(Math.min(wanted, earned), 1, limits.fillRowsPerShard());
    }

    /** An epoch that {@link #take} ordered has ended. Only one that used much of its piece says what a row costs. */
    void applied(Duration took, long rows) {
        lastPieceEndedAt = lastPieceAt + seconds(took);
        lastPieceWasFull = rows >= lastRows / 2;
        fewestNextRows = FEWEST_ROWS;
        if (lastPieceWasFull) {
            compare(new Piece(rows, seconds(took)));
            rowsPerSecond = rows / Math.max(seconds(took), 1e-3);
            mostNextRows = GROWTH * lastRows;
        } else {
            earlier = Optional.empty();
            // The next backfill may have far more below it.
            mostNextRows = Math.min(mostNextRows, GROWTH * FIRST_ROWS);
        }
    }

    /**
     * A piece may have a cost of its own, as when it makes a median read its whole group. Smaller ones would then be no
     * shorter, and only more. So pieces grow, whatever their turn, for as long as their time hardly follows their size.
     */
    private void compare(Piece piece) {
        Piece other = earlier.orElse(piece);
        double size = Math.log(piece.rows / other.rows);
        boolean tells = Math.abs(size) >= Math.log(TELLING_RATIO);
        if (tells
                && piece.seconds >= LEAST_FIXED_SECONDS
                && Math.abs(Math.log(piece.seconds / other.seconds)) < Math.abs(size) / 2) {
            fewestNextRows = GROWTH_UNDER_A_FIXED_COST * piece.rows;
        }
        earlier = Optional.of(tells ? piece : other);
    }

    /** That epoch changed so many rows on the busiest node. The next piece stays well within the epoch's limit. */
    void changed(long rows) {
        if (lastPieceWasFull) {
            mostNextRows = Math.min(mostNextRows, lastRows * limits.fanOutEntries() / 2 / Math.max(1, rows));
        }
    }

    /** The writes have had their turn. */
    void wrote(Duration took, Duration now) {
        writeEpoch = (writeEpoch + seconds(took)) / 2;
        turnStart = seconds(now);
    }

    private static double seconds(Duration duration) {
        return duration.toNanos() / 1e9;
    }
}
