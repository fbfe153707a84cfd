package dev.shunt.worker;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.estimate.sample.HeavyKey;
import dev.shunt.estimate.sample.SampledRows;
import dev.shunt.estimate.sample.StoreUsage;
import dev.shunt.storage.StateSnapshot;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.Space;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.work.WorkContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The shards that this node led, as one epoch left them, and the scans that are open on them. */
final class EpochState {
    private final Map<ShardId, StateSnapshot> snapshots;
    private final Map<StoreId, Store> stores;
    private final Map<Long, ShardScan> pausedScans = new HashMap<>();
    private long lastScan;
    private boolean closed;

    EpochState(Map<ShardId, StateSnapshot> snapshots, Map<StoreId, Store> stores) {
        this.snapshots = snapshots;
        this.stores = stores;
    }

    StateSnapshot of(ShardId shard) {
        return snapshots.get(shard);
    }

    Set<ShardId> shards() {
        return snapshots.keySet();
    }

    List<SampledRows> sample(ShardId shard, StoreId store, Depth depth, WorkContext work) {
        return stores.containsKey(store)
                ? depth.sample(snapshots.get(shard), shard, stores.get(store), work)
                : List.of();
    }

    StoreUsage usage(ShardId shard, StoreId store) {
        return StoreUsage.of(snapshots.get(shard).traces(Space.of(store)).values());
    }

    Optional<HeavyKey> heaviestKey(ShardId shard, StoreId store, WorkContext work) {
        return Optional.ofNullable(stores.get(store))
                .flatMap(known -> HeavyKey.in(
                        known, snapshots.get(shard).traces(Space.of(store)).values(), work));
    }

    /** Keeps a scan between pages, under a new number, so that a doubled request cannot skip rows. */
    synchronized long pause(ShardScan scan) {
        if (closed) {
            throw lost();
        }
        pausedScans.put(++lastScan, scan);
        return lastScan;
    }

    synchronized ShardScan resume(long number) {
        ShardScan scan = pausedScans.remove(number);
        if (scan == null) {
            throw lost();
        }
        return scan;
    }

    synchronized void close() {
        closed = true;
        pausedScans.values().forEach(ShardScan::close);
        pausedScans.clear();
        snapshots.values().forEach(StateSnapshot::close);
    }

    static SqlException lost() {
        return new SqlException(
                SqlState.SERIALIZATION_FAILURE, "its state has been released, after a failover or for lack of memory");
    }
}
