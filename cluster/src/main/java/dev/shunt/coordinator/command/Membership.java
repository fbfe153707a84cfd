package dev.shunt.coordinator.command;

import dev.shunt.admin.MembershipApi;
import dev.shunt.admin.MembershipApi.AddReply;
import dev.shunt.admin.MembershipApi.DrainReply;
import dev.shunt.admin.Problem;
import dev.shunt.coordinator.epoch.Generations;
import dev.shunt.coordinator.placement.ReplicaKeeper;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.ledger.Placement;
import dev.shunt.ledger.Step;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds and drains nodes. It changes only their {@link MembershipState}: replicas, leaders and voters follow from that, and it
 * moves a node on when they have. So a new coordinator has nothing to resume.
 */
public final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

    private final LeaderTerm term;
    private final Roster roster;
    private final ReplicaKeeper replicas;
    private final Generations generations;
    private boolean reshaping;

    public Membership(LeaderTerm term, Roster roster, ReplicaKeeper replicas, Generations generations) {
        this.term = term;
        this.roster = roster;
        this.replicas = replicas;
        this.generations = generations;
    }

    /** Repeated, it finds the node that it added. */
    CompletableFuture<AddReply> add(MembershipApi.NewNode request) {
        ClusterShape shape = term.shape();
        Peer wanted;
        try {
            wanted = Peer.parse(shape.nextNumber(), request.endpoint(), request.host());
        } catch (IllegalArgumentException malformed) {
            return refuseToAdd(malformed.getMessage());
        }
        for (NodeId node : shape.nodes()) {
            Peer known = shape.places().get(node.number()).peer();
            if (term.transport().endpointOf(known).equals(wanted.endpoint())) {
                return shape.staying().contains(node) && known.host().equals(wanted.host())
                        ? CompletableFuture.completedFuture(invite(shape, node))
                        : refuseToAdd("%s is the address of %s, on host %s. It is free once that has been drained."
                                .formatted(wanted.endpoint(), node, known.host()));
            }
        }
        ClusterShape next = shape.withJoiner(wanted);
        return reshape(next, wanted.id()).thenApply(_ -> invite(next, wanted.id()));
    }

    CompletableFuture<DrainReply> drain(int number) {
        ClusterShape shape = term.shape();
        if (number < 0 || number >= shape.places().size()) {
            return refuseToDrain(Problem.Kind.BAD_INPUT, "There is no node " + number + "; see shunt status.");
        }
        if (!roster.isSettled()) {
            throw tryAgain("the coordinator has not yet heard from the nodes");
        }
        var node = new NodeId(number);
        return switch (shape.membershipStateOf(node)) {
            case JOINING, MEMBER ->
                obstacleToDraining(shape, node, roster.reports().keySet())
                        .map(obstacle -> refuseToDrain(Problem.Kind.REFUSED, obstacle))
                        .orElseGet(() -> reshape(shape.with(node, MembershipState.DRAINING), node)
                                .thenApply(_ -> waitingFor("its replicas to be placed elsewhere")));
            case DRAINING ->
                CompletableFuture.completedFuture(waitingFor(stillNeeded(node).orElse("the log to record it")));
            case REMOVED ->
                CompletableFuture.completedFuture(
                        roster.allKnowShape()
                                ? new DrainReply(Optional.empty(), Optional.empty())
                                : waitingFor("the other nodes to note that it has left"));
        };
    }

    public void review() {
        ClusterShape shape = term.shape();
        if (reshaping || shape.version() == 0 || !roster.isSettled()) {
            return;
        }
        // Long before a drain, as the node may be dead by then.
        ClusterShape certified = shape.withCertificates(term.transport()::certificateOf);
        if (!certified.places().equals(shape.places())) {
            reshaping = true;
            term.afterwards(record(term, certified), () -> reshaping = false);
            return;
        }
        shape.nodes(MembershipState.JOINING).stream()
                .filter(this::hasJoined)
                .findFirst()
                .ifPresentOrElse(
                        node -> moveOn(node, MembershipState.MEMBER),
                        () -> shape.nodes(MembershipState.DRAINING).stream()
                                .filter(node -> stillNeeded(node).isEmpty())
                                .findFirst()
                                .ifPresent(node -> moveOn(node, MembershipState.REMOVED)));
    }

    /** A drain must leave the cluster as able to lose a node or a host as it is, without counting on absent nodes. */
    static Optional<String> obstacleToDraining(ClusterShape shape, NodeId node, Set<NodeId> up) {
        if (shape.membershipStateOf(node) == MembershipState.JOINING) {
            return Optional.empty();
        }
        List<NodeId> members = shape.nodes(MembershipState.MEMBER);
        List<NodeId> rest = members.stream()
                .filter(other -> !other.equals(node) && up.contains(other))
                .toList();
        long hostsNeeded = Math.min(ClusterShape.REPLICAS, shape.hostCount(members));
        String refusal =
                "Cannot drain %s: the members that are up would then be %s, and %d are needed. Nothing was changed."
                        + " Start those that are down, or add a node and let it catch up.";
        if (rest.size() < ClusterShape.REPLICAS) {
            return Optional.of(refusal.formatted(node, "only " + rest.size(), ClusterShape.REPLICAS));
        }
        if (shape.hostCount(rest) < hostsNeeded) {
            return Optional.of(
                    refusal.formatted(node, "on only " + shape.hostCount(rest) + " of the hosts", hostsNeeded));
        }
        return Optional.empty();
    }

    /**
     * A member counts toward the copies that a checkpoint needs, so those must be there first. It may also become a voter,
     * so the others must be able to find it after a restart.
     */
    private boolean hasJoined(NodeId node) {
        if (!replicas.hasPlacedOver(node)
                || !roster.usable().contains(node)
                || !roster.allKnowShape()
                || !term.log().mayVote(node)) {
            return false;
        }
        ClusterShape next = term.shape().with(node, MembershipState.MEMBER);
        return term.ledger().loads().filesAreDurableIn(next)
                && next.shards().stream().allMatch(shard -> {
                    List<NodeId> placed = term.state().placement().of(shard);
                    return (!placed.contains(node) || roster.holds(node, shard))
                            && next.isDurable(roster.holders(shard, placed));
                });
    }

    /** What must still happen before the loss of this node would cost nothing. */
    private Optional<String> stillNeeded(NodeId node) {
        Placement placement = term.state().placement();
        if (placement.uses(node)) {
            return Optional.of("its replicas to be placed elsewhere");
        }
        int fewest = Math.min(
                ClusterShape.REPLICAS,
                term.shape().nodes(MembershipState.MEMBER).size());
        long behind = term.shape().shards().stream()
                .filter(shard -> roster.holders(shard, placement.of(shard)).size()
                        < Math.max(fewest, placement.of(shard).size()))
                .count();
        if (behind > 0) {
            return Optional.of("replicas of " + behind + " of the shards to catch up");
        }
        if (term.state().generation().leaders().contains(node) || !generations.isServing()) {
            return Optional.of("other nodes to lead its shards");
        }
        if (!term.ledger().loads().filesAreDurableIn(term.shape().with(node, MembershipState.REMOVED))) {
            return Optional.of("a checkpoint to take in the loads whose files it holds");
        }
        if (term.shape().staying().stream().anyMatch(roster::lacksFiles)) {
            return Optional.of("the files of loads to be copied");
        }
        SortedSet<NodeId> voters = term.log().voters();
        SortedSet<NodeId> caughtUp = term.log().votersCaughtUp();
        if (voters.contains(node)
                || voters.stream()
                        .anyMatch(voter -> roster.reports().containsKey(voter) && !caughtUp.contains(voter))) {
            return Optional.of("the log's voters to move");
        }
        return Optional.empty();
    }

    private void moveOn(NodeId node, MembershipState membershipState) {
        reshaping = true;
        term.afterwards(reshape(term.shape().with(node, membershipState), node), () -> reshaping = false);
    }

    private CompletableFuture<Void> reshape(ClusterShape next, NodeId changed) {
        return record(term, next).thenRun(() -> LOG.info("{} is now {}", changed, next.membershipStateOf(changed)));
    }

    /** Of two changes to one shape the second is void, and its gateway asks again. */
    static CompletableFuture<Void> record(LeaderTerm term, ClusterShape next) {
        return term.append(new Step.Reshape(next)).handle((verdict, failure) -> {
            if (failure != null || !verdict.applied()) {
                throw tryAgain("the nodes or the coordinator changed meanwhile");
            }
            return null;
        });
    }

    private AddReply invite(ClusterShape shape, NodeId node) {
        var invitation = new MembershipApi.Invitation(
                node.number(),
                shape.name(),
                shape.shardCount(),
                shape.founders(),
                shape.peers().stream().map(term.transport()::endpointOf).toList(),
                shape.peers().stream().map(Peer::host).toList(),
                !term.log().mayVote(node));
        return new AddReply(Optional.empty(), Optional.of(invitation));
    }

    private static DrainReply waitingFor(String what) {
        return new DrainReply(Optional.empty(), Optional.of(what));
    }

    private static CompletableFuture<AddReply> refuseToAdd(String reason) {
        return CompletableFuture.completedFuture(
                new AddReply(Optional.of(new Problem(Problem.Kind.BAD_INPUT, reason)), Optional.empty()));
    }

    private static CompletableFuture<DrainReply> refuseToDrain(Problem.Kind kind, String reason) {
        return CompletableFuture.completedFuture(
                new DrainReply(Optional.of(new Problem(kind, reason)), Optional.empty()));
    }

    private static SqlException tryAgain(String reason) {
        return new SqlException(SqlState.CLUSTER_UNAVAILABLE, reason);
    }
}
