package dev.shunt.simulation.disk;

import dev.shunt.protocol.LoadFile;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** All that a node has flushed. */
public final class SimulatedDisk {
    private final SortedMap<ShardId, Copy> copies = new TreeMap<>();
    private final SortedMap<LoadFile.Name, byte[]> loadFiles =
            new TreeMap<>(Comparator.comparingLong(LoadFile.Name::load).thenComparingInt(LoadFile.Name::number));
    private final SimulatedCache cache = new SimulatedCache();
    private Set<ShardId> refused = Set.of();
    private boolean full;
    private long backfillBytes;
    private long reportedFreeBytes = Long.MAX_VALUE;
    private boolean failsSaves;
    private Duration delay = Duration.ZERO;

    public SortedMap<ShardId, Copy> copies() {
        return Collections.unmodifiableSortedMap(copies);
    }

    public SimulatedCache cache() {
        return cache;
    }

    public boolean holds(ShardId shard, CheckpointId checkpoint) {
        return get(shard).reach(checkpoint).isPresent();
    }

    public SimulatedDisk backUp() {
        var backup = new SimulatedDisk();
        backup.copies.putAll(copies);
        backup.loadFiles.putAll(loadFiles);
        return backup;
    }

    public void restore(SimulatedDisk backup) {
        copies.clear();
        copies.putAll(backup.copies);
        loadFiles.clear();
        loadFiles.putAll(backup.loadFiles);
    }

    /** From now on each operation takes this much longer. */
    public void delayOperations(Duration next) {
        delay = next;
    }

    public Duration delay() {
        return delay;
    }

    public void setFull(boolean full) {
        this.full = full;
    }

    /** Writes to it still succeed. */
    public void reportFree(long bytes) {
        reportedFreeBytes = bytes;
    }

    public void reportBackfills(long bytes) {
        backfillBytes = bytes;
    }

    long backfillBytes() {
        return backfillBytes;
    }

    /** While it does, no checkpoint of a shard that its node leads can be written. */
    public void setFailsSaves(boolean fails) {
        failsSaves = fails;
    }

    /** While it does, it takes no checkpoint's files of these shards. */
    public void refuseFilesOf(Set<ShardId> shards) {
        refused = shards;
    }

    boolean refusesFilesOf(ShardId shard) {
        return refused.contains(shard);
    }

    boolean failsSaves() {
        return failsSaves;
    }

    public SortedMap<LoadFile.Name, byte[]> loadFiles() {
        return loadFiles;
    }

    /** Flips a bit in each, so that the last row would be another. */
    public void damageLoadFiles() {
        loadFiles.replaceAll((_, contents) -> {
            byte[] damaged = contents.clone();
            damaged[damaged.length - 1] ^= 2;
            return damaged;
        });
    }

    long freeBytes() {
        return full ? 0 : reportedFreeBytes;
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
