package dev.shunt.cli.show;

import dev.shunt.admin.StatusApi.NodeStatus;
import dev.shunt.topology.MembershipState;
import java.util.List;
import java.util.Optional;

/** Says when a cluster has outgrown its shards. */
final class IdleNodes {
    private IdleNodes() {}

    /** Empty if a node without a shard will get one, as it does when it is back or well again. */
    static Optional<String> describe(List<NodeStatus> nodes) {
        int shards = nodes.stream().mapToInt(NodeStatus::shardsLed).sum();
        List<NodeStatus> members = nodes.stream()
                .filter(node -> node.membershipState() == MembershipState.MEMBER)
                .toList();
        if (shards == 0 || members.size() <= shards) {
            return Optional.empty();
        }
        int idle = members.size() - shards;
        return Optional.of(
                "%d of the %d nodes %s nothing to lead, as there %s. More nodes compute no faster. To use them, restore a backup into a cluster with more shards."
                        .formatted(
                                idle,
                                members.size(),
                                idle == 1 ? "has" : "have",
                                shards == 1 ? "is one shard" : "are " + shards + " shards"));
    }
}
