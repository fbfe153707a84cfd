package dev.shunt.node;

import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * How to run one node.
 *
 * @param founding the cluster as it was first started
 * @param peers the founders and any nodes added since, by number, at least up to this one
 * @param firstStart whether the cluster is new; at any other time an empty disk is one that has lost its data
 */
public record NodeSettings(
        Path folder,
        NodeId self,
        ClusterShape founding,
        List<Peer> peers,
        String listenAddress,
        Optional<String> password,
        boolean firstStart) {

    /** Nodes that disagree on the shards would route keys differently, and on the founders, begin different logs. */
    String clusterIdentity() {
        return "cluster %s with %d shards and %d founders"
                .formatted(founding.name(), founding.shardCount(), founding.founders());
    }

    UUID clusterId() {
        return UUID.nameUUIDFromBytes(clusterIdentity().getBytes(StandardCharsets.UTF_8));
    }

    Peer peer() {
        return peers.get(self.number());
    }
}
