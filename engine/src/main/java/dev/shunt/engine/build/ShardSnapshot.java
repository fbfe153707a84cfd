package dev.shunt.engine.build;

import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.topology.ShardId;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntBiFunction;

/**
 * A shard as it stood before the epoch that started some backfills. It is closed by the last scan that uses it.
 *
 * @param overflowSpaces takes a store and the id of one of its extremes
 */
public record ShardSnapshot(
        ShardId shard, StateSnapshot state, ToIntBiFunction<StoreId, Integer> overflowSpaces, AtomicInteger users) {
    public ShardSnapshot(ShardId shard, StateSnapshot state, ToIntBiFunction<StoreId, Integer> overflowSpaces) {
        this(shard, state, overflowSpaces, new AtomicInteger(1));
    }

    ShardSnapshot retain() {
        users.incrementAndGet();
        return this;
    }

    void release() {
        if (users.decrementAndGet() == 0) {
            state.close();
        }
    }
}
