package dev.shunt.console.monitoring;

import dev.shunt.admin.ExpiryApi;
import dev.shunt.admin.SinkStatus;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.StatusApi;
import dev.shunt.admin.StatusApi.NodeStatus;
import dev.shunt.admin.Vitals;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.console.http.Response;
import dev.shunt.console.http.Status;
import dev.shunt.dataflow.Catalog;
import dev.shunt.security.Role;
import dev.shunt.session.GuardedDatabase;
import dev.shunt.topology.MembershipState;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import io.prometheus.metrics.model.snapshots.Labels;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every node gives the whole cluster's figures, and its own process's. docs/operations.md lists them. */
public final class Metrics {
    private static final Duration LOGIN_PATIENCE = Duration.ofSeconds(1);

    private final Sheet sheet = new Sheet();

    private Metrics() {}

    public static Response scrape(GuardedDatabase cluster) {
        return Response.of(Status.OK, "text/plain; version=0.0.4", textFor(cluster));
    }

    /** A user whom no coordinator confirms may have been dropped, and so learns only what /ready tells anyone. */
    private static String textFor(GuardedDatabase cluster) {
        try {
            cluster.login().requireConfirmed(Role.READ, "reading the metrics", LOGIN_PATIENCE);
        } catch (SqlException e) {
            if (e.state() != SqlState.CLUSTER_UNAVAILABLE) {
                throw e;
            }
            var metrics = new Metrics();
            metrics.reachability(false);
            return metrics.sheet.text();
        }
        return of(Reading.of(cluster), cluster.recentCatalog());
    }

    static String of(Optional<Vitals> reading, Catalog catalog) {
        var metrics = new Metrics();
        metrics.reachability(reading.isPresent());
        metrics.process();
        reading.ifPresent(vitals -> {
            metrics.cluster(vitals);
            metrics.flow(vitals);
            metrics.views(vitals.status(), catalog);
            metrics.nodes(vitals);
            metrics.migration(vitals);
            metrics.sources(vitals.status().sources());
            metrics.sinks(vitals.status().sinks());
            vitals.status().expiry().ifPresent(metrics::expiry);
        });
        return metrics.sheet.text();
    }

    private void reachability(boolean inTouch) {
        sheet.gauge("coordinator_reachable", "Whether this node has a coordinator.", one(inTouch));
    }

    private void process() {
        Runtime runtime = Runtime.getRuntime();
        sheet.gauge(
                "process_start_time_seconds",
                "When this node started.",
                ManagementFactory.getRuntimeMXBean().getStartTime() / 1000.0);
        sheet.gauge(
                "process_heap_used_bytes", "This node's heap in use.", runtime.totalMemory() - runtime.freeMemory());
        sheet.gauge("process_heap_limit_bytes", "The most that it may be.", runtime.maxMemory());
        long collecting = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
        sheet.counter("process_gc_seconds", "This node's time spent collecting garbage.", collecting / 1000.0);
    }

    private void cluster(Vitals vitals) {
        StatusApi.Status status = vitals.status();
        sheet.gauge(
                "healthy",
                "Whether every node is up, every replica has caught up and no source or sink has failed.",
                one(status.healthy()));
        sheet.gauge("serving", "Whether reads can be answered.", one(vitals.serving()));
        sheet.gauge("coordinator", "The coordinator's node number.", status.coordinator());
        sheet.gauge("term", "The coordinator's term.", status.term());
        sheet.gauge("generation", "Rises whenever the shards go back to a checkpoint.", status.generation());
        sheet.gauge("graph_version", "The live version of the graph.", status.liveVersion());
        sheet.gauge("failing_checks", "Checks that hold a row on which a view fails.", vitals.failingChecks());
        sheet.counter("fenced_steps", "Steps of deposed coordinators that were refused.", vitals.fencedSteps());
    }

