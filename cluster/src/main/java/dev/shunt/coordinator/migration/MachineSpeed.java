package dev.shunt.coordinator.migration;

import dev.shunt.change.MigrationReport;
import dev.shunt.estimate.Speed;
import dev.shunt.health.Capacity;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/** How fast a cluster's machines migrate. */
final class MachineSpeed {
    private MachineSpeed() {}

    /**
     * Until nodes have measured their machines, each host is taken to be one like the coordinator's. But a host may be a whole rack or zone.
     *
     * @param ownCores the coordinator's
     */
    static Speed of(List<MigrationReport> history, ClusterShape shape, int ownCores, Map<NodeId, Capacity> measured) {
        var staying = new HashMap<>(measured);
        staying.keySet().retainAll(shape.staying());
        double cores = Math.max((double) ownCores * shape.hostCount(shape.staying()), Capacity.coresOf(staying));
        Speed learnt = Speed.learntFrom(history, Math.min(1, cores / shape.shardCount()));
        OptionalDouble usual = Capacity.usualCoresOfAShard(
                measured, (double) shape.shardCount() / shape.staying().size());
        return usual.isPresent() ? learnt.onCores(usual.getAsDouble()) : learnt;
    }
}
