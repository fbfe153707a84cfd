package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which a PostgreSQL source's tables could differ from the server's while it said that all was well. */
class SourceTruthIT {
    private static final String GRAPH = """
            CREATE TABLE orders (id INT PRIMARY KEY, amount INT, note TEXT);
            CREATE TABLE tallies (id INT PRIMARY KEY, amount INT);
            CREATE TABLE local (id INT PRIMARY KEY);
            CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n, sum(amount) AS amount FROM orders;
            """;
    private static final String TABLES = """
            CREATE TABLE orders (id INT PRIMARY KEY, amount INT, note TEXT, extra INT);
            CREATE TABLE tallies (id INT PRIMARY KEY, amount INT);
            """;
    private static final String ALL = "SELECT id, amount, note FROM orders ORDER BY id";
    private static final String TOTAL = "SELECT count(*), sum(amount) FROM orders";

    @TempDir
    private static Path folder;

    private static SourceRig rig;

    @BeforeAll
    static void start() {
        rig = new SourceRig(LocalCluster.start(folder, 1));
        rig.cluster.apply(GRAPH);
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @AfterEach
    void forgetSources() throws SQLException {
        rig.forgetAll();
        try (Connection connection = rig.cluster.connect(0)) {
            Postgres.execute(connection, "DELETE FROM tallies; DELETE FROM orders");
        }
    }

    @Test
    void tablesThatAreImportedEqualTheirOrigins(@TempDir Path graph) throws Exception {
        try (var upstream = new Upstream()) {
            upstream.execute(TABLES + """
                    CREATE TYPE mood AS ENUM ('a b'); CREATE DOMAIN price AS NUMERIC(9, 2);
                    CREATE TABLE "Odd" ("order" INT, "Day" DATE, "unitPrice" price NOT NULL, moods mood[], raw BYTEA, host INET,
                        cash MONEY, at TIMESTAMPTZ(3), code CHAR(2), twice INT GENERATED ALWAYS AS (2 * "order") STORED,
                        PRIMARY KEY ("Day", "order"));
                    INSERT INTO "Odd" VALUES (1, '2026-01-02', 1.5, '{a b}', 'x', '::1', 2, '2026-01-02 03:04:05.678', 'ab');
                    CREATE TABLE log AS SELECT 1 AS n""");
            Files.writeString(graph.resolve("graph.sql"), GRAPH);
            Files.writeString(graph.resolve("shunt.toml"), """
                    [sources.db]
                    tables = { "raw.odd" = '"Odd"', log = "log", orders = "orders" }
                    columns."raw.odd".unit_price = "unitPrice"
                    postgres = { url = "%s", user = "postgres", publication = "everything" }""".formatted(upstream.url()));

            assertThat(runImport("other", graph).err()).contains("PostgreSQL or Avro source other");
            assertThat(runImport("db", graph).err()).contains("log needs a primary key");
            upstream.execute("ALTER TABLE log ADD PRIMARY KEY (n)");
            assertThat(runImport("db", graph).out()).hasLineCount(2);
            assertThat(runImport("db", graph).out()).contains("has all the tables");
            assertThat(graph.resolve("raw.odd.sql")).content().contains("unit_price numeric(9,2) NOT NULL");

            LocalCluster.Result applied = rig.cluster.shunt("apply", graph.toString(), "--yes");
            assertThat(applied.exit()).as(applied.err()).isZero();
            rig.awaitRows("TABLE raw.odd", "1 2026-01-02 1.50 {\"a b\"} \\x78 ::1 2.00 2026-01-02 03:04:05.678+00 ab");
            rig.awaitSame(upstream, "TABLE log");
        } finally {
            rig.forgetAll();
            rig.cluster.apply(GRAPH, "--allow-data-loss");
        }
    }

    @Test
    void aTableWithoutAKeyStopsTheSourceByName() throws Exception {
        try (var upstream = new Upstream()) {
            upstream.execute("CREATE TABLE keyless (n INT)");
            rig.cluster.apply(GRAPH + "CREATE TABLE keyless (n INT);");
            rig.declare(Map.of("db", upstream.source(Optional.empty(), "keyless")));
            rig.await("db", State.STOPPED, "keyless needs a primary key");
        } finally {
            rig.forgetAll();
            rig.cluster.apply(GRAPH, "--allow-data-loss");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aServerThatGoesBackToAnOlderCopyStopsTheSourceThoughItHasWrittenPastThePosition(boolean promoted)
            throws Exception {
        try (var server = Postgres.ofItsOwn();
                var upstream = new Upstream(server)) {
            upstream.execute(TABLES + insert(1, 10, 1));
            follow(upstream);
            server.copyDisk();
            upstream.reconnect();
            upstream.execute(insert(11, 200, 1));
            rig.awaitSame(upstream, TOTAL);

            rig.declare(Map.of());
            server.goBackToTheCopy(promoted);
            upstream.reconnect();
            upstream.execute(insert(1_001, 1_010, 100));
            upstream.execute(insert(2_001, 5_000, 1));
            declare(upstream);
            rig.await("source", State.STOPPED, "gone back to an older copy");
            rig.awaitRows("TABLE total", "200 200");
            assertThat(rig.admin.status().healthy()).isFalse();
            rig.awaitRows(
                    "SELECT name, state, lag_seconds > 1 FROM shunt.freshness ORDER BY name",
                    "local fresh f",
                    "orders source stopped t",
                    "tallies source stopped t",
                    "total source stopped t");

            rig.admin.resetSource("source");
            rig.awaitSame(upstream, ALL);
            rig.awaitRows("SELECT DISTINCT state FROM shunt.freshness", "fresh");
        }
    }

    @Test
    void aResetReplacesAllRowsAtOnePoint() throws SQLException {
        try (var upstream = new Upstream()) {
            upstream.execute(TABLES + insert(1, 100_000, 1) + "INSERT INTO tallies VALUES (1, 100000)");
            follow(upstream);
            rig.declare(Map.of());
            upstream.execute(
                    "DELETE FROM orders WHERE id % 2 = 0; UPDATE orders SET amount = 3; UPDATE tallies SET amount = 150000");
            rig.admin.resetSource("source");
            declare(upstream);
            rig.await("source", State.STOPPED, "already holds rows");
            rig.admin.resetSource("source");
            assertThat(answersUntil(
                            "SELECT n, total.amount, tallies.amount FROM total, tallies", "50000 150000 150000"))
                    .isSubsetOf("100000 100000 100000", "50000 150000 150000");
        }
    }

    @Test
    void aLargeTransactionLandsWholeAndFindsItsOwnLargeValues() throws SQLException {
        try (var upstream = new Upstream()) {
            upstream.execute(TABLES + "ALTER TABLE orders ALTER note SET STORAGE EXTERNAL");
            follow(upstream);
            upstream.execute("INSERT INTO orders VALUES (0, 1, repeat('long', 5000));" + insert(1, 300_000, 1)
                    + "UPDATE orders SET amount = 2 WHERE id = 0; DELETE FROM orders WHERE id > 200000");
            assertThat(answersUntil("SELECT n FROM total", "200001")).isSubsetOf("0", "200001");
            rig.awaitRows("SELECT amount, length(note) FROM orders WHERE id = 0", "2 20000");
        }
    }

    @Test
    void aColumnThatIsAddedHereHasTheServersValuesWhenApplyReturns() throws SQLException {
        try (var upstream = new Upstream()) {
            upstream.execute(
                    TABLES + insert(1, 1_000, 1) + "UPDATE orders SET extra = id; INSERT INTO tallies VALUES (1, 1)");
            follow(upstream);
            rig.cluster.apply(GRAPH.replace("note TEXT", "note TEXT, extra INT"));
            assertThat(rig.query("SELECT sum(extra) FROM orders")).containsExactly(List.of("500500"));
        } finally {
            assertThat(rig.cluster
                            .shunt("apply", rig.cluster.graph(GRAPH).toString(), "--yes", "--allow-data-loss")
                            .exit())
                    .isZero();
        }
    }

    @Test
    void rowsThatChangeOnTheServerUnannouncedAreCopiedAgain() throws SQLException {
        try (var upstream = new Upstream()) {
            upstream.execute("""
                    CREATE TABLE orders (id INT PRIMARY KEY, amount INT, note TEXT) PARTITION BY RANGE (id);
                    CREATE TABLE low PARTITION OF orders FOR VALUES FROM (0) TO (10);
                    CREATE TABLE high PARTITION OF orders FOR VALUES FROM (10) TO (20);
                    CREATE TABLE tallies (id INT PRIMARY KEY, amount INT);
                    INSERT INTO orders VALUES (1, 1), (11, 1); INSERT INTO tallies VALUES (1, 1);
                    ALTER PUBLICATION everything SET (publish_via_partition_root)""");
            follow(upstream);
            for (String change : List.of(
                    "CREATE TABLE loose (LIKE orders); INSERT INTO loose VALUES (91, 1);"
                            + "ALTER TABLE orders ATTACH PARTITION loose FOR VALUES FROM (90) TO (99)",
                    "TRUNCATE low",
                    "ALTER TABLE orders DETACH PARTITION high")) {
                upstream.execute(change);
                rig.awaitSame(upstream, "SELECT id FROM orders ORDER BY id");
            }
            upstream.execute("ALTER TABLE orders DROP note, ADD note TEXT DEFAULT 'from the start'");
            rig.awaitSame(upstream, ALL);
            upstream.execute("ALTER TABLE tallies ALTER amount TYPE INT USING amount + 1");
            rig.awaitSame(upstream, "TABLE tallies");
        }
    }

    @Test
    void aTableThatLeavesAPublishedSchemaStopsTheSourceThoughItHasComeBack() throws SQLException {
        try (var upstream = new Upstream()) {
            upstream.execute(TABLES + "CREATE SCHEMA away; DROP PUBLICATION everything;"
                    + "CREATE PUBLICATION everything FOR TABLES IN SCHEMA public");
            follow(upstream);
            upstream.execute("ALTER TABLE orders SET SCHEMA away; INSERT INTO away.orders VALUES (1, 1);"
                    + "ALTER TABLE away.orders SET SCHEMA public");
            rig.await("source", State.STOPPED, "left its schema");
        }
    }

    @Test
    void anApplyWhoseSourceEditIsRefusedChangesNothing() throws Exception {
        try (var upstream = new Upstream()) {
            upstream.execute(TABLES);
            follow(upstream);
            long version = rig.admin.status().liveVersion();
            Path graph = rig.cluster.graph(GRAPH + "CREATE MATERIALIZED VIEW more AS SELECT count(*) FROM local;");
            Path settings = Files.writeString(graph.resolve("shunt.toml"), """
                    [sources.source]
                    tables = { orders = "orders" }
                    kafka = { brokers = "127.0.0.1:1", format = "json" }
                    """);
            assertThat(rig.cluster.shunt("apply", graph.toString(), "--yes").exit())
                    .isOne();
            Files.delete(settings);
            assertThat(rig.admin.status().liveVersion()).isEqualTo(version);
        }
    }

    /** Every answer that the query gives, up to the last. */
    private static Set<String> answersUntil(String sql, String last) throws SQLException {
        var answers = new HashSet<String>();
        try (Connection connection = rig.cluster.connect(0)) {
            long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
            while (!answers.contains(last) && System.nanoTime() - deadline < 0) {
                answers.add(Postgres.query(connection, sql).stream()
                        .flatMap(List::stream)
                        .collect(Collectors.joining(" ")));
            }
        }
        assertThat(answers).contains(last);
        return answers;
    }

    private static String insert(int first, int last, int amount) {
        return "INSERT INTO orders SELECT n, %d FROM generate_series(%d, %d) n;".formatted(amount, first, last);
    }

    private static void declare(Upstream upstream) {
        rig.declare(Map.of("source", upstream.source(Optional.empty(), "orders", "tallies")));
    }

    private static void follow(Upstream upstream) {
        declare(upstream);
        rig.await("source", State.STREAMING, "");
    }

    private static LocalCluster.Result runImport(String source, Path graph) {
        return LocalCluster.run(
                folder,
                Map.of(),
                List.of(Path.of("shunt").toAbsolutePath().toString(), "import", source, graph.toString()));
    }
}
