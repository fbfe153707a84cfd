package dev.shunt.engine.guard;

import dev.shunt.dataflow.StoreId;
import dev.shunt.topology.ShardId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToLongFunction;

/**
 * Watches one epoch on one node, for all its shards. The engine does each piece of work {@linkplain ShardGuard#run on behalf
 * of} some stores. Every loop that can multiply rows {@linkplain #countRows counts} them, and whatever keeps long values or
 * whole partitions counts their bytes before it takes more. The epoch fails with a {@link StoreFailure} if that work
 * throws, or passes the {@link WorkLimit} or the {@link NodeLimit}.
 */
public final class EpochGuard {
    /** Loops count after so many rows, which keeps the shared counters out of their way. */
    public static final int ROWS_BETWEEN_COUNTS = 1024;

    private static final int KEY_BYTES_PER_STEP = 16;

    /** Some six seconds. The limit grows with a node's cores, but what is foreseen is work for only one of them. */
    private static final long MOST_STEPS_AT_ONCE = 24_000_000;

    /** Stores with at least this part of the largest excess share the blame, or each would cost a replay of its own. */
    private static final int BLAMED_PART_OF_WORST = 8;

    final WorkLimit limit;
    final NodeLimit node;
    private final Map<List<StoreId>, Account> accounts = new ConcurrentHashMap<>();
    private final Map<ShardId, TimeSheet> sheets;
    private final AtomicLong excessSteps = new AtomicLong();
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicReference<StoreFailure> failure = new AtomicReference<>();
    private volatile boolean abandoned;

    public EpochGuard(WorkLimit limit, NodeLimit node) {
        this(limit, node, new ConcurrentHashMap<>());
    }

    private EpochGuard(WorkLimit limit, NodeLimit node, Map<ShardId, TimeSheet> sheets) {
        this.limit = limit;
        this.node = node;
        this.sheets = sheets;
    }

    /** For the next epoch of the same transaction. No other write shows before its last, so their times add up. */
    public EpochGuard continued(WorkLimit next) {
        return new EpochGuard(next, node, sheets);
    }

    public ShardGuard forShard(ShardId shard) {
        return new ShardGuard(this, sheets.computeIfAbsent(shard, _ -> new TimeSheet(node.epochTime())));
    }

    /** Counts rows that were looked at. Outside {@link ShardGuard#run} this and the following do nothing. */
    public static void countRows(long rows) {
        if (ShardGuard.CURRENT.isBound()) {
            ShardGuard.CURRENT.get().countSteps(rows);
        }
    }

    /** Fails now if so many rows, which are certain to be counted, will pass the limit. Others wait for as long as that would take. */
    public static void foreseeRows(long rows) {
        if (ShardGuard.CURRENT.isBound()) {
            ShardGuard.CURRENT.get().foreseeSteps(rows);
        }
    }

    /** Counts entries that are held in memory, whose keys have so many bytes in all. */
    public static void countEntries(long entries, long keyBytes) {
        countRows(entries * WorkLimit.STEPS_PER_ENTRY + keyBytes / KEY_BYTES_PER_STEP);
    }

    /** Counts bytes that are on their way into the state, and so stay until the epoch ends. */
    public static void keep(long bytes) {
        if (bytes > 0 && ShardGuard.CURRENT.isBound()) {
            ShardGuard.CURRENT.get().keep(bytes);
        }
    }

    /** Counts bytes until they are given back, or the store's readers have had its changes. */
    public static void hold(long bytes) {
        if (bytes != 0 && ShardGuard.CURRENT.isBound()) {
            ShardGuard.CURRENT.get().hold(bytes);
        }
    }

    public static void giveBack(long bytes) {
        hold(-bytes);
    }

    /** Runs work that shorter epochs would not make any smaller. */
    public static void indivisibly(String what, Runnable work) {
        if (ShardGuard.CURRENT.isBound()) {
            ShardGuard.CURRENT.get().indivisibly(what, work);
        } else {
            work.run();
        }
    }

    /** Makes every shard stop at its next count, even inside a function. */
    public void abandon() {
        abandoned = true;
    }

    void checkNotAbandoned() {
        if (failure.get() != null) {
            throw failure.get();
        }
        if (abandoned || Thread.currentThread().isInterrupted()) {
            throw new CancellationException("The epoch was abandoned");
        }
    }

    /** The other shards stop too, and all give the first failure, whose counts were taken before any was let go. */
    StoreFailure stop(StoreFailure overrun) {
        failure.compareAndSet(null, overrun);
        return failure.get();
    }

    Account accountOf(List<StoreId> stores) {
        return accounts.computeIfAbsent(stores, _ -> new Account());
    }

    private StoreFailure overrun(ToLongFunction<Account> excess) {
        var measured = new HashMap<List<StoreId>, Long>();
        accounts.forEach((stores, account) -> measured.put(stores, excess.applyAsLong(account)));
        return blame(measured);
    }

    static StoreFailure blame(Map<List<StoreId>, Long> excess) {
        long worst = Collections.max(excess.values());
        return new StoreFailure(excess.entrySet().stream()
                .filter(account -> account.getValue() > worst / BLAMED_PART_OF_WORST)
                .flatMap(account -> account.getKey().stream())
                .distinct()
                .sorted(Comparator.comparingInt(StoreId::number))
                .toList());
    }

    /** What some stores have taken on all shards. */
    final class Account {
        private final AtomicLong steps = new AtomicLong();
        private final AtomicLong bytes = new AtomicLong();

        void addSteps(long more) {
            checkNotAbandoned();
            long beyond = Math.min(more, steps.addAndGet(more) - limit.ordinarySteps());
            if (beyond > 0 && excessSteps.addAndGet(beyond) > limit.excessSteps()) {
                throw stop(overrun(account -> account.steps.get() - limit.ordinarySteps()));
            }
        }

        void foreseeSteps(long more) {
            checkNotAbandoned();
            long beyond = Math.min(more, steps.get() + more - limit.ordinarySteps());
            if (beyond > limit.excessSteps() - excessSteps.get()) {
                addSteps(more);
            } else if (beyond > MOST_STEPS_AT_ONCE && !limit.equals(WorkLimit.NONE)) {
                throw stop(overrun(account -> account.equals(this) ? beyond : 0));
            }
        }

        void addBytes(long more) {
            bytes.addAndGet(more);
            if (heldBytes.addAndGet(more) > node.bytes() && more > 0) {
                throw stop(overrun(account -> account.bytes.get()));
            }
        }
    }
}
