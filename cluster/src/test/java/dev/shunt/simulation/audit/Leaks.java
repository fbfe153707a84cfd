package dev.shunt.simulation.audit;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.ClusterState;
import dev.shunt.operator.Operators;
import dev.shunt.simulation.disk.SimulatedDisk;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** What a node that has been quiet since the last checkpoint should no longer have. */
public final class Leaks {
    private Leaks() {}

    public static List<String> on(NodeId node, SimulatedDisk disk, SimulatedReplicas replicas, ClusterState state) {
        var leaks = new ArrayList<String>();
        int led = Collections.frequency(state.generation().leaders(), node);
        if (replicas.openStates() != led || replicas.openSnapshots() != led) {
            leaks.add("%s leads %d shards with %d states and %d snapshots"
                    .formatted(node, led, replicas.openStates(), replicas.openSnapshots()));
        }
        disk.loadFiles().keySet().forEach(file -> leaks.add(node + " still has " + file));
        disk.copies().forEach((shard, copy) -> {
            if (!state.placement().of(shard).contains(node)) {
                leaks.add(node + " has a surplus copy of " + shard);
            } else if (!copy.installed().id().equals(state.checkpoint().id())) {
                leaks.add(node + " has not installed the checkpoint of " + shard);
            } else if (!isExactly(copy.installed().contents(), state.journal().dataflow())) {
                leaks.add(node + " has a migration's leavings in " + shard);
            }
        });
        return leaks;
    }

    private static boolean isExactly(MemoryState contents, Dataflow dataflow) {
        Map<StoreId, Store> stores = dataflow.storesById();
        return contents.heldSpaces().stream()
                .allMatch(space -> space.purpose().isEmpty()
                        && stores.containsKey(space.store())
                        && Operators.of(stores.get(space.store()))
                                .adopt(contents.traces(space))
                                .keySet()
                                .containsAll(contents.traces(space).keySet()));
    }
}
