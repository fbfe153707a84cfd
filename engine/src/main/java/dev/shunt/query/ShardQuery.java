package dev.shunt.query;

import dev.shunt.batch.PositionRange;
import dev.shunt.database.ShardWork;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.FlowReader;
import dev.shunt.engine.PreparedFlow;
import dev.shunt.engine.ScannedRows;
import dev.shunt.operator.StoreRows;
import dev.shunt.query.operator.Cursors;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.query.scan.Referrals;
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
    private final PreparedFlow compiled;
    private final FlowReader reader;
    private final Function<StoreId, Store> stores;
    private final List<Object> keyPrefix;
    private final Optional<ShardWork> work;
    private final Optional<ScanOrder> keys;
    private final Optional<PositionRange> range;
    private final Optional<PositionRange> partOfPartition;
    private final Optional<Referrals> referrals;

    public ShardQuery(
            PreparedFlow compiled,
            Function<StoreId, Store> stores,
            Flow flow,
            List<Object> keyPrefix,
            Optional<ShardWork> work,
            ScannedRows scanned,
            int rowsBeforeBatches) {
        this.compiled = compiled;
        this.stores = stores;
        this.keyPrefix = keyPrefix;
        this.work = work;
        reader = new FlowReader(compiled, flow, ShardQuery::meter, scanned, rowsBeforeBatches);
        keys = ScanOrder.of(flow, stores);
        range = keys.map(order -> order.range(keyPrefix));
        partOfPartition = ScanOrder.partOfPartition(flow, keyPrefix, stores);
        referrals = keys.isEmpty() && keyPrefix.isEmpty() ? Referrals.of(flow, stores) : Optional.empty();
    }

    public RowCursor open(ShardId shard, StateReader state) {
        StoreRows stored = compiled.rowsOn(shard, state);
        RowCursor rows = range.isPresent()
                ? inOrder(stored, range.get())
                : partOfPartition
                        .map(part -> reader.read(stored, part))
                        .orElseGet(() -> reader.withinAny(stored, prefixesOn(shard, state)));
        // A kept plan may count on an order which these values do not give: only a range is read in the order of its
        // keys.
        return work.map(asked -> OperatorBuilder.partial(
                        rows, asked.steps(), range.isPresent() ? asked.sortedKeys() : 0, MemoryAllowance.OF_PROCESS))
                .orElse(rows);
    }

    private RowCursor inOrder(StoreRows stored, PositionRange all) {
        int keyWidth = keys.orElseThrow().store().keyColumns().size();
        return switch (work.map(ShardWork::order).orElse(ShardWork.Order.ANY)) {
            case ANY -> reader.read(stored, all);
            case ASCENDING -> reader.read(stored, keyWidth > 0 ? inShortSteps(all) : all);
            case DESCENDING ->
                new ChainedCursor<>(
                        reader.descending(stored, all, keyWidth),
                        part -> Cursors.reversed(reader.read(stored, part), MemoryAllowance.OF_PROCESS));
        };
    }

    private List<List<Object>> prefixesOn(ShardId shard, StateReader state) {
        return referrals
                .flatMap(way -> way.onShard(
                        (listed, prefix) -> FlowReader.within(prefix, state, shard, stores, listed, ShardQuery::meter),
                        stores))
                .orElse(List.of(keyPrefix));
    }

    /** Counts the bytes that a scan takes, or gives back if they are negative. */
    public static void meter(long bytes) {
        if (bytes > 0) {
            MemoryAllowance.OF_PROCESS.take(bytes, "a scan");
        } else {
            MemoryAllowance.OF_PROCESS.giveBack(-bytes);
        }
    }

    /** The same rows. A trace starts with a whole batch if it is asked for all, and otherwise with a few rows. */
    private static PositionRange inShortSteps(PositionRange range) {
        return range.isAll() ? range.from(new byte[1]) : range;
    }
}
