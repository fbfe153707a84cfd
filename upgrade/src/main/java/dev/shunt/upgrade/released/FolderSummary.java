package dev.shunt.upgrade.released;

import java.util.Collections;
import java.util.Optional;
import java.util.Set;

/**
 * What nodes compare to show that their folders are of one cluster, and to choose a log.
 *
 * @param founding the random tokens that name the cluster. One that {@code 40f579d} founded has none, unless it was named later
 * @param graphId only while the cluster may be unnamed: the id of the graph that the folder's log or replicas belong to
 * @param members the nodes that could be voters, as far as this one was told
 * @param log absent on a node that never voted
 */
public record FolderSummary(
        Owner owner, Set<String> founding, Optional<String> graphId, Set<Integer> members, Optional<ReleasedLog> log) {

    /** The node and the cluster that the folder was made for. A cluster that is founded again has the same. */
    public record Owner(int node, String cluster, int shardCount, int founders) {}

    public enum Kinship {
        SAME_CLUSTER,
        OTHER_CLUSTER,
        /**
         * Nothing shows either. Under {@code 40f579d} that is so for each node that has no log, or none with a version of the graph.
         * Its replicas count only if their {@linkplain ReleasedReplica#digest digests} agree with another node's.
         */
        UNKNOWN
    }

    public Kinship kinshipWith(FolderSummary other) {
        if (!owner.cluster.equals(other.owner.cluster)
                || owner.shardCount != other.owner.shardCount
                || owner.founders != other.owner.founders) {
            return Kinship.OTHER_CLUSTER;
        } else if (!Collections.disjoint(founding, other.founding)) {
            return Kinship.SAME_CLUSTER;
        } else if (wasNamedAtBirth() || other.wasNamedAtBirth()) {
            return Kinship.OTHER_CLUSTER;
        } else if (graphId.isPresent() && other.graphId.isPresent()) {
            return graphId.equals(other.graphId) ? Kinship.SAME_CLUSTER : Kinship.OTHER_CLUSTER;
        }
        return Kinship.UNKNOWN;
    }

    /** A later name is drawn a node at a time, so two folders of that cluster may have no token in common yet. */
    boolean wasNamedAtBirth() {
        return founding.stream().anyMatch(token -> !token.startsWith("late-"));
    }
}
