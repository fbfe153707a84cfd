package dev.shunt.engine.build;

import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.NodeId;
import java.util.SortedSet;

/**
 * A led shard's last checkpoint. It has the snapshots of the backfills that ran when it was cut.
 *
 * @param afterEpoch of this generation
 * @param followers those that keep their replicas, and may scan
 * @param holders those of them that have this checkpoint
 */
public record SavedShard(
        long afterEpoch, CheckpointId checkpoint, SortedSet<NodeId> followers, SortedSet<NodeId> holders) {}
