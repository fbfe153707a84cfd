package dev.shunt.node;

import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;

/**
 * How to run one node.
 *
 * @param clusterName keeps this cluster's nodes and disks apart from any other's
 * @param firstStart whether the cluster is new; at any other time an empty disk is one that has lost its data
 */
public record NodeSettings(
        Path folder,
        NodeId self,
        ClusterShape shape,
        String clusterName,
        String listenAddress,
        Optional<String> password,
        boolean firstStart) {
    /** Nodes that disagree on the number of shards would route keys differently, so they must not connect. */
    UUID clusterId() {
        return UUID.nameUUIDFromBytes((clusterName + "/" + shape.shardCount()).getBytes(StandardCharsets.UTF_8));
    }

    Peer peer() {
        return shape.peers().get(self.number());
    }
}
