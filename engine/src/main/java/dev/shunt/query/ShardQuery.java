package dev.shunt.query;

import dev.shunt.database.ShardWork;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.DescendingRanges;
import dev.shunt.engine.FlowReader;
import dev.shunt.engine.KeyRange;
import dev.shunt.query.operator.Cursors;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.query.scan.ScanOrder;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.ShardId;
import dev.shunt.value.ChainedCursor;
import dev.shunt.value.RowCursor;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The shards' side of a read: one shard's rows of a flow, and the work on them that the gateway has asked for. */
public final class ShardQuery {
    private ShardQuery() {}

    public static RowCursor open(
            StateReader state,
            ShardId shard,
            Function<StoreId, Store> stores,
            Flow flow,
            List<Object> keyPrefix,
            Optional<ShardWork> work) {
        MemoryAllowance memory = MemoryAllowance.OF_PROCESS;
        boolean descending = work.filter(asked -> asked.order() == ShardWork.Order.DESCENDING)
                .isPresent();
        RowCursor rows = ScanOrder.of(flow, stores)
                .map(keys -> {
                    Function<KeyRange, RowCursor> reader = FlowReader.byRange(state, keys.store(), flow);
                    KeyRange range = keys.range(keyPrefix);
                    return descending
                            ? new ChainedCursor<>(
                                    new DescendingRanges(state, keys.store(), range),
                                    part -> Cursors.reversed(reader.apply(part), memory))
                            : reader.apply(range);
                })
                .orElseGet(() -> FlowReader.open(state, shard, stores, flow, keyPrefix));
        return work.map(asked -> OperatorBuilder.partial(rows, asked.steps(), memory))
                .orElse(rows);
    }
}
