package dev.shunt.estimate.sample;

import dev.shunt.dataflow.Store;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.Space;
import dev.shunt.work.WorkContext;
import java.util.List;
import java.util.Optional;

/**
 * How closely to look at a store.
 *
 * @param stride only one in so many shards is sampled, and stands for the others
 */
public record Depth(int entriesPerShard, int stride) {
    /** A shard with so few entries gives them even out of turn, or a tiny table could be missed altogether. */
    private static final int FEW_ENTRIES = 4;

    private static final int LEAST_ENTRIES_PER_SHARD = 32;
    private static final int LEAST_SHARDS = 2;

    /** Of longer rows fewer are taken, so that a sample fits a message and the coordinator's memory. */
    private static final long LONG_BYTES_PER_ENTRY = 256;

    /** Sees a hot key, whichever shard has it. */
    public static Depth onAllShards(int entries, int shards) {
        return new Depth(Math.ceilDiv(entries, shards), 1);
    }

    public static Depth onFewShards(int entries, int shards) {
        int sampled = Math.min(shards, Math.max(LEAST_SHARDS, entries / LEAST_ENTRIES_PER_SHARD));
        int stride = shards / sampled;
        return new Depth(Math.ceilDiv(entries * stride, shards), stride);
    }

    /** The seed is fixed, so that the same state gives the same estimate. */
    public List<SampledRows> sample(StateReader state, ShardId shard, Store store, WorkContext work) {
        int number = store.id().number();
        var sampler = new Sampler(
                store,
                state.traces(Space.of(store.id())),
                work,
                LONG_BYTES_PER_ENTRY * Math.max(LEAST_ENTRIES_PER_SHARD, entriesPerShard));
        if (stride > 1) {
            Optional<SampledRows> all = sampler.whole(FEW_ENTRIES);
            if (all.isPresent() || (shard.number() + number) % stride != 0) {
                return all.stream().toList();
            }
        }
        return sampler.sample(entriesPerShard, ((long) shard.number() << Integer.SIZE) + number).stream()
                .map(run -> run.scaled(stride))
                .toList();
    }
}
