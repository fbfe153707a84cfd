package dev.shunt.query;

import dev.shunt.batch.PositionRange;
import dev.shunt.database.ShardWork;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.FlowReader;
import dev.shunt.engine.ScannedRows;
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
import java.util.function.LongConsumer;

/** The shards' side of a read: one shard's rows of a flow, and the work on them that the gateway has asked for. */
public final class ShardQuery {
    private ShardQuery() {}

    public static RowCursor open(
            StateReader state,
            ShardId shard,
            Function<StoreId, Store> stores,
            Flow flow,
            List<Object> keyPrefix,
            Optional<ShardWork> work,
            ScannedRows scanned) {
        MemoryAllowance memory = MemoryAllowance.OF_PROCESS;
        boolean descending = work.filter(asked -> asked.order() == ShardWork.Order.DESCENDING)
                .isPresent();
        boolean stopsEarly =
                work.filter(asked -> asked.order() != ShardWork.Order.ANY).isPresent();
        LongConsumer meter = ShardQuery::meter;
        var reader = new FlowReader(state, shard, stores, flow, meter).countingIn(scanned);
        RowCursor rows = ScanOrder.of(flow, stores)
                .map(keys -> {
                    PositionRange range = keys.range(keyPrefix);
                    return descending
                            ? new ChainedCursor<>(
                                    reader.descending(
                                            range, keys.store().keyColumns().size()),
                                    part -> Cursors.reversed(reader.read(part), memory))
                            : reader.read(
                                    stopsEarly && !keys.store().keyColumns().isEmpty() ? inShortSteps(range) : range);
                })
                .or(() -> Optional.of(flow)
                        .filter(_ -> keyPrefix.isEmpty())
                        .flatMap(all -> Referrals.of(all, stores))
                        .flatMap(referrals -> referrals.onShard(
                                (listed, prefix) -> new FlowReader(state, shard, stores, listed, meter).within(prefix),
                                stores))
                        .map(reader::withinAny))
                .orElseGet(() -> reader.within(keyPrefix));
        return work.map(asked -> OperatorBuilder.partial(rows, asked.steps(), asked.sortedKeys(), memory))
                .orElse(rows);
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
