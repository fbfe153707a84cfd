package dev.shunt.coordinator.command;

import static dev.shunt.log.ReplicatedLog.LEVEL_THAT_SKIPS_GENERATIONS;

import dev.shunt.admin.MembershipApi.NodeLevel;
import dev.shunt.admin.MembershipApi.Upgrade;
import dev.shunt.admin.MembershipApi.UpgradeReply;
import dev.shunt.admin.Problem;
import dev.shunt.coordinator.epoch.SemanticsKeeper;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster's feature level to the highest that every node supports. That shuts older releases out, so it waits
 * for a person to ask, unless the cluster is new, or has been vouched for.
 */
public final class Upgrades {
    private static final Logger LOG = LoggerFactory.getLogger(Upgrades.class);

    private final LeaderTerm term;
    private final Roster roster;
    private final SemanticsKeeper semantics;
    private boolean raising;
    private boolean heldBack;

    public Upgrades(LeaderTerm term, Roster roster, SemanticsKeeper semantics) {
        this.term = term;
        this.roster = roster;
        this.semantics = semantics;
    }

    public void review() {
        if (!raising && (isNewAndBehind() || holdsGenerationsBack()) && roster.isSettled()) {
            raising = true;
            ClusterShape shape = term.shape();
            var _ = Futures.all(
                            roster.reports().keySet().stream().map(this::ask).toList())
                    .thenComposeAsync(
                            nodes ->
                                    holdsGenerationsBack() ? raiseAfterVouch(shape, nodes) : raiseUnasked(shape, nodes),
                            term.loop())
                    .whenComplete((_, _) -> term.loop().schedule(LeaderTerm.TICK, () -> raising = false));
        }
    }

    /** After a vouch, a generation at the first level may have the number of one in a history that was given up. */
    public boolean holdsGenerationsBack() {
        return term.number() >= ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH
                && term.shape().featureLevel() < LEVEL_THAT_SKIPS_GENERATIONS;
    }

    /** Completes once a migration may begin. A new cluster's first would leave it at the level that it then has. */
    CompletableFuture<Void> settled() {
        if (term.hasEnded()) {
            return CompletableFuture.failedFuture(LeaderTerm.notCoordinator());
        }
        if ((heldBack || !isNewAndBehind()) && semantics.isAdopted()) {
            return CompletableFuture.completedFuture(null);
        }
        var later = new CompletableFuture<Void>();
        term.loop().schedule(LeaderTerm.TICK, () -> Futures.forward(settled(), later));
        return later;
    }

    private boolean isNewAndBehind() {
        return term.state().journal().lastMigration() == 0 && term.shape().featureLevel() < Format.featureLevel();
    }

    /** A founder that is down is not waited for. Should it come with an older release, it stops, and says why. */
    private CompletableFuture<Void> raiseUnasked(ClusterShape shape, List<NodeLevel> nodes) {
        List<Integer> levels =
                nodes.stream().flatMap(node -> node.supports().stream()).toList();
        heldBack = (levels.isEmpty() && !nodes.isEmpty())
                || levels.stream().anyMatch(level -> level < Format.featureLevel());
        return heldBack
                        || !isNewAndBehind()
                        || 2 * levels.size()
                                < shape.nodes(MembershipState.MEMBER).size()
                ? CompletableFuture.completedFuture(null)
                : Membership.record(term, shape.atFeatureLevel(Format.featureLevel()));
    }

    /**
     * Nor are the nodes that a vouch found missing, and one that returns with the earlier release stops. The level must not
     * stop so many voters that the log does, so until enough are upgraded no generation starts.
     */
    private CompletableFuture<Void> raiseAfterVouch(ClusterShape shape, List<NodeLevel> nodes) {
        Set<NodeId> voters = term.log().voters();
        long upgraded = nodes.stream()
                .filter(node -> voters.contains(new NodeId(node.node())))
                .filter(node -> node.supports().orElse(0) >= LEVEL_THAT_SKIPS_GENERATIONS)
                .count();
        if (2 * upgraded <= voters.size()) {
            return CompletableFuture.completedFuture(null);
        }
        LOG.warn("finishing the upgrade to feature level {}, which a vouch needs", LEVEL_THAT_SKIPS_GENERATIONS);
        return Membership.record(term, shape.atFeatureLevel(LEVEL_THAT_SKIPS_GENERATIONS));
    }

    CompletableFuture<UpgradeReply> run(Upgrade request) {
        ClusterShape shape = term.shape();
        List<CompletableFuture<NodeLevel>> answers =
                shape.nodes().stream().map(this::ask).toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList())
                .thenComposeAsync(
                        nodes -> request.finish() ? raise(shape, nodes) : reply(shape, nodes, Optional.empty()),
                        term.loop());
    }

    private CompletableFuture<NodeLevel> ask(NodeId node) {
        return term.transport()
                .call(node, ToWorker.FEATURE_LEVEL, null)
                .handle((level, _) -> new NodeLevel(node.number(), Optional.ofNullable(level)));
    }

    /** The step is void if a node was added since these were asked. One that goes back to an older release stops. */
    private CompletableFuture<UpgradeReply> raise(ClusterShape shape, List<NodeLevel> nodes) {
        int newest = nodes.stream().flatMap(node -> node.supports().stream()).reduce(shape.featureLevel(), Math::max);
        List<Integer> behind = nodes.stream()
                .filter(node -> !node.supports().equals(Optional.of(newest)))
                .map(NodeLevel::node)
                .toList();
        if (!behind.isEmpty()) {
            String why =
                    "Cannot finish the upgrade: the nodes %s are down or run an older release. Nothing was changed."
                            + " Start them with the new release, or drain them.";
            return reply(shape, nodes, Optional.of(new Problem(Problem.Kind.REFUSED, why.formatted(behind))));
        }
        if (newest == shape.featureLevel()) {
            return reply(shape, nodes, Optional.empty());
        }
        ClusterShape next = shape.atFeatureLevel(newest);
        return Membership.record(term, next).thenCompose(_ -> {
            LOG.info("the cluster's feature level is now {}", newest);
            return reply(next, nodes, Optional.empty());
        });
    }

    private static CompletableFuture<UpgradeReply> reply(
            ClusterShape shape, List<NodeLevel> nodes, Optional<Problem> problem) {
        return CompletableFuture.completedFuture(new UpgradeReply(problem, shape.featureLevel(), nodes));
    }
}
