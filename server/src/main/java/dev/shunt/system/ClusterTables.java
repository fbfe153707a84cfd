package dev.shunt.system;

import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.Procedure;
import dev.shunt.admin.StatusApi;
import dev.shunt.admin.StatusApi.Status;
import dev.shunt.admin.StoreCosts;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.TableWork;
import dev.shunt.database.Database;
import dev.shunt.estimate.sample.HeavyKey;
import dev.shunt.estimate.sample.StoreUsage;
import dev.shunt.sql.parse.Comments;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The rows of the tables in {@code shunt.sql}. Those about the cluster are as of now, and not of the snapshot. */
record ClusterTables(
        CatalogTables listing, Database database, Database unguarded, Viewer viewer, SessionState session) {
    /** Those that are {@linkplain #ask asked for} as the user, whose role may not suffice. */
    static final Set<String> FOR_READERS_OF_ALL = Set.of("shunt.nodes", "shunt.migrations", "shunt.changes");

    Stream<Object[]> rowsOf(String table) {
        return switch (table) {
            case "shunt.relations" -> listing.relations(viewer);
            case "shunt.indexes" -> listing.indexes();
            case "shunt.columns" -> listing.columns();
            case "shunt.grants" ->
                listing.grants(grantee -> viewer.readsAll() || viewer.grantees().contains(grantee));
            case "shunt.definitions" ->
                askForAnyone(MigrationApi.LINEAGE).relations().stream()
                        .filter(relation -> viewer.reads(relation.name()))
                        .map(relation -> row(relation.name(), relation.path(), relation.sql()));
            case "shunt.queries" ->
                askForAnyone(MigrationApi.LINEAGE).relations().stream()
                        .filter(relation -> viewer.reads(relation.name()))
                        .flatMap(relation -> ViewQuery.of(relation.sql()).stream()
                                .map(query -> row(
                                        relation.name(),
                                        query.text(false),
                                        query.text(true),
                                        new ArrayValue(List.copyOf(query.inputs())))));
            case "shunt.comments" ->
                listing.comments(
                        Comments.in(askForAnyone(MigrationApi.EXPORT).files().orElse(List.of())));
            case "shunt.freshness" -> freshness(askForAnyone(StatusApi.STATUS));
            case "shunt.sizes" ->
                StatusApi.SIZES.call(unguarded, new StatusApi.SizesRequest(Optional.empty())).relations().stream()
                        .filter(size -> viewer.reads(size.name()))
                        .map(size -> row(size.name(), size.rows(), size.bytes()));
            case "shunt.stores" ->
                stores(StatusApi.STORES.call(unguarded, new StoreCosts.Request(Optional.empty(), true)));
            case "shunt.settings" ->
                session.settings().stream()
                        .map(setting -> row(setting.name(), setting.value(), setting.initialValue()));
            case "shunt.connections" ->
                session.backends().stream()
                        .map(backend -> row(
                                backend.processId(),
                                backend.own(),
                                backend.user(),
                                backend.application(),
                                backend.connectedAt(),
                                backend.queryStart(),
                                backend.stateChange(),
                                backend.state(),
                                backend.query()));
            case "shunt.nodes" -> nodes(ask(StatusApi.STATUS));
            case "shunt.migrations" -> migrations().map(ClusterTables::migration);
            case "shunt.changes" ->
                migrations()
                        .flatMap(migration -> migration.tables().stream()
                                .map(change -> row(
                                        migration.id(),
                                        change.name(),
                                        change.action(),
                                        change.changeClass(),
                                        change.reason())));
            default -> throw new IllegalArgumentException("Nothing fills " + table);
        };
    }

    /** Takes Java's values, and gives SQL's. */
    static Object[] row(Object... values) {
        return Arrays.stream(values).map(ClusterTables::value).toArray();
    }

    private static Object value(Object value) {
        return switch (value) {
            case Optional<?> optional -> optional.map(ClusterTables::value).orElse(null);
            case Instant time -> ValueText.parse(time.toString(), Type.of(Type.Kind.TIMESTAMPTZ));
            case Integer number -> number.longValue();
            case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
            default -> value;
        };
    }

    /** All that is not being rebuilt is published together, and so is as fresh as its sources are. */
    private Stream<Object[]> freshness(Status status) {

        return listing.names()
                .map(name -> status.setAside(name)
                        .map(group -> row(
                                name,
                                status.hasFailed(name) ? "failed" : "catching up",
                                group.point(),
                                status.lagSecondsOf(name),
                                Optional.empty()))
                        .or(() -> status.catchingUp()
                                .filter(frozen -> frozen.views().contains(name))
                                .map(frozen -> row(
                                        name,
                                        status.hasFailed(name) ? "failed" : "catching up",
                                        frozen.point(),
                                        status.lagSecondsOf(name),
                                        frozen.secondsLeft())))
                        .orElseGet(() -> row(
                                name,
                                status.hasFailed(name) ? "failed" : stateOf(name, status),
                                status.publishedPoint(),
                                status.lagSecondsOf(name),
                                Optional.empty())));
    }

    private Stream<Object[]> stores(StoreCosts costs) {
        return costs.stores().stream()
                .filter(cost -> viewer.readsAll() || cost.relations().stream().anyMatch(viewer::reads))
                .map(cost -> store(cost, costs.ancestors()));
    }

    /** A key is made of a view's inputs, and need not be among its own rows or columns. */
    private Object[] store(StoreCosts.Cost cost, Map<String, Set<String>> ancestors) {
        List<String> owners = cost.relations().stream().filter(viewer::reads).toList();
        StoreUsage usage = cost.usage();
        Optional<HeavyKey> key = usage.heaviest()
                .filter(_ -> viewer.readsAll()
                        || owners.stream()
                                .anyMatch(owner -> ancestors.get(owner).stream().allMatch(viewer::reads)));
        return row(
                cost.store(),
                cost.kind(),
                new ArrayValue(List.copyOf(owners)),
                usage.rows(),
                usage.bytes(),
                key.map(HeavyKey::text),
                key.map(HeavyKey::rows),
                usage.nanos() / 1e9);
    }

    private static String stateOf(String name, Status status) {
        return status.sourcesOf(name).stream()
                .flatMap(source -> source.staleness().stream())
                .findFirst()
                .orElse("fresh");
    }

    private static Stream<Object[]> nodes(Status status) {
        return status.nodes().stream()
                .map(node -> row(
                        node.node(),
                        node.host(),
                        node.endpoint(),
                        node.membershipState(),
                        node.up(),
                        node.node() == status.coordinator(),
                        node.voter(),
                        node.shardsLed(),
                        node.replicas(),
                        node.replicasBehind(),
                        node.membershipState(),
                        node.voter()));
    }

    private Stream<MigrationReport> migrations() {
        return ask(MigrationApi.HISTORY).migrations().stream();
    }

    private static Object[] migration(MigrationReport report) {
        return row(
                report.id(),
                report.author(),
                report.phase(),
                new Timestamp(1000 * report.startedAtMillis()),
                report.elapsedMillis() / 1000.0,
                Math.round(1000 * report.estimate().seconds()) / 1000.0,
                report.work().stream().mapToLong(TableWork::rowsRead).sum(),
                report.work().stream().mapToLong(TableWork::rowsWritten).sum(),
                report.detail(),
                report.message(),
                report.commit(),
                (long) report.counts().created(),
                (long) report.counts().changed(),
                (long) report.counts().dropped());
    }

    /** The caller must leave out all that is not about the viewer's own tables and views. */
    private <T> T askForAnyone(Procedure<Procedure.Empty, T> procedure) {
        return procedure.call(unguarded, Procedure.NOTHING);
    }

    private <T> T ask(Procedure<Procedure.Empty, T> procedure) {
        return procedure.call(database, Procedure.NOTHING);
    }
}