    private void flow(Vitals vitals) {
        Vitals.Flow flow = vitals.flow();
        sheet.gauge(
                "lag_seconds",
                "How long the oldest unreadable write has waited.",
                vitals.status().lagSeconds());
        sheet.counter("ingested_rows", "Rows written or deleted by committed transactions.", flow.committedRows());
        sheet.gauge("unpublished_rows", "Those of them that cannot be read yet.", flow.unpublishedRows());
        sheet.gauge("backlog_bytes", "Writes that no checkpoint holds yet.", flow.backlogBytes());
        sheet.counter("epochs", "Epochs computed in this generation.", flow.epoch());
        sheet.gauge("epoch_duration_seconds", "What the last few epochs of writes took.", flow.epochSeconds());
        sheet.counter("checkpoints", "Checkpoints recorded.", vitals.status().checkpoint());
        vitals.status().writes().ifPresent(this::writes);
    }

    private void writes(StatusApi.Writes writes) {
        sheet.gauge(
                "write_window_ratio", "How full the write window is. From 1 on, writers wait.", writes.windowShare());
        sheet.each(writes.slowed().stream().toList(), slowed -> Labels.of("reason", slowed.reason()))
                .gauge("writers_slowed", "Present while writers wait, with the reason.", _ -> 1);
    }

    private void views(StatusApi.Status status, Catalog catalog) {
        Set<String> stopped =
                Set.copyOf(status.catchingUp().map(StatusApi.CatchingUp::views).orElse(List.of()));
        List<String> names = catalog.relations().keySet().stream()
                .filter(name -> !catalog.tables().containsKey(name) && !name.startsWith(Catalog.held("")))
                .toList();
        Sheet.Series<String> views = sheet.each(names, name -> Labels.of("view", name));
        views.gauge("view_lag_seconds", "How far the view is behind the writes.", status::lagSecondsOf);
        views.gauge(
                "view_catching_up",
                "Whether a rebuild or a heavy write has stopped it.",
                name -> one(status.setAside(name).map(group -> !group.failed()).orElse(stopped.contains(name))));
        views.gauge(
                "view_failed",
                "Whether every read of it fails, until it or a row is mended.",
                name -> one(status.hasFailed(name)));
    }

    private void nodes(Vitals vitals) {
        List<NodeStatus> present = vitals.status().nodes().stream()
                .filter(node -> node.membershipState() != MembershipState.REMOVED)
                .toList();
        Sheet.Series<NodeStatus> nodes = sheet.each(present, node -> Labels.of("node", String.valueOf(node.node())));
        nodes.gauge("node_up", "Whether the node answers the coordinator.", node -> one(node.up()));
        nodes.gauge(
                "node_slow",
                "Whether its work has been moved away for being slow.",
                node -> one(node.slow().isPresent()));
        nodes.gauge("node_shards_led", "Shards that it computes.", NodeStatus::shardsLed);
        nodes.gauge("node_replicas", "Shards of which it should have a copy.", NodeStatus::replicas);
        nodes.gauge("node_replicas_behind", "Those that lack the last checkpoint.", NodeStatus::replicasBehind);
        sheet.each(vitals.disks(), disk -> Labels.of("node", String.valueOf(disk.node())))
                .gauge("node_disk_free_bytes", "Free space where it keeps its data.", Vitals.Disk::freeBytes);
    }

