package dev.shunt.coordinator.placement;

import dev.shunt.ledger.Placement;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.ToLongFunction;

/**
 * Gives a further replica to each shard that has too few usable ones for a durable checkpoint, and to no other. It comes after
 * the shard's home replicas, which stay where they are, and goes when those have caught up.
 */
final class StandIns {
    private final ClusterShape shape;
    private final SortedSet<NodeId> usable;
    private final ShardFiles.Locator files;
    private final ToLongFunction<NodeId> freeDiskBytes;
    private final Map<NodeId, Integer> copiesAdded = new HashMap<>();

    StandIns(
            ClusterShape shape,
            SortedSet<NodeId> usable,
            ShardFiles.Locator files,
            ToLongFunction<NodeId> freeDiskBytes) {
        this.shape = shape;
        this.usable = usable;
        this.files = files;
        this.freeDiskBytes = freeDiskBytes;
    }

    /** {@code homes} with those of the {@code current} stand-ins that are still of use, and new ones from among {@code candidates}. */
    Placement addTo(Placement homes, Placement current, Collection<NodeId> candidates) {
        return new Placement(shape.shards().stream()
                .map(shard -> replicasOf(shard, homes.of(shard), current.standInsOf(shard), candidates))
                .toList());
    }

    private List<NodeId> replicasOf(
            ShardId shard, List<NodeId> home, List<NodeId> standIns, Collection<NodeId> candidates) {
        if (home.size() < ClusterShape.REPLICAS || home.stream().allMatch(node -> isReady(node, shard))) {
            return home;
        }
        var replicas = new ArrayList<>(home);
        for (NodeId node : standIns) {
            // One that is made already costs little to keep, and is there if a home replica goes again.
            if (usable.contains(node)
                    && shape.staying().contains(node)
                    && !replicas.contains(node)
                    && (isReady(node, shard) || !canBeDurable(replicas))) {
                replicas.add(node);
            }
        }
        boolean hasSource = usable.stream().anyMatch(node -> isReady(node, shard));
        return hasSource ? madeDurable(shard, replicas, candidates) : replicas;
    }

    /** Unchanged if the candidates are not enough. */
    private List<NodeId> madeDurable(ShardId shard, List<NodeId> replicas, Collection<NodeId> candidates) {
        var more = new ArrayList<>(replicas);
        while (!canBeDurable(more)) {
            Optional<NodeId> best = bestFor(shard, more, candidates);
            if (best.isEmpty()) {
                return replicas;
            }
            more.add(best.get());
            copiesAdded.merge(best.get(), 1, Integer::sum);
        }
        return more;
    }

    private Optional<NodeId> bestFor(ShardId shard, List<NodeId> replicas, Collection<NodeId> candidates) {
        List<NodeId> others = usableOf(replicas);
        return candidates.stream()
                .filter(node -> !replicas.contains(node))
                .min(Comparator.<NodeId>comparingLong(node -> shape.neighbours(node, others))
                        .thenComparing(node -> files.on(node, shard))
                        .thenComparingDouble(
                                node -> (1.0 + copiesAdded.getOrDefault(node, 0)) / freeDiskBytes.applyAsLong(node)));
    }

    private boolean isReady(NodeId node, ShardId shard) {
        return usable.contains(node) && files.on(node, shard) == ShardFiles.CURRENT;
    }

    private boolean canBeDurable(List<NodeId> replicas) {
        return shape.isDurable(usableOf(replicas));
    }

    private List<NodeId> usableOf(List<NodeId> nodes) {
        return nodes.stream().filter(usable::contains).toList();
    }
}
