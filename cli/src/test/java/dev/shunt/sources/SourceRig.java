package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Problem;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Budget;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** Drives a cluster's sources without starting a command for each step. */
final class SourceRig implements AutoCloseable {
    static final String REJECTS =
            "CREATE TABLE rejects (source TEXT, place TEXT, record TEXT, reason TEXT, PRIMARY KEY (source, place));";

    final LocalCluster cluster;
    final AdminClient admin;

    SourceRig(LocalCluster cluster) {
        this.cluster = cluster;
        admin = new AdminClient(ClusterUrl.parse(cluster.url()));
    }

    static SourceSpec topic(KafkaBroker broker, String name, SourceSpec.Format format, Optional<String> rejects) {
        var kafka = new SourceSpec.Kafka(
                broker.address(),
                format,
                Optional.empty(),
                Optional.of(SourceSpec.Decimals.STRING),
                Optional.of(SourceSpec.Timestamps.MICROS));
        return new SourceSpec(Map.of(name, name), rejects, Optional.empty(), Optional.of(kafka));
    }

    void declare(Map<String, SourceSpec> sources) {
        SourceDeclarations.apply(admin, sources);
    }

    /** Changes the graph and its sources in one request, and waits until that is live. */
    void apply(String graph, Map<String, SourceSpec> sources) {
        apply(graph, sources, Optional.empty());
    }

    void apply(String graph, Map<String, SourceSpec> sources, Optional<Budget> budget) {
        var plan = new PlanRequest(
                        List.of(new SourceFile("graph.sql", graph)), new PlanOptions(false, false, false, budget))
                .declaring(SourceDeclarations.edits(admin, sources));
        ApplyReply reply =
                admin.apply(ApplyRequest.of(plan, UUID.randomUUID().toString(), System.getProperty("user.name")));
        MigrationReport outcome = admin.follow(reply.migration().orElseThrow(() -> new AssertionError(reply)), _ -> {});
        assertThat(outcome.phase()).as(outcome.detail()).isEqualTo(Phase.DONE);
    }

    /** Changes only the graph, and gives the reason if that is refused or rolled back. */
    Optional<String> tryToApply(String graph, boolean allowsDataLoss) {
        var plan = new PlanRequest(
                List.of(new SourceFile("graph.sql", graph)),
                new PlanOptions(false, false, allowsDataLoss, Optional.empty()));
        ApplyReply reply =
                admin.apply(ApplyRequest.of(plan, UUID.randomUUID().toString(), System.getProperty("user.name")));
        return reply.problem()
                .map(Problem::message)
                .or(() -> reply.migration()
                        .map(begun -> admin.follow(begun, _ -> {}))
                        .filter(outcome -> outcome.phase() != Phase.DONE)
                        .map(MigrationReport::detail));
    }

    /** Sees only what can be read already. */
    List<List<String>> queryAtOnce(String sql) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            return Postgres.query(connection, sql);
        }
    }

    void forgetAll() {
        declare(Map.of());
        admin.status().sources().forEach(source -> admin.resetSource(source.name()));
    }

    SourceStatus status(String source) {
        return admin.status().sources().stream()
                .filter(status -> status.name().equals(source))
                .findFirst()
                .orElseThrow(() -> new AssertionError("there is no source " + source));
    }

    void await(String source, State state, String detail) {
        eventually(() -> assertThat(status(source))
                .matches(status -> status.state() == state && status.detail().contains(detail), state + " " + detail));
    }

    /** Sees all that was committed before the call. */
    List<List<String>> query(String sql) {
        try (Connection connection = cluster.connect(admin.status().coordinator())) {
            Postgres.execute(connection, "FLUSH");
            return Postgres.query(connection, sql);
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    /** Each row is its values, joined by spaces. */
    void awaitRows(String sql, String... rows) {
        eventually(() -> assertThat(query(sql).stream().map(row -> String.join(" ", row)))
                .as(() -> admin.status().sources().toString())
                .containsExactly(rows));
    }

    void awaitSame(Upstream upstream, String sql) {
        eventually(() -> assertThat(query(sql))
                .as(() -> admin.status().sources().toString())
                .isEqualTo(upstream.query(sql)));
    }

    @Override
    public void close() {
        admin.close();
        cluster.close();
    }
}
