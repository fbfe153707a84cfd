package dev.shunt.testing;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.FlowReader;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.topology.ShardId;
import dev.shunt.value.RowCursor;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** All the shards of an {@link EngineRig} after one epoch. */
record RigSnapshot(
        CommitPoint point,
        Catalog catalog,
        Map<StoreId, Store> stores,
        List<RowFailure> failures,
        Optional<Freeze> freeze,
        List<StateSnapshot> shards)
        implements Snapshot {
    @Override
    public Store store(StoreId id) {
        return stores.get(id);
    }

    @Override
    public RowCursor scan(Flow flow, List<Object> keyPrefix) {
        return new RowCursor() {
            private int nextShard;
            private RowCursor current;

            @Override
            public Object[] next() {
                Object[] row = current == null ? null : current.next();
                while (row == null && nextShard < shards.size()) {
                    close();
                    current = FlowReader.open(
                            shards.get(nextShard), new ShardId(nextShard), stores::get, flow, keyPrefix);
                    nextShard++;
                    row = current.next();
                }
                return row;
            }

            @Override
            public void close() {
                if (current != null) {
                    current.close();
                    current = null;
                }
            }
        };
    }

    @Override
    public void close() {
        shards.forEach(StateSnapshot::close);
    }

    @Override
    public List<SetAside> setAside() {
        return List.of();
    }
}
