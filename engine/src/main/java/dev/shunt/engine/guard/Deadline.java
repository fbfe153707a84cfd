package dev.shunt.engine.guard;

import dev.shunt.dataflow.StoreId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * The time for which one node's stores have kept an epoch's writes, and so all later ones, from showing.
 *
 * <p>It goes by the node's <em>own clock</em>: the time that would have passed had no shard been paused, or waited for a core or a disk.
 * So shards that work side by side count once, however many cores there are, and a slow machine uses up no allowance.
 * See journal/one-deadline.md.
 */
final class Deadline {
    /** Work that the written rows explain is slow only in cold code or costly expressions, and may take so much longer. */
    private static final double TIMES_FOR_ORDINARY_WORK =
            (double) WorkLimit.LONGEST_ALLOWANCE.toNanos() / WorkLimit.ALLOWANCE.toNanos();

    /** A node that gets too little of its cores stops here, but only for stores that would be late on a quiet one too. */
    private static final Duration LONGEST_BY_THE_WALL_CLOCK = Duration.ofMillis(9_800);

    private final LongSupplier wallClock;
    private final long beganAt;
    private final AtomicInteger workingShards = new AtomicInteger();
    private final Map<List<StoreId>, Long> spent = new HashMap<>();
    private final Set<List<StoreId>> fannedOut = new HashSet<>();
    private long allNanos;
    private long fanOutNanos;

    Deadline(LongSupplier wallClock) {
        this.wallClock = wallClock;
        beganAt = wallClock.getAsLong();
    }

    void shardBegins() {
        workingShards.incrementAndGet();
    }

    void shardEnds() {
        workingShards.decrementAndGet();
    }

    /**
     * Present once the allowance is used up.
     *
     * @param processorNanos what the calling shard has spent on the stores since its last call
     * @param fansOut whether they have done far more than the written rows explain
     */
    synchronized Optional<StoreFailure> charge(
            List<StoreId> stores, long processorNanos, boolean fansOut, Duration allowance) {
        long nanos = processorNanos / Math.max(1, workingShards.get());
        long ofStores = spent.merge(stores, nanos, Long::sum);
        allNanos += nanos;
        if (fansOut) {
            fanOutNanos += fannedOut.add(stores) ? ofStores : nanos;
        }
        double forAll = Math.min(TIMES_FOR_ORDINARY_WORK * allowance.toNanos(), WorkLimit.LONGEST_ALLOWANCE.toNanos());
        boolean isStarved = allNanos > WorkLimit.ALLOWANCE.toNanos()
                && wallClock.getAsLong() - beganAt > LONGEST_BY_THE_WALL_CLOCK.toNanos();
        return fanOutNanos > allowance.toNanos() || allNanos > forAll || isStarved
                ? Optional.of(EpochGuard.blame(spent))
                : Optional.empty();
    }
}
