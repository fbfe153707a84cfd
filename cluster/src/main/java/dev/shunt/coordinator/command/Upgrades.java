package dev.shunt.coordinator.command;

import dev.shunt.admin.MembershipApi.NodeLevel;
import dev.shunt.admin.MembershipApi.Upgrade;
import dev.shunt.admin.MembershipApi.UpgradeReply;
import dev.shunt.admin.Problem;
import dev.shunt.coordinator.epoch.SemanticsKeeper;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.ledger.Step;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToWorker;
import dev.shunt.security.Users;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster's feature level to the highest that every node supports, which shuts older releases out. It does so by
 * itself, unless an operator holds it back so that nodes can still return to the last release.
 */
public final class Upgrades {
    private static final Logger LOG = LoggerFactory.getLogger(Upgrades.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final LeaderTerm term;
    private final Roster roster;
    private final SemanticsKeeper semantics;
    private boolean trying;
    private boolean hasTried;

    public Upgrades(LeaderTerm term, Roster roster, SemanticsKeeper semantics) {
        this.term = term;
        this.roster = roster;
        this.semantics = semantics;
    }

    public void review() {
        if (!trying && isDue() && roster.isSettled()) {
            trying = true;
            ClusterShape shape = term.shape();
            term.afterwards(
                    askAll(shape)
                            .thenComposeAsync(
                                    nodes -> isDue() ? raise(shape, nodes) : reply(nodes, Optional.empty()),
                                    term.loop()),
                    () -> {
                        hasTried = true;
                        term.loop().schedule(INTERVAL, () -> trying = false);
                    });
        }
    }

    private boolean isDue() {
        return term.shape().featureLevel() < Format.featureLevel()
                && !term.ledger().holdsUpgrades();
    }

    /** Completes once a migration may begin. It must not be refused for a level that is about to be raised. */
    CompletableFuture<Void> settled() {
        if (term.hasEnded()) {
            return CompletableFuture.failedFuture(LeaderTerm.notCoordinator());
        }
        if ((hasTried || !isDue()) && semantics.isAdopted()) {
            return CompletableFuture.completedFuture(null);
        }
        var later = new CompletableFuture<Void>();
        term.loop().schedule(LeaderTerm.TICK, () -> Futures.forward(settled(), later));
        return later;
    }

    CompletableFuture<UpgradeReply> run(Upgrade request) {
        ClusterShape shape = term.shape();
        return askAll(shape)
                .thenComposeAsync(
                        nodes -> {
                            if (request.hold()) {
                                return hold(true, nodes);
                            }
                            return request.finish() ? finish(shape, nodes) : reply(nodes, Optional.empty());
                        },
                        term.loop());
    }

    private CompletableFuture<UpgradeReply> finish(ClusterShape shape, List<NodeLevel> nodes) {
        return raise(shape, nodes)
                .thenCompose(raised ->
                        raised.problem().isPresent() ? CompletableFuture.completedFuture(raised) : hold(false, nodes));
    }

    private CompletableFuture<UpgradeReply> hold(boolean held, List<NodeLevel> nodes) {
        return term.append(new Step.HoldUpgrades(held))
                .thenCompose(verdict -> verdict.applied()
                        ? reply(nodes, Optional.empty())
                        : CompletableFuture.failedFuture(LeaderTerm.notCoordinator()));
    }

    private CompletableFuture<List<NodeLevel>> askAll(ClusterShape shape) {
        return Futures.all(shape.nodes().stream()
                .map(node -> term.transport()
                        .call(node, ToWorker.FEATURE_LEVEL, null)
                        .handle((level, _) -> new NodeLevel(node.number(), Optional.ofNullable(level))))
                .toList());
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
            return reply(nodes, Optional.of(new Problem(Problem.Kind.REFUSED, why.formatted(behind))));
        }
        if (newest == shape.featureLevel()) {
            return reply(nodes, Optional.empty());
        }
        Optional<Step> first = shape.featureLevel() < Users.ALL_DROPPED_NAMES_LEVEL
                ? Grantees.countUnknownAsDropped(term.state())
                : Optional.empty();
        if (first.isPresent()) {
            return term.append(first.get())
                    .thenCompose(verdict -> verdict.applied()
                            ? raise(shape, nodes)
                            : reply(
                                    nodes,
                                    Optional.of(new Problem(
                                            Problem.Kind.REFUSED, "The users were changed meanwhile. Try again."))));
        }
        return Membership.record(term, shape.atFeatureLevel(newest)).thenCompose(_ -> {
            LOG.info("the cluster's feature level is now {}", newest);
            return reply(nodes, Optional.empty());
        });
    }

    private CompletableFuture<UpgradeReply> reply(List<NodeLevel> nodes, Optional<Problem> problem) {
        return CompletableFuture.completedFuture(new UpgradeReply(
                problem, term.shape().featureLevel(), term.ledger().holdsUpgrades(), nodes));
    }
}
