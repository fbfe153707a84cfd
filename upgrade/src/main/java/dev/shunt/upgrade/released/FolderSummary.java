package dev.shunt.upgrade.released;

import java.util.Optional;
import java.util.Set;

/**
 * What nodes compare to show that their folders are of one cluster, and to choose a log.
 *
 * @param founding the random tokens that name the cluster. Two of its nodes have one in common. A cluster that 0.2
 *     founded has none, or ones that start with {@code late-}, which its nodes drew one at a time
 * @param graphId only for such a cluster: the id of the graph that the folder's log or replicas belong to, if anything says
 * @param log absent on a node that never voted
 */
public record FolderSummary(Owner owner, Set<String> founding, Optional<String> graphId, Optional<ReleasedLog> log) {
    /** The node and the cluster that the folder was made for. A cluster that is founded again has the same. */
    public record Owner(int node, String cluster, int shardCount, int founders) {}
}
