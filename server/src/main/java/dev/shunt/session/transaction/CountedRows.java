package dev.shunt.session.transaction;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Counts;
import dev.shunt.database.Database;
import dev.shunt.database.Database.FoundKeys;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.Database.TableKeys;
import dev.shunt.database.RowLocks;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The rows that a transaction's DELETEs by key have counted, so that no other counts them too.
 *
 * <p>They are locked first, so another DELETE waits, as in PostgreSQL. But a lock can be lost, so the commit also depends on
 * nobody's having deleted them. If the ledger only suspects that, they are counted again, and only one that is gone refuses it.
 */
final class CountedRows {
    private static final int MOST_COMMITS = 16;

    /** A transaction of any size must take a bounded amount of memory, and of the log. */
    private static final long MOST_LISTED_BYTES = 4 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 56;

    /** {@code place} is that of the deletion among the transaction's changes. */
    record Count(long place, Store.Table table, byte[] key, CommitPoint at) {
        long bytes() {
            return key.length + ENTRY_OVERHEAD_BYTES;
        }
    }

    private final Database database;
    private final Cancellation cancellation;
    private final LongConsumer memory;
    private final List<Count> listed = new ArrayList<>();
    private final Map<StoreId, SpilledCounts> spilled = new HashMap<>();
    private Optional<RowLocks> locks = Optional.empty();
    private long bytes;

    CountedRows(Database database, Cancellation cancellation, LongConsumer memory) {
        this.database = database;
        this.cancellation = cancellation;
        this.memory = memory;
    }

    /** Whether any key has been locked or looked up, with or without a row. */
    boolean hasLooked() {
        return locks.isPresent();
    }

    /**
     * Locks keys, and looks some of them up. Those that are then found to have no row do not stay locked. The others are of rows that the
     * transaction has written itself: left until its commit, they would be locked out of order.
     */
    FoundKeys lockAndFind(List<TableKeys> toLock, List<TableKeys> toFind) {
        RowLocks held = locks.orElseGet(database::rowLocks);
        locks = Optional.of(held);
        FoundKeys found = null;
        try {
            found = cancellation.interruptibly(() -> {
                if (toFind.isEmpty()) {
                    held.lock(toLock);
                    return new FoundKeys(CommitPoint.START, new boolean[0]);
                }
                FoundKeys first = database.lockAndFind(held, toLock, toFind);
                // That can take long, as behind a large load. The client has heard nothing, so it can queue again.
                return held.renew(toLock) ? database.findKeys(toFind) : first;
            });
            return found;
        } finally {
            int place = 0;
            for (TableKeys some : toFind) {
                var unwanted = new ArrayList<byte[]>();
                for (byte[] key : some.keys()) {
                    if (found == null || !found.present()[place++]) {
                        unwanted.add(key);
                    }
                }
                if (!unwanted.isEmpty()) {
                    held.unlock(some.table().id(), unwanted);
                }
            }
        }
    }

    void add(Count count) {
        if (bytes + count.bytes() <= MOST_LISTED_BYTES) {
            listed.add(count);
            bytes += count.bytes();
            memory.accept(count.bytes());
        } else {
            spilled.computeIfAbsent(count.table.id(), _ -> new SpilledCounts(database.scratchMap(memory), count))
                    .add(count);
        }
    }

    /** Gives what frees the locks that are taken from now on. */
    Runnable markLocks() {
        long mark = locks.map(RowLocks::mark).orElse(0L);
        return () -> locks.ifPresent(held -> held.unlockSince(mark));
    }

    /** Forgets those of the changes that have been rolled back. */
    void keepBelow(long place) {
        var dropped = new ArrayList<Count>();
        while (!listed.isEmpty() && listed.getLast().place >= place) {
            dropped.add(listed.removeLast());
        }
        if (!dropped.isEmpty()) {
            long freed = dropped.stream().mapToLong(Count::bytes).sum();
            bytes -= freed;
            memory.accept(-freed);
        }
        spilled.values().removeIf(counts -> !counts.keepBelow(place));
    }

    /** Ends the transaction. */
    void clear() {
        locks.ifPresent(RowLocks::close);
        locks = Optional.empty();
        spilled.values().forEach(SpilledCounts::close);
        spilled.clear();
        keepBelow(0);
    }

    /** Gives {@link Outcome.Recount}, with nothing committed, if a count has become untrue. */
    Outcome commit(WriteBuffer buffer, List<Catalog.Writable> tables) {
        // This spares a load its commit. It must not move the counts' points, or the ledger would miss a deletion.
        boolean holds = buffer.load().isEmpty()
                || byTable(listed).values().stream()
                        .allMatch(counts ->
                                findAll(counts.getFirst().table, keysOf(counts)).isPresent());
        for (int attempt = 1; holds; attempt++) {
            Outcome outcome = buffer.commit(tables, Optional.empty(), counts());
            if (!(outcome instanceof Outcome.Recount) || attempt == MOST_COMMITS) {
                return outcome;
            }
            holds = spilled.values().stream().allMatch(this::recount) && recountListed();
        }
        return new Outcome.Recount();
    }

    private Counts counts() {
        return new Counts(
                locks.map(RowLocks::number),
                listed.stream()
                        .map(count -> new Write.KeyRead(count.table.id(), count.key, count.at))
                        .toList(),
                spilled.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, table -> table.getValue().countedAt())));
    }

    private boolean recountListed() {
        for (List<Count> counts : byTable(listed).values()) {
            Store.Table table = counts.getFirst().table;
            Optional<CommitPoint> point = findAll(table, keysOf(counts));
            if (point.isEmpty()) {
                return false;
            }
            listed.replaceAll(count -> count.table.id().equals(table.id())
                    ? new Count(count.place, table, count.key, point.get())
                    : count);
        }
        return true;
    }

    /** Any deletion from their table refuses the commit, so all must wait until that has been sent again. */
    private boolean recount(SpilledCounts counts) {
        return cancellation.interruptibly(() -> {
                    locks.orElseThrow().lockTable(counts.table().id());
                    return true;
                })
                && counts.recount(rows -> findAll(
                                counts.table(),
                                rows.stream().map(Write.KeyRead::key).toList())
                        .filter(_ -> !cancellation.interruptibly(() -> database.mayHaveBeenReplaced(rows))));
    }

    /** A point at which they all have rows, unless one has none. */
    private Optional<CommitPoint> findAll(Store.Table table, List<byte[]> keys) {
        FoundKeys found = cancellation.interruptibly(() -> database.findKeys(table, keys));
        return Optional.of(found.point())
                .filter(_ -> IntStream.range(0, keys.size()).allMatch(i -> found.present()[i]));
    }

    private static Map<StoreId, List<Count>> byTable(List<Count> counts) {
        return counts.stream().collect(Collectors.groupingBy(count -> count.table.id()));
    }

    private static List<byte[]> keysOf(List<Count> counts) {
        return counts.stream().map(Count::key).toList();
    }
}
