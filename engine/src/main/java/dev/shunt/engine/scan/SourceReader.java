package dev.shunt.engine.scan;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.store.FedValues;
import dev.shunt.engine.store.StoreReader;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.ShardId;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntBiFunction;

/** A source, compiled for scanning. Threads may share it. */
public interface SourceReader {
    /**
     * @param overflowSpaces takes a store and the id of one of its extremes
     * @param from empty for the start, or what {@link SourceScan#resumesAt} gave
     */
    SourceScan open(StateReader state, ShardId shard, ToIntBiFunction<StoreId, Integer> overflowSpaces, byte[] from);

    /** {@code needed} holds the source's columns that will be read. */
    static SourceReader of(Source source, BitSet needed, Function<StoreId, Store> stores) {
        return switch (source) {
            case Source.Unit _ -> (_, shard, _, _) -> StoreScan.ofUnit(shard.number() == 0);
            case Source.Stored(StoreId id) -> {
                StoreReader reader = StoreReader.of(stores.apply(id), needed);
                boolean isRanking = stores.apply(id) instanceof Store.Ranking;
                yield (state, _, _, from) -> isRanking
                        ? new RowBatches(reader.resume(state, from), true)
                        : StoreScan.open(reader, state, from);
            }
            case Source.FedValues(StoreId id, int accumulator) -> {
                var values = new FedValues((Store.Groups) stores.apply(id), accumulator);
                yield (state, _, spaces, from) ->
                        new RowBatches(values.scan(state, extreme -> spaces.applyAsInt(id, extreme), from));
            }
            case Source.LookedUp _ -> throw new UnsupportedOperationException("lookups");
            case Source.Joined joined -> {
                List<JoinPass> passes = JoinPass.of(joined, stores);
                yield (state, _, _, from) -> new MergeJoin(passes, state, from);
            }
        };
    }
}
