package dev.shunt.coordinator.placement;

import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;

/** What a node has of a shard, from the cheapest to the dearest to make a replica of. */
enum ShardFiles {
    /** They reach the recorded checkpoint. */
    CURRENT,
    /** They lack some checkpoints, which others may have kept for it. */
    BEHIND,
    /** Also for a node that does not answer. */
    NONE;

    interface Locator {
        ShardFiles on(NodeId node, ShardId shard);
    }
}
