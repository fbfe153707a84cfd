package dev.shunt.engine;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.join.Join;
import dev.shunt.engine.row.Projection;
import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.store.StoreReader;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.ShardId;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Supervision;
import java.util.List;
import java.util.function.Function;

/** Streams one shard's part of a flow, in bounded memory. */
public final class FlowReader implements RowCursor {
    private final Projection projection;

    /** Null for the unit source, which has nothing to scan. */
    private final RowScan scan;

    /** Null unless the scan must stop short of its own end. */
    private KeyRange range;

    private Object[] row;
    private long copiesLeft;
    private boolean ended;

    private FlowReader(Projection projection, RowScan scan) {
        this.projection = projection;
        this.scan = scan;
        this.ended = scan == null;
    }

    /** {@code keyPrefix} has values of the first key columns of the flow's store, or of its join's key. */
    public static RowCursor open(
            StateReader state, ShardId shard, Function<StoreId, Store> stores, Flow flow, List<Object> keyPrefix) {
        Projection projection = Projection.of(flow);
        RowScan.Range range = RowScan.Range.within(KeyCodec.encode(keyPrefix));
        return switch (flow.source()) {
            case Source.Unit _ -> {
                FlowReader reader = new FlowReader(projection, null);
                reader.take(new Object[0], shard.number() == 0 ? 1 : 0);
                yield reader;
            }
            case Source.Stored(StoreId id) ->
                new FlowReader(
                        projection,
                        StoreReader.of(stores.apply(id), projection.inputs()).scan(state, range));
            case Source.FedValues _ -> throw new IllegalArgumentException("Only an input can take " + flow.source());
            case Source.LookedUp _ -> throw new UnsupportedOperationException("lookups");
            case Source.Joined joined -> new FlowReader(projection, new Join(joined, stores).scan(state, range));
        };
    }

    /** Reads ranges of a flow whose source is this table or these groups, each in the order of its keys. */
    public static Function<KeyRange, RowCursor> byRange(StateReader state, Store store, Flow flow) {
        Projection projection = Projection.of(flow);
        StoreReader rows = StoreReader.of(store, projection.inputs());
        return range -> {
            var reader =
                    new FlowReader(projection, rows.scan(state, RowScan.Range.within(range.prefix(), range.from())));
            reader.range = range;
            return reader;
        };
    }

    @Override
    public Object[] next() {
        Supervision.check();
        while (copiesLeft <= 0) {
            Supervision.nextRow();
            ended = ended || !scan.next() || (range != null && range.endsBefore(scan.position()));
            if (ended) {
                return null;
            }
            take(scan.row(), scan.count());
        }
        copiesLeft--;
        return row;
    }

    private void take(Object[] source, long count) {
        copiesLeft = Math.multiplyExact(projection.weight(source), count);
        row = copiesLeft > 0 ? projection.project(source) : null;
    }

    @Override
    public void close() {
        ended = true;
        copiesLeft = 0;
        if (scan != null) {
            scan.close();
        }
    }
}
