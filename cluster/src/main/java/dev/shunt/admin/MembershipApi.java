package dev.shunt.admin;

import dev.shunt.security.Role;
import java.util.List;
import java.util.Optional;

/** Adds, removes and upgrades nodes. */
public interface MembershipApi {
    Procedure<NewNode, AddReply> ADD_NODE = new Procedure<>("add_node", Role.ADMIN, NewNode.class, AddReply.class);

    /** Starts the drain unless it has begun, and answers at once. */
    Procedure<Drain, DrainReply> DRAIN = new Procedure<>("drain", Role.ADMIN, Drain.class, DrainReply.class);

    Procedure<Upgrade, UpgradeReply> UPGRADE =
            new Procedure<>("upgrade", Role.ADMIN, Upgrade.class, UpgradeReply.class);

    /** With neither, it changes nothing. Finishing also ends a hold. */
    record Upgrade(boolean finish, boolean hold) {}

    record UpgradeReply(Optional<Problem> problem, int featureLevel, boolean held, List<NodeLevel> nodes) {}

    /** {@code supports} is the feature level of the node's release, and empty if it does not answer. */
    record NodeLevel(int node, Optional<Integer> supports) {}

    /** {@code endpoint} is the {@code ADDRESS:PORT} at which it will speak SQL. */
    record NewNode(String endpoint, Optional<String> host) {}

    /** Holds a problem, or what the node must be started with. */
    record AddReply(Optional<Problem> problem, Optional<Invitation> invitation) {}

    record Invitation(
            int node,
            String cluster,
            int shards,
            int founders,
            List<String> peers,
            List<String> hosts,
            boolean founderMustRestart) {}

    record Drain(int node) {}

    /** Holds a problem, or what the drain is waiting for, or neither if the node may be switched off. */
    record DrainReply(Optional<Problem> problem, Optional<String> waitingFor) {}
}
