package dev.shunt.storage.state;

import dev.shunt.storage.memory.ShardMemory;
import dev.shunt.storage.run.Run;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Copies in memory of whole layers, as one version of the disk has them. They are only a cache: when the version is
 * superseded they are let go, and the snapshots that still use it read the disk.
 */
final class Mirrors {
    private final ShardMemory.Pool pool;
    private final Map<Integer, Run> runs = new ConcurrentHashMap<>();

    Mirrors(ShardMemory.Pool pool) {
        this.pool = pool;
    }

    /** Null if the layer has none. */
    Run get(int layer) {
        return runs.get(layer);
    }

    void put(int layer, Run run) {
        pool.add(run.heapBytes());
        runs.put(layer, run);
    }

    void clear() {
        runs.values().forEach(run -> pool.add(-run.heapBytes()));
        runs.clear();
    }
}
