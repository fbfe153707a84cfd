package dev.shunt.ledger;

import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.List;

/** The nodes that should hold each shard, by shard number. The first is the one that should lead it. */
public record Placement(List<List<NodeId>> replicas) {
    public static final Placement NONE = new Placement(List.of());

    public boolean uses(NodeId node) {
        return replicas.stream().anyMatch(nodes -> nodes.contains(node));
    }

    public List<NodeId> of(ShardId shard) {
        return replicas.isEmpty() ? List.of() : replicas.get(shard.number());
    }
}
