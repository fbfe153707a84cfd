package dev.shunt.simulation.disk;

import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.ShardId;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/** All that a node has flushed. */
public final class SimulatedDisk {
    private final SortedMap<ShardId, Copy> copies = new TreeMap<>();
    private boolean full;

    public SortedMap<ShardId, Copy> copies() {
        return Collections.unmodifiableSortedMap(copies);
    }

    public boolean holds(ShardId shard, CheckpointId checkpoint) {
        return get(shard).reach(checkpoint).isPresent();
    }

    public SimulatedDisk backUp() {
        var backup = new SimulatedDisk();
        backup.copies.putAll(copies);
        return backup;
    }

    public void restore(SimulatedDisk backup) {
        copies.clear();
        copies.putAll(backup.copies);
    }

    public void setFull(boolean full) {
        this.full = full;
    }

    long freeBytes() {
        return full ? 0 : Long.MAX_VALUE;
    }

    Copy get(ShardId shard) {
        return copies.containsKey(shard) ? copies.get(shard) : Copy.empty();
    }

    void put(ShardId shard, Copy copy) {
        copies.put(shard, copy);
    }

    void remove(ShardId shard) {
        copies.remove(shard);
    }
}
