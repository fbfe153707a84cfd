package dev.shunt.engine;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.ShardId;
import dev.shunt.value.RowCursor;
import java.util.List;
import java.util.function.Function;

/** Streams one shard's part of a flow, in bounded memory. */
public final class FlowReader {
    private FlowReader() {}

    public static RowCursor open(
            StateReader state, ShardId shard, Function<StoreId, Store> stores, Flow flow, List<Object> keyPrefix) {
        throw new UnsupportedOperationException();
    }
}
