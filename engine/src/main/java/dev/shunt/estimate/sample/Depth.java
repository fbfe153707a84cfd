package dev.shunt.estimate.sample;

import dev.shunt.dataflow.Store;
import dev.shunt.engine.store.StoredEntries;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.topology.ShardId;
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
    public List<EntryRun> sample(StateSnapshot state, ShardId shard, Store store) {
        int space = store.id().number();
        if (stride > 1) {
            Optional<EntryRun> all = store instanceof Store.Table table
                    ? TableSampler.whole(state, table, FEW_ENTRIES)
                    : Sampler.whole(StoredEntries.of(state, (Store.Derived) store), space, FEW_ENTRIES);
            if (all.isPresent() || (shard.number() + space) % stride != 0) {
                return all.stream().toList();
            }
        }
        long seed = ((long) shard.number() << Integer.SIZE) + space;
        List<EntryRun> runs = store instanceof Store.Table table
                ? TableSampler.sample(state, table, entriesPerShard, seed)
                : Sampler.sample(StoredEntries.of(state, (Store.Derived) store), space, entriesPerShard, seed);
        return runs.stream().map(run -> run.scaled(stride)).toList();
    }
}
