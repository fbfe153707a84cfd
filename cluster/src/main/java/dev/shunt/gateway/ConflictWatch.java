package dev.shunt.gateway;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Write;
import dev.shunt.dataflow.StoreId;
import dev.shunt.load.HashFile;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.FindWrites;
import dev.shunt.protocol.ToCoordinator.RecentWrites;
import dev.shunt.protocol.WritePart;
import dev.shunt.replica.files.Scratch;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the conflicts of a transaction that has read more keys than its commit could list, such as a purge.
 *
 * <p>The keys that it reads go into one file. Those that others write meanwhile are fetched from the coordinator every
 * second, before the ledger forgets them, and go into another. At the end the two are compared. The last few writes are
 * fetched and compared while the coordinator pauses the writers, and the commit follows at once. The ledger need not
 * trust that pause: it refuses the commit if anything within the bounds of the keys has been written since.
 */
final class ConflictWatch implements AutoCloseable {
    private static final Duration FETCH_EVERY = Duration.ofSeconds(1);
    private static final int READS_BETWEEN_CLOCK_CHECKS = 256;

    private final CoordinatorLink coordinator;
    private final HashFile read;
    private final KeyBounds.Builder boundsRead = new KeyBounds.Builder();
    private final HashFile written;
    /** Of the writes that came without hashes, of which there are few. */
    private final List<KeyBounds> boundsWritten = new ArrayList<>();

    private final Map<StoreId, CommitPoint> watchedFrom = new HashMap<>();
    private final Map<StoreId, CommitPoint> fetchedUpTo = new HashMap<>();
    private long fetchedAt = System.nanoTime() - FETCH_EVERY.toNanos();
    private long count;

    ConflictWatch(CoordinatorLink coordinator, Scratch scratch, KeysRead soFar) {
        this.coordinator = coordinator;
        read = new HashFile(scratch);
        written = new HashFile(scratch);
        Arrays.stream(soFar.hashes()).forEach(read::add);
        for (KeysRead.OfTable table : soFar.tables()) {
            boundsRead.add(table.bounds());
            watchFrom(table.bounds().table(), table.earliest());
        }
    }

    /** All keys of a table count as read with its earliest. That may come late, as when an INSERT depends on what an UPDATE missed. */
    void add(Write.KeyRead key) {
        read.add(WritePart.keyHash(key.table(), key.key()));
        boundsRead.add(key.table(), key.key());
        watchFrom(key.table(), key.readAt());
        if (++count % READS_BETWEEN_CLOCK_CHECKS == 0 && System.nanoTime() - fetchedAt > FETCH_EVERY.toNanos()) {
            keepRecentWrites();
        }
    }

    /** Empty if there is a conflict. Otherwise it gives the condition under which the load must commit, at once. */
    Optional<KeysRead> validate(long load, Optional<Long> rows) {
        keepRecentWrites();
        read.sort();
        keepRecentWrites();
        List<KeyBounds> bounds = boundsRead.build();
        if (boundsWritten.stream().anyMatch(other -> bounds.stream().anyMatch(other::overlaps))
                || written.stream().anyMatch(read::contains)
                || conflicts(fetch(Optional.empty(), Optional.empty()), bounds)) {
            return Optional.empty();
        }
        long deadline = System.nanoTime() + WriteSender.PATIENCE_WHILE_BEHIND.toNanos();
        do {
            RecentWrites last = fetch(Optional.of(load), rows);
            if (conflicts(last, bounds)) {
                return Optional.empty();
            } else if (last.paused()) {
                List<KeysRead.OfTable> tables = bounds.stream()
                        .map(keys -> new KeysRead.OfTable(keys, last.upTo(), false))
                        .toList();
                return Optional.of(new KeysRead(tables, new long[0], new long[0]));
            }
        } while (System.nanoTime() - deadline < 0 && CoordinatorLink.pause());
        throw Loads.notCommitted("the cluster is busy with another large transaction; see shunt status");
    }

    @Override
    public void close() {
        read.close();
        written.close();
    }

    private void watchFrom(StoreId table, CommitPoint point) {
        CommitPoint earliest = watchedFrom.get(table);
        if (earliest == null || !point.covers(earliest)) {
            watchedFrom.put(table, point);
            fetchedUpTo.put(table, point);
        }
    }

    private void keepRecentWrites() {
        for (KeysWritten keys : fetch(Optional.empty(), Optional.empty()).keys()) {
            keys.hashes()
                    .ifPresentOrElse(
                            hashes -> Arrays.stream(hashes).forEach(written::add),
                            () -> boundsWritten.addAll(keys.bounds()));
        }
    }

    private boolean conflicts(RecentWrites recent, List<KeyBounds> bounds) {
        return recent.keys().stream()
                .filter(keys -> bounds.stream().anyMatch(keys::overlaps))
                .anyMatch(keys -> keys.hashes()
                        .map(hashes -> Arrays.stream(hashes).anyMatch(read::contains))
                        .orElse(true));
    }

    private RecentWrites fetch(Optional<Long> pauseFor, Optional<Long> rows) {
        try {
            RecentWrites recent =
                    coordinator.ask(ToCoordinator.RECENT_WRITES, new FindWrites(fetchedUpTo, pauseFor, rows));
            // A deposed coordinator may know less than was fetched before.
            fetchedUpTo.replaceAll((_, earlier) -> earlier.covers(recent.upTo()) ? earlier : recent.upTo());
            fetchedAt = System.nanoTime();
            return recent;
        } catch (SqlException e) {
            throw e.state() == SqlState.CLUSTER_UNAVAILABLE ? Loads.notCommitted(e.getMessage()) : e;
        }
    }
}
