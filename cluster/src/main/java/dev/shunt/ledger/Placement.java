package dev.shunt.ledger;

import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.List;

/**
 * The nodes that should hold each shard, by shard number. The first is the one that should lead it. The first three are its
 * home, and any others stand in for those while they are absent.
 */
public record Placement(List<List<NodeId>> replicas) {
    public static final Placement NONE = new Placement(List.of());

    public boolean uses(NodeId node) {
        return replicas.stream().anyMatch(nodes -> nodes.contains(node));
    }

    public List<NodeId> of(ShardId shard) {
        return replicas.isEmpty() ? List.of() : replicas.get(shard.number());
    }

    public Placement homes() {
        return new Placement(replicas.stream()
                .map(nodes -> nodes.stream().limit(ClusterShape.REPLICAS).toList())
                .toList());
    }

    public int standInCount() {
        return replicas.stream()
                .mapToInt(nodes -> Math.max(0, nodes.size() - ClusterShape.REPLICAS))
                .sum();
    }

    public List<NodeId> homeOf(ShardId shard) {
        return of(shard).stream().limit(ClusterShape.REPLICAS).toList();
    }

    public List<NodeId> standInsOf(ShardId shard) {
        return of(shard).stream().skip(ClusterShape.REPLICAS).toList();
    }
}
