package dev.shunt.coordinator.command;

import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells an operator what to do about shards that no node can lead. */
final class MissingShards {
    private MissingShards() {}

    static String explain(List<ShardId> lacking, Map<NodeId, Set<ShardId>> unverified, List<Integer> absent) {
        var sentences = new ArrayList<String>();
        var uncopied = new HashSet<>(lacking);
        unverified.forEach((node, shards) -> {
            List<ShardId> needed = lacking.stream().filter(shards::contains).toList();
            needed.forEach(uncopied::remove);
            if (!needed.isEmpty()) {
                sentences.add("Node %d has an unverified copy of %s.".formatted(node.number(), needed));
            }
        });
        if (!sentences.isEmpty()) {
            sentences.add(
                    "If this lasts, that node's log says why. Start all nodes with this release"
                            + (absent.isEmpty() ? "" : ", also " + absent)
                            + ". Or, if the folder is surely this cluster's, stop the node and move shards/unverified/shard-N to shards/shard-N.");
        }
        if (!uncopied.isEmpty()) {
            sentences.add("No node that is up has a current copy of %d of the shards.".formatted(uncopied.size()));
            sentences.add(
                    absent.isEmpty()
                            ? "If a node's disk is full, make room, and its copies count again. If none is, and this lasts, restore from a backup."
                            : "Waiting for one of the nodes " + absent + ".");
        }
        return String.join(" ", sentences);
    }
}
