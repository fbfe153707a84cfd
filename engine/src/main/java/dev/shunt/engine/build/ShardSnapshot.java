package dev.shunt.engine.build;

import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.topology.ShardId;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntBiFunction;

/**
 * A shard as it stood before the epoch that started some backfills. It is closed by the last scan that uses it.
 *
 * @param overflowSpaces takes a store and the id of one of its extremes
 * @param resumed what the state holds of those backfills that go on from an earlier snapshot
 */
public record ShardSnapshot(
        ShardId shard,
        StateSnapshot state,
        ToIntBiFunction<StoreId, Integer> overflowSpaces,
        Map<BackfillId, SavedRanges> resumed,
        AtomicInteger users) {
    public ShardSnapshot(
            ShardId shard,
            StateSnapshot state,
            ToIntBiFunction<StoreId, Integer> overflowSpaces,
            Map<BackfillId, SavedRanges> resumed) {
        this(shard, state, overflowSpaces, resumed, new AtomicInteger(1));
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
