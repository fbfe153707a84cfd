package dev.shunt.coordinator.command;

import dev.shunt.admin.SinkStatus;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.StatusApi;
import dev.shunt.admin.StatusApi.CatchingUp;
import dev.shunt.admin.StatusApi.NodeStatus;
import dev.shunt.admin.StatusApi.Status;
import dev.shunt.coordinator.epoch.Generations;
import dev.shunt.coordinator.term.LagMeter;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Catalog;
import dev.shunt.health.Resource;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.LoadRound;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.GraphVersion;
import dev.shunt.protocol.Interim;
import dev.shunt.protocol.Publication;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Describes the cluster for {@code shunt status}. */
final class StatusReporter {
    private static final Duration STUCK = Duration.ofSeconds(30);

    private final LeaderTerm term;
    private final Roster roster;
    private final Generations generations;
    private final LagMeter lag;
    private final LagMeter loadLag;
    private final Supplier<StatusApi.Writes> writes;
    private final WrongTime wrongTime;
    private final Supplier<Set<String>> outdatedViews;

    StatusReporter(
            LeaderTerm term,
            Roster roster,
            Generations generations,
            LagMeter lag,
            LagMeter loadLag,
            Supplier<StatusApi.Writes> writes,
            Supplier<Set<String>> outdatedViews) {
        this.outdatedViews = outdatedViews;
        this.loadLag = loadLag;
        this.lag = lag;
        this.writes = writes;
        this.term = term;
        this.roster = roster;
        this.generations = generations;
        wrongTime = new WrongTime(term);
    }

    /** The slices of a large load are published as they go, though its lag grows. */
    private boolean isStuck(double lagSeconds) {
        return lagSeconds > STUCK.toSeconds()
                && term.loop().wallMillis() - term.ledger().publishedAtMillis() > STUCK.toMillis();
    }

    Status report() {
        ClusterState state = term.state();
        Catalog catalog = state.journal().live().catalog();
        List<NodeStatus> nodes =
                term.shape().peers().stream().map(peer -> describe(peer, state)).toList();
        double lagSeconds = lag.seconds();
        List<SourceStatus> sources = term.sources()
                .status(catalog, state.journal().live().dataflow(), Duration.ofMillis(Math.round(lagSeconds * 1000)));
        List<SinkStatus> sinks = term.sinks().status();
        boolean healthy = sinks.stream().noneMatch(SinkStatus::hasFailed)
                && sources.stream().noneMatch(SourceStatus::hasFailed)
                && roster.usable().containsAll(term.shape().nodes())
                && term.shape().nodes().equals(term.shape().nodes(MembershipState.MEMBER))
                && nodes.stream().allMatch(node -> node.replicasBehind() == 0)
                && term.shape().nodes().stream().noneMatch(roster::isSlow)
                && term.log().votersCaughtUp().size() == term.shape().voterCount()
                && state.placement().replicas().stream()
                        .allMatch(placed -> placed.size() == term.shape().replicaCount())
                && !isStuck(lagSeconds)
                && generations.isServing()
                && term.ledger().latest().point().covers(generations.servesFrom())
                && generations.hasSettled();
        Publication readable = term.ledger().readable();
        return new Status(
                term.transport().self().number(),
                term.number(),
                healthy,
                state.journal().live().number(),
                catalog.tables().size(),
                (int) catalog.relations().keySet().stream()
                                .filter(name -> !catalog.isIndex(name))
                                .count()
                        - catalog.tables().size(),
                term.ledger().committed().position(),
                term.ledger().latest().point().position(),
                lagSeconds,
                state.generation().number(),
                state.checkpoint().id().number(),
                nodes,
                generations.migrations(state),
                readable.freeze()
                        .or(() -> readable.setAside().stream()
                                .flatMap(group -> group.freeze().stream())
                                .findFirst())
                        .map(freeze -> new CatchingUp(
                                freeze.views(),
                                freeze.point().position(),
                                freeze.secondsLeft(term.loop().wallMillis()))),
                sources,
                sinks,
                Stream.of(
                                setAside(state),
                                outdated(catalog),
                                term.ledger().interim().stream()
                                        .map(interim -> describe(interim, catalog))
                                        .filter(stale -> !stale.views().isEmpty()),
                                wrongTime.in(state.journal().live(), lagSeconds).stream())
                        .flatMap(groups -> groups)
                        .toList(),
                awaiting(),
                term.ledger().interim().map(_ -> describeLoad()),
                Stream.concat(
                                FailingRows.in(term.ledger().latest(), catalog).stream(),
                                term.sources().failingByTime(catalog).stream())
                        .toList(),
                Optional.of(writes.get()).filter(_ -> term.shape().featureLevel() >= 6),
                term.sources().expiry());
    }

