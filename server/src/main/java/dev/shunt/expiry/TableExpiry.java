package dev.shunt.expiry;

import dev.shunt.admin.HeldRows;
import dev.shunt.algebra.Expiry;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Snapshot;
import dev.shunt.database.SourceOffset;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.protocol.WritePart;
import dev.shunt.session.write.RowEncoder;
import dev.shunt.value.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Expires the rows of one table, a transaction at a time.
 *
 * <p>Safety: a transaction deletes rows and adds those same rows to their totals, and commits only if none of them and none of the totals has
 * been written since it read them. So each row is counted as it stood when it went, and once, even if an outcome is never learnt. It takes
 * only rows behind a logged frontier, and the log lets none of those be written again.
 */
final class TableExpiry {
    /** What a row takes in the heap beyond its key: a change and a read. */
    private static final int ROW_BYTES = 120;

    private static final String WAITS_FOR_A_TRANSACTION =
            "waits for an open transaction that has deleted some of its due rows";

    private final Catalog.Writable table;
    private final Expiry expiry;
    private final RowEncoder encoder;
    private final DueRows due;
    private final BatchSize size = new BatchSize();
    private int tried;
    private int lockedRows;
    private long lastBound = Long.MIN_VALUE;
    private Optional<Place> lastCommitted = Optional.empty();
    private volatile double lagMicros;
    private volatile Optional<String> obstacle = Optional.empty();

    /** The positions of a transaction's oldest row, and of its frontier. */
    record Place(double oldest, double bound) {
        double lagMicros() {
            return bound - oldest;
        }
    }

    /**
     * A transaction that has yet to be committed.
     *
     * @param isLarge whether it takes so much memory that twice as many rows would not fit
     */
    record Batch(
            List<Catalog.Writable> tables,
            List<RowChange> changes,
            CommitPoint readAt,
            DueRows.Found found,
            long bound,
            boolean isLarge) {
        Place place() {
            return new Place(Expiry.positionOf(found.least().orElseThrow().getFirst()), bound);
        }

        boolean hasGainedLittleOn(Place earlier) {
            return place().oldest - earlier.oldest <= 2 * (bound - earlier.bound);
        }

        Write with(SourceOffset state) {
            return new Write(
                    tables,
                    changes,
                    changes.stream()
                            .map(change -> new Write.KeyRead(change.table(), change.key(), readAt))
                            .toList(),
                    Optional.of(state));
        }
    }

    TableExpiry(Catalog.Writable table) {
        this.table = table;
        expiry = table.definition().expiry().orElseThrow();
        encoder = new RowEncoder(table);
        due = new DueRows(table.definition());
    }

    Catalog.Writable table() {
        return table;
    }

    double lagSeconds() {
        return lagMicros / 1e6;
    }

    Optional<String> obstacle() {
        return obstacle;
    }

    void stopFor(String why) {
        obstacle = Optional.of(why);
    }

    /** The graph has changed, so the table may have been without its retention for a moment. */
    void startOver() {
        due.startOver();
    }

    /**
     * Empty if no row can expire now. A row that an open transaction has deleted is left to that.
     *
     * @param snapshot covers the commit of a frontier that is not before {@code bound}
     */
    Optional<Batch> read(Snapshot snapshot, long bound, HeldRows held, BatchMemory memory) {
        tried = 0;
        if (bound < lastBound) {
            due.startOver();
        }
        lastBound = bound;
        if (!table.equals(snapshot.catalog().tables().get(table.definition().name()))) {
            return Optional.empty();
        }
        obstacle = obstacleIn(snapshot, held);
        if (obstacle.isPresent()) {
            return Optional.empty();
        }
        List<RollupRows> rollups = expiry.rollups().stream()
                .map(rollup ->
                        new RollupRows(rollup, snapshot.catalog().tables().get(rollup.table()), memory))
                .toList();
        var changes = new ArrayList<RowChange>();
        tried = size.rows();
        // The locked rows may be the oldest, so each read goes twice as far past them as the last.
        int spare = Math.min(2 * lockedRows, BatchSize.MOST);
        lockedRows = 0;
        DueRows.Found found = due.read(snapshot, bound, size.rows(), spare, row -> {
            RowChange deletion = encoder.delete(row);
            if (held.isLocked().test(WritePart.keyHash(deletion.table(), deletion.key()))) {
                stopFor(WAITS_FOR_A_TRANSACTION);
                lockedRows++;
                return false;
            } else if (memory.isHalfFull()) {
                return false;
            }
            changes.add(deletion);
            memory.hold(ROW_BYTES + deletion.key().length);
            rollups.forEach(rollup -> add(row, rollup));
            return true;
        });
        tried = found.count();
        if (found.count() == 0) {
            due.pass(found, bound);
            lagMicros = lagOf(found, bound);
            return Optional.empty();
        }
        try {
            rollups.forEach(rollup -> changes.addAll(rollup.over(snapshot)));
        } catch (SqlException failure) {
            lagMicros = lagOf(found, bound);
            throw failure;
        }
        return Optional.of(new Batch(
                Stream.concat(Stream.of(table), rollups.stream().map(RollupRows::table))
                        .toList(),
                changes,
                snapshot.point(),
                found,
                bound,
                memory.isHalfFull()));
    }

    private static double lagOf(DueRows.Found found, long bound) {
        return found.least()
                .map(least -> (double) bound - Expiry.positionOf(least.getFirst()))
                .orElse(0.0);
    }

    /** After the last read, or its commit, has found no room. False if it was of a single row. */
    boolean tryFewer() {
        if (tried > 0) {
            size.wasTooLarge(tried);
        }
        return tried > 1;
    }

    /** Gives whether more rows are due already. */
    boolean committed(Batch batch, Duration waited) {
        DueRows.Found found = batch.found;
        boolean wasFull = batch.isLarge || size.isFilledBy(found.count());
        if (batch.isLarge) {
            size.wasLargeEnough(found.count());
        } else {
            size.committed(
                    found.count(),
                    waited,
                    lastCommitted.filter(batch::hasGainedLittleOn).isPresent());
        }
        lastCommitted = Optional.of(batch.place());
        lagMicros = wasFull || obstacle.isPresent() ? batch.place().lagMicros() : 0;
        due.pass(found, batch.bound);
        return wasFull;
    }

    void conflicted(Batch batch) {
        size.wasTooLarge(batch.found.count());
        lagMicros = batch.place().lagMicros();
    }

    private void add(Object[] row, RollupRows rollup) {
        try {
            rollup.add(row);
        } catch (SqlException failure) {
            throw new SqlException(
                    failure.state(),
                    "a row cannot be added to %s: %s"
                            .formatted(rollup.table().definition().name(), failure.getMessage()));
        }
    }

    /** A snapshot within a large transaction lacks its rows, so they would be passed by. */
    private Optional<String> obstacleIn(Snapshot snapshot, HeldRows held) {
        List<String> tables = Stream.concat(
                        Stream.of(table.definition().name()),
                        expiry.rollups().stream().map(Expiry.Rollup::table))
                .toList();
        if (snapshot.unfinishedLoad()
                .filter(load -> !Collections.disjoint(load.affected(), tables))
                .isPresent()) {
            return Optional.of("waits for a large transaction");
        } else if (tables.stream()
                .map(name -> snapshot.catalog().tables().get(name).store().id())
                .anyMatch(held.cutOver()::contains)) {
            return Optional.of("waits for a migration to swap");
        }
        return Optional.of("waits for its index to be built again").filter(_ -> !due.canBeReadIn(snapshot));
    }
}
