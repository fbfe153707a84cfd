package dev.shunt.engine.guard;

import dev.shunt.dataflow.StoreId;
import dev.shunt.topology.ShardId;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;

/**
 * Watches one epoch on one node, for all its shards. The engine does each piece of work {@linkplain ShardGuard#run on behalf
 * of} some stores. Its {@link WorkContext} counts the rows that it looks at, and the bytes that it
 * holds. The epoch fails with a {@link StoreFailure} if that work
 * throws, or passes the {@link WorkLimit} or the {@link NodeLimit}.
 */
public final class EpochGuard implements AutoCloseable {
    /** Some six seconds. The limit grows with a node's cores, but what is foreseen is work for only one of them. */
    private static final long MOST_STEPS_AT_ONCE = 24_000_000;

    /** Some 25 ms. A store that takes fewer beyond what the writes explain has only read the pages around them. */
    private static final long STEPS_OF_A_FAN_OUT = 100_000;

    /** Stores with at least this part of the largest excess share the blame, or each would cost a replay of its own. */
    private static final int BLAMED_PART_OF_WORST = 8;

    final WorkLimit limit;
    final NodeLimit node;
    final Deadline deadline;

    private final WorkContext pool;

    /** All of the epoch. */
    final WorkContext whole;

    /** What stores must hold. When it is full, the epoch fails. */
    private final WorkContext held;

    /** What can spill. */
    final WorkContext buffers;

    private final Map<List<StoreId>, Account> accounts = new ConcurrentHashMap<>();
    private final Map<List<StoreId>, LongAdder> nanos = new ConcurrentHashMap<>();
    private final Map<ShardId, TimeSheet> sheets;
    private final AtomicLong excessSteps = new AtomicLong();

    private final AtomicReference<StoreFailure> failure = new AtomicReference<>();
    private volatile boolean abandoned;

    public EpochGuard(WorkLimit limit, NodeLimit node, WorkContext pool) {
        this(limit, node, pool, new ConcurrentHashMap<>(), new Deadline(System::nanoTime));
    }

    private EpochGuard(
            WorkLimit limit, NodeLimit node, WorkContext pool, Map<ShardId, TimeSheet> sheets, Deadline deadline) {
        this.deadline = deadline;
        this.pool = pool;
        whole = pool.child("an epoch", Long.MAX_VALUE);
        held = whole.child("an epoch's stores", node.bytes());
        buffers = whole.child("an epoch's changes", node.bytes() / 2);
        this.limit = limit;
        this.node = node;
        this.sheets = sheets;
    }

    /** For the next epoch of the same transaction. No other write shows before its last, so their times add up. */
    public EpochGuard continued(WorkLimit next) {
        return new EpochGuard(next, node, pool, sheets, deadline);
    }

    public ShardGuard forShard(ShardId shard) {
        return new ShardGuard(this, sheets.computeIfAbsent(shard, _ -> new TimeSheet(node.epochTime())));
    }

    /** Gives its memory back, and makes any shard that still runs stop at its next count, even inside a function. */
    @Override
    public void close() {
        abandoned = true;
        whole.close();
        node.times().add(nanos);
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

    /** It is only reported, and limits nothing. */
    LongAdder timeOf(List<StoreId> stores) {
        return nanos.computeIfAbsent(stores, _ -> new LongAdder());
    }

    Account accountOf(List<StoreId> stores) {
        return accounts.computeIfAbsent(stores, _ -> new Account(timeOf(stores)));
    }

    /** Blames those that hold the most, with what some stores have just been refused. */
    StoreFailure outOfMemory(List<StoreId> refused, WorkFailure.OutOfMemory failure) {
        return stop(failure.indivisible()
                .map(what -> StoreFailure.indivisible(
                        refused, "%s needs over %d MB of a node's memory".formatted(what, node.bytes() >> 20)))
                .orElseGet(() -> {
                    // The refused work has let go of some on its way here, but together they had wanted more than all.
                    Account own = accountOf(refused);
                    long missing = Math.max(1, Math.min(node.bytes(), failure.mostBytes()) - held.bytes());
                    return overrun(account -> account.memory.bytes() + (account.equals(own) ? missing : 0));
                }));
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
        final WorkContext memory = held.child("a store", Long.MAX_VALUE);

        final LongAdder time;

        Account(LongAdder time) {
            this.time = time;
        }

        boolean fansOut() {
            return steps.get() - limit.ordinarySteps() > STEPS_OF_A_FAN_OUT;
        }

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
    }
}
