package dev.shunt.engine.guard;

import dev.shunt.dataflow.StoreId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * The time that all of a transaction's stores have taken on one node. No other write shows meanwhile, however well their rows explain it.
 * One shard may use the allowance in processor time. Where the shards share too few cores none gets that far, so the clock counts too.
 */
final class Deadline {
    private static final double CLOCK_TIME_PER_ALLOWANCE = 1.4;

    /** With less processor time than this, the node was paused or waited for others, and no store is to blame. */
    private static final long LEAST_NANOS_BLAMED = 2_000_000_000L;

    private final LongSupplier clock;
    private final long beganAt;
    private final Map<List<StoreId>, Long> spent = new HashMap<>();
    private long allNanos;

    Deadline(LongSupplier clock) {
        this.clock = clock;
        beganAt = clock.getAsLong();
    }

    /** Present once the allowance is used up. {@code shardNanos} is all that the calling shard has spent. */
    synchronized Optional<StoreFailure> charge(List<StoreId> stores, long nanos, long shardNanos, Duration allowance) {
        spent.merge(stores, nanos, Long::sum);
        allNanos += nanos;
        boolean late = allNanos >= LEAST_NANOS_BLAMED
                && clock.getAsLong() - beganAt > CLOCK_TIME_PER_ALLOWANCE * allowance.toNanos();
        return late || shardNanos > allowance.toNanos() ? Optional.of(EpochGuard.blame(spent)) : Optional.empty();
    }
}