    private void migration(Vitals vitals) {
        Optional<MigrationReport> running = vitals.status().migration();
        sheet.counter("migrations", "Migrations begun.", vitals.lastMigration());
        sheet.each(
                        Stream.of(Phase.values())
                                .filter(phase -> !phase.hasEnded())
                                .toList(),
                        phase -> Labels.of("phase", lower(phase)))
                .gauge(
                        "migration_phase",
                        "How many migrations are in this phase.",
                        phase -> vitals.status().migrations().stream()
                                .filter(report -> report.phase() == phase)
                                .count());
        running.ifPresent(report -> {
            long expected = report.estimate().rowsRead() + report.estimate().rowsWritten();
            long unsaved = report.unsavedWork().stream()
                    .mapToLong(work -> work.rowsRead() + work.rowsWritten())
                    .sum();
            sheet.gauge(
                    "migration_done_rows", "Rows that it has read and written.", report.rowsDone(_ -> true) + unsaved);
            sheet.gauge("migration_estimated_rows", "Rows that it was expected to.", expected);
            sheet.gauge("migration_elapsed_seconds", "How long it has worked.", report.elapsedMillis() / 1000.0);
            sheet.gauge(
                    "migration_estimated_seconds",
                    "How long it was expected to.",
                    report.estimate().seconds());
            sheet.gauge("migration_late", "Whether it has passed its estimate's upper bound.", one(report.late()));
            sheet.gauge("migration_disk_bytes", "What it has saved on the fullest node.", report.diskBytes());
        });
    }

    private void states(String kind, Map<String, SourceStatus.State> byName) {
        record InState(String name, SourceStatus.State state) {}
        List<InState> states = byName.keySet().stream()
                .sorted()
                .flatMap(name -> Stream.of(SourceStatus.State.values()).map(state -> new InState(name, state)))
                .toList();
        sheet.each(states, pair -> Labels.of(kind, pair.name, "state", lower(pair.state)))
                .gauge(
                        kind + "_state",
                        "Whether the " + kind + " is in this state.",
                        pair -> one(byName.get(pair.name) == pair.state));
    }

    private void sinks(List<SinkStatus> all) {
        states("sink", all.stream().collect(Collectors.toMap(SinkStatus::name, SinkStatus::state)));
        Sheet.Series<SinkStatus> sinks = sheet.each(all, sink -> Labels.of("sink", sink.name()));
        sinks.counter("sink_records", "Records that it has committed under this coordinator.", SinkStatus::records);
        sinks.gauge(
                "sink_lag_seconds",
                "How long ago its topic last had all of its view's changes.",
                SinkStatus::lagSeconds);
    }

    private void expiry(ExpiryApi.Report report) {
        sheet.gauge(
                "expiry_needs_confirmation",
                "Whether expiry waits for shunt confirm-expiry.",
                one(report.advice().isPresent()));
        Sheet.Series<ExpiryApi.TableReport> tables =
                sheet.each(report.tables(), table -> Labels.of("table", table.table()));
        tables.counter("expiry_rows", "Rows that have expired.", ExpiryApi.TableReport::expiredRows);
        tables.gauge(
                "expiry_lag_seconds",
                "How far its oldest row lies behind its frontier.",
                ExpiryApi.TableReport::lagSeconds);
        tables.gauge(
                "expiry_waits",
                "Whether something keeps its rows from expiring.",
                table -> one(table.obstacle().isPresent()));
    }

    private void sources(List<SourceStatus> all) {
        states("source", all.stream().collect(Collectors.toMap(SourceStatus::name, SourceStatus::state)));
        Sheet.Series<SourceStatus> sources = sheet.each(all, source -> Labels.of("source", source.name()));
        sources.counter("source_changes", "Rows that it has written or deleted.", SourceStatus::changes);
        sources.gauge(
                "source_lag_seconds",
                "How long ago its tables last had all that their origin had.",
                SourceStatus::lagSeconds);
        sources.counter("source_rejected", "Records that it has put among the rejects.", SourceStatus::rejected);
        sheet.each(
                        all.stream().filter(source -> source.lag().isPresent()).toList(),
                        source -> Labels.of("source", source.name(), "kind", lower(source.kind())))
                .gauge(
                        "source_lag",
                        "Unread records of Kafka, or bytes of PostgreSQL's log.",
                        source -> source.lag().orElseThrow());
    }

    private static double one(boolean holds) {
        return holds ? 1 : 0;
    }

    private static String lower(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
