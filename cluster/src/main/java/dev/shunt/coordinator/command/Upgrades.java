package dev.shunt.coordinator.command;

import dev.shunt.admin.MembershipApi.NodeLevel;
import dev.shunt.admin.MembershipApi.Upgrade;
import dev.shunt.admin.MembershipApi.UpgradeReply;
import dev.shunt.admin.Problem;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import dev.shunt.topology.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster's feature level to the highest that every node supports. That shuts older releases out, so it waits
 * for a person to ask, unless the cluster is new.
 */
public final class Upgrades {
    private static final Logger LOG = LoggerFactory.getLogger(Upgrades.class);

    private final LeaderTerm term;
    private boolean raising;

    public Upgrades(LeaderTerm term) {
        this.term = term;
    }

    public void review() {
        if (!raising
                && term.state().journal().lastMigration() == 0
                && term.shape().featureLevel() < Format.featureLevel()) {
            raising = true;
            var _ = run(new Upgrade(true))
                    .whenComplete((_, _) -> term.loop().schedule(LeaderTerm.TICK, () -> raising = false));
        }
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
