package dev.shunt.testing;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.database.ShardWork;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.FlowReader;
import dev.shunt.engine.PreparedFlow;
import dev.shunt.engine.ScannedRows;
import dev.shunt.query.ShardQuery;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.topology.ShardId;
import dev.shunt.value.ChainedCursor;
import dev.shunt.value.RowCursor;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** All the shards of an {@link EngineRig} after one epoch. */
record RigSnapshot(
        CommitPoint point,
        Catalog catalog,
        Map<StoreId, Store> stores,
        List<RowFailure> failures,
        Optional<Freeze> freeze,
        List<StateSnapshot> shards,
        Queue<ScannedRows> scans,
        AtomicLong scanned)
        implements Snapshot {
    @Override
    public Store store(StoreId id) {
        return stores.get(id);
    }

    @Override
    public RowCursor scan(Flow flow, List<Object> keyPrefix) {
        return open(flow, keyPrefix, Optional.empty());
    }

    @Override
    public Optional<RowCursor> scan(Flow flow, List<Object> keyPrefix, ShardWork work) {
        return Optional.of(open(flow, keyPrefix, Optional.of(work)));
    }

    private RowCursor open(Flow flow, List<Object> keyPrefix, Optional<ShardWork> work) {
        IntStream asked = flow.source() instanceof Source.Stored(StoreId id)
                        && store(id).indexOrder().isPresent()
                ? store(id).shardsOf(keyPrefix, shards.size())
                : IntStream.range(0, shards.size());
        var source = new PreparedFlow(flow, stores::get);
        return new ChainedCursor<>(
                asked.boxed().toList(),
                // Every other shard takes even its first rows by column, so that small tests try both ways.
                shard -> new ShardQuery(
                                source,
                                stores::get,
                                flow,
                                keyPrefix,
                                work,
                                newScan(),
                                shard % 2 * FlowReader.ROWS_BEFORE_BATCHES)
                        .open(new ShardId(shard), shards.get(shard)));
    }

    private ScannedRows newScan() {
        var scan = new ScannedRows();
        scans.add(scan);
        return scan;
    }

    @Override
    public long rowsScanned() {
        return scanned.addAndGet(scans.stream().mapToLong(ScannedRows::take).sum());
    }

    @Override
    public void close() {
        shards.forEach(StateSnapshot::close);
    }

    @Override
    public List<SetAside> setAside() {
        return List.of();
    }

    @Override
    public List<String> indexesOf(String name) {
        return currentIndexesOf(name);
    }

    @Override
    public int shardCount() {
        return shards.size();
    }
}
