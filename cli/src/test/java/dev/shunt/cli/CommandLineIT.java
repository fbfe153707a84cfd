package dev.shunt.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Expectation;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.Problem;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.LocalCluster.Result;
import dev.shunt.testing.Ports;
import dev.shunt.testing.Postgres;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the tutorial does not reach: plans that have gone stale, an interrupted apply, and dbt. */
class CommandLineIT {
    private static final String TABLE = "CREATE TABLE t (id INT PRIMARY KEY, v INT);\n";
    private static final String SUMS = "CREATE MATERIALIZED VIEW sums AS SELECT v, sum(id) AS s FROM t GROUP BY v;\n";

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static AdminClient admin;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.start(folder, 1);
        admin = new AdminClient(ClusterUrl.parse(cluster.url()));
    }

    @AfterAll
    static void stop() {
        admin.close();
        cluster.close();
    }

    @BeforeEach
    void goBackToOneTable() {
        apply(TABLE, Optional.empty());
    }

    @Test
    void aSavedPlanRunsWhatWasSavedAndOnlyFromWhereItWasMade() throws Exception {
        Path graph = cluster.graph(TABLE + SUMS);
        String stale = folder.resolve("stale.plan").toString();
        assertThat(cluster.shunt("plan", graph.toString(), "--out", stale, "--overwrite")
                        .exit())
                .isZero();
        apply(TABLE + "CREATE MATERIALIZED VIEW other AS SELECT id FROM t", Optional.empty());

        Result refused = cluster.shunt("apply", stale);
        assertThat(refused.exit()).isEqualTo(Exit.REFUSED);
        assertThat(refused.err()).contains("by ann: create other", "Nothing was changed.");
        assertThat(admin.subjects().views()).containsExactly("other");

        String fresh = folder.resolve("fresh.plan").toString();
        cluster.shunt("plan", graph.toString(), "--out", fresh, "--overwrite");
        Files.writeString(graph.resolve("graph.sql"), TABLE);
        assertThat(cluster.shunt("apply", fresh, "--full-refresh").exit()).isEqualTo(Exit.BAD_INPUT);
        assertThat(cluster.shunt("apply", fresh).exit()).isZero();
        assertThat(admin.subjects().views()).containsExactly("sums");
        assertThat(cluster.shunt("apply", fresh)).isEqualTo(new Result(0, "No changes.\n", ""));
    }

    @Test
    void upDoesNotTakeAnotherClusterOnItsPortForItsOwn() {
        Path second = folder.resolve("second");
        Result refused = LocalCluster.run(
                folder,
                Map.of(),
                List.of(
                        Path.of("shunt").toAbsolutePath().toString(),
                        "up",
                        "--dir",
                        second.toString(),
                        "--nodes",
                        "1",
                        "--port",
                        Integer.toString(cluster.port(0))));

        assertThat(refused.exit()).isEqualTo(Exit.BAD_INPUT);
        assertThat(refused.err()).contains("is taken");
        assertThat(second).doesNotExist();
    }

    @Test
    void aMistypedViewIsBadInputToVerify() {
        apply(TABLE + SUMS, Optional.empty());
        cluster.shunt("wait");

        Result mistyped = cluster.shunt("verify", "sumz");
        assertThat(mistyped.exit()).isEqualTo(Exit.BAD_INPUT);
        assertThat(mistyped.err()).contains("did you mean \"sums\"?");
    }

    @Test
    void theSameVersionNumberIsNotEnough() {
        Expectation seen = admin.explain(request(TABLE + SUMS)).expectation().orElseThrow();
        var elsewhere = new Expectation(seen.version(), "another", seen.lastMigration(), seen.tables());
        var otherSteps = new Expectation(seen.version(), seen.fingerprint(), seen.lastMigration(), List.of());

        assertThat(apply(TABLE + SUMS, Optional.of(elsewhere))).contains("not this cluster's");
        assertThat(apply(TABLE + SUMS, Optional.of(otherSteps))).contains("differently", "sums now backfill");
        assertThat(apply(TABLE + SUMS, Optional.of(seen))).isEmpty();
    }

    /** SIGTERM takes the path of Ctrl-C, which a process in the background may be set to ignore. */
    @Test
    void anInterruptedApplyDetachesAndWaitAttaches() throws Exception {
        String nowhere = "postgresql://127.0.0.1:" + Ports.reserve(1);
        Process apply = new ProcessBuilder(
                        "./shunt", "apply", cluster.graph(TABLE).toString(), "--yes", "--url", nowhere)
                .start();
        try (BufferedReader errors = apply.errorReader(UTF_8)) {
            assertThat(errors.readLine()).startsWith("Waiting for the cluster");
            apply.descendants().forEach(ProcessHandle::destroy);
            apply.toHandle().destroy();
            assertThat(errors.readAllAsString()).contains("Detached.", "shunt wait --url", "shunt cancel --url");
        }

        admin.apply(MigrationApi.ApplyRequest.of(
                request(TABLE + SUMS), UUID.randomUUID().toString(), "ann"));
        assertThat(cluster.shunt("wait").out()).contains("was live in");
    }

    @Test
    void aDbtProjectBecomesFreshViewsBesideTheLiveTables() throws Exception {
        assertThat(cluster.shunt("apply", "examples/teashop", "--yes").exit()).isZero();

        try (Connection connection = cluster.connect(0)) {
            Postgres.execute(connection, """
                    INSERT INTO raw_customers VALUES (1, 'Min', 'kr');
                    INSERT INTO raw_orders VALUES (1, 1, 'paid', 1250, '2026-03-02'), (2, 1, 'open', 99, '2026-03-02');
                    """);
            assertThat(Postgres.query(connection, "SELECT name, country, lifetime_value FROM customers"))
                    .containsExactly(List.of("Min", "Korea, Republic of", "12.50"));
            assertThat(Postgres.query(connection, "SELECT order_count FROM daily_revenue"))
                    .containsExactly(List.of("1"));
            assertThat(Postgres.query(connection, "SELECT * FROM t")).isEmpty();
        }
        assertThat(cluster.shunt("plan", "examples/teashop/target/manifest.json")
                        .out())
                .isEqualTo("No changes.\n");
        Path script = Files.writeString(
                folder.resolve("all.sql"), cluster.shunt("export").out());
        assertThat(cluster.shunt("plan", script.toString()).out()).isEqualTo("No changes.\n");
        assertThat(cluster.shunt("lineage", "stg_orders").out())
                .containsSubsequence(
                        "amount ", "from:    raw_orders.amount_cents", "used by: customers, daily_revenue");
    }

    @Test
    void aDbtProjectsBaseKnowsWhichTablesItsSourcesHaveNamed(@TempDir Path project) throws Exception {
        apply(
                TABLE + "CREATE TABLE hr.pay (id INT PRIMARY KEY); CREATE TABLE raw.fees (id INT PRIMARY KEY);",
                Optional.empty());

        assertThat(applyDbt(project, "raw.fees").exit()).isZero();
        assertThat(applyDbt(project, "landed.fees").err()).contains("raw.fees", "a new, empty table landed.fees");
        assertThat(applyDbt(project, "crm.pay").exit())
                .as("hr.pay is another team's")
                .isZero();
    }

    /** A project with that one source, which its model does not read. */
    private static Result applyDbt(Path project, String source) throws IOException {
        Path manifest =
                Files.writeString(project.resolve("manifest.json"), """
                {"nodes": {"m": {"resource_type": "model", "name": "one", "compiled_code": "select 1 as n"}},
                 "sources": {"s": {"resource_type": "source", "schema": "%s", "name": "%s", "meta": {"keep_schema": true},
                   "columns": {"id": {"name": "id", "data_type": "int"}}}}}
                """.formatted((Object[]) source.split("\\.", -1)));
        return cluster.shunt("apply", manifest.toString(), "--track", "--yes", "--overwrite");
    }

    /** Gives the refusal, or nothing. */
    private static String apply(String definitions, Optional<Expectation> expected) {
        MigrationApi.ApplyReply reply = admin.apply(MigrationApi.ApplyRequest.of(
                        request(definitions), UUID.randomUUID().toString(), "ann")
                .expecting(expected));
        reply.migration().ifPresent(started -> admin.follow(started, _ -> {}));
        return reply.problem().map(Problem::message).orElse("");
    }

    private static MigrationApi.PlanRequest request(String definitions) {
        return new MigrationApi.PlanRequest(
                        List.of(new SourceFile("graph.sql", definitions)),
                        new PlanOptions(false, false, true, Optional.empty()))
                .overwriting(true);
    }
}