    private Stream<StatusApi.StaleViews> outdated(Catalog catalog) {
        List<String> views = outdatedViews.get().stream()
                .filter(catalog.relations()::containsKey)
                .sorted()
                .toList();
        return views.isEmpty()
                ? Stream.empty()
                : Stream.of(new StatusApi.StaleViews(views, false, SetAside.OUTDATED.reason(), Optional.empty(), 0));
    }

    private Stream<StatusApi.StaleViews> setAside(ClusterState state) {
        GraphVersion live = state.journal().live();
        return term.ledger().setAside().withViewsIn(live).stream()
                .map(group -> describe(
                        group, Downstream.viewsAndChangelogs(group.stores(), live.catalog(), live.dataflow())));
    }

    private StatusApi.StaleViews describe(Interim interim, Catalog catalog) {
        return new StatusApi.StaleViews(
                interim.unreadableIn(catalog),
                false,
                describeLoad(),
                Optional.of(interim.from().position()),
                loadLag.seconds());
    }

    private String describeLoad() {
        if (term.ledger().loadRound().flatMap(LoadRound::startsAt).isPresent()) {
            return "a large transaction is being applied, and its views are being computed";
        }
        return term.ledger().loads().reservingLoad().isPresent()
                ? "a large transaction is reading its rows"
                : String.format(
                        Locale.ROOT,
                        "a large transaction is being applied, with %,d rows to go",
                        term.ledger().loads().queuedRows());
    }

    private StatusApi.StaleViews describe(SetAside group, List<String> views) {
        return new StatusApi.StaleViews(
                views,
                !group.isCatchingUp(),
                group.reason(),
                group.freeze().map(freeze -> freeze.point().position()),
                Math.max(0, term.loop().wallMillis() - group.sinceMillis()) / 1000.0,
                group.round().map(_ -> true));
    }

    private Optional<String> awaiting() {
        List<ShardId> lacking = term.shape().shards().stream()
                .filter(shard ->
                        roster.holders(shard, roster.reports().keySet()).isEmpty())
                .toList();
        if (lacking.isEmpty() || generations.isServing() || !roster.isSettled() || !roster.isCurrent()) {
            return Optional.of(
                            "Checkpoints wait for a third node to keep their copies. Writers wait too, once the log is full.")
                    .filter(_ -> roster.isSettled() && roster.lacksNodesForThirdCopies());
        }
        List<Integer> absent = term.shape().nodes().stream()
                .filter(node -> !roster.reports().containsKey(node))
                .map(NodeId::number)
                .toList();
        return Optional.of("No node that is up has a current copy of %d of the shards. %s"
                .formatted(
                        lacking.size(),
                        absent.isEmpty()
                                ? "If a node's disk is full, make room, and its copies count again. If none is, and this lasts, restore from a backup."
                                : "Waiting for one of the nodes " + absent + "."));
    }

    private NodeStatus describe(Peer peer, ClusterState state) {
        NodeId node = peer.id();
        List<ShardId> assigned = term.shape().shards().stream()
                .filter(shard -> state.placement().of(shard).contains(node))
                .toList();
        int behind = (int)
                assigned.stream().filter(shard -> !roster.holds(node, shard)).count();
        return new NodeStatus(
                node.number(),
                peer.host(),
                term.transport().endpointOf(peer),
                term.shape().membershipStateOf(node),
                roster.reports().containsKey(node),
                term.log().voters().contains(node),
                Collections.frequency(state.generation().leaders(), node),
                assigned.size(),
                Math.max(behind, roster.lacksFiles(node) ? 1 : 0),
                roster.slowIn(node)
                        .or(() -> Optional.of(Resource.DISK)
                                .filter(_ -> generations.avoidsDiskOf(node) || roster.isSlowOnlyAtWork(node)))
                        .filter(_ -> roster.reports().containsKey(node))
                        .map(Resource::toString),
                Optional.ofNullable(roster.reports().get(node))
                        .map(report ->
                                StatusApi.NodeProcess.of(report.incarnation()).id()));
    }
}
