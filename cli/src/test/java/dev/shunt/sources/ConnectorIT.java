package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a source demands of a real connector of Debezium's. Each test has a table and a connector of one name. */
class ConnectorIT {
    /** What is done to a table of this name, and how its source names that. */
    private record Unsent(String table, String ddl, String cause) {}

    private static final List<Unsent> UNSENT = List.of(
            new Unsent("dropped", "DROP TABLE @; CREATE TEMP TABLE @ (id INT)", "it was dropped, or"),
            new Unsent("replaced", "DROP TABLE @; CREATE TABLE @ (LIKE kept INCLUDING ALL)", "took its name"),
            new Unsent("rewritten", "ALTER TABLE @ ALTER n TYPE INT USING n + 1", "it was rewritten"),
            new Unsent("readded", "ALTER TABLE @ DROP n, ADD n INT", "column n was dropped"),
            new Unsent("relabelled", "ALTER TYPE @_mood RENAME VALUE 'old' TO 'new'", "column mood was"),
            new Unsent("swapped", """
                    ALTER TABLE @ RENAME n TO x; ALTER TABLE @ ADD n INT; UPDATE @ SET n = 7;
                    ALTER TABLE @ DROP n; ALTER TABLE @ RENAME x TO n""", "columns had other names"),
            new Unsent("inherited", "CREATE TABLE heir () INHERITS (@)", "other tables inherit"),
            new Unsent("parts_attached", """
                    CREATE TABLE @_3 (LIKE @); INSERT INTO @_3 VALUES (3);
                    ALTER TABLE @ ATTACH PARTITION @_3 FOR VALUES IN (3)""", "a partition was attached"),
            new Unsent("parts_detached", "ALTER TABLE @ DETACH PARTITION @_1", "attached, detached or dropped"),
            new Unsent("parts_dropped", "DROP TABLE @_1", "attached, detached or dropped"),
            new Unsent("parts_truncated", "TRUNCATE @_1", "truncated, and that was not sent"));

    private static final List<String> ALTERED = Stream.concat(
                    Stream.of("kept", "parts_kept", "unwatched"),
                    UNSENT.stream().map(Unsent::table))
            .toList();

    private static final String GRAPH = SourceRig.REJECTS + """
            CREATE TABLE defaults (id INT PRIMARY KEY, n INT DEFAULT 5);
            CREATE TABLE late (id INT PRIMARY KEY, n INT);
            CREATE TABLE killed (id INT PRIMARY KEY, n INT);
            CREATE TABLE odd (id INT PRIMARY KEY, grid INT[], ratio FLOAT8, term INTERVAL, words TEXT[]);
            CREATE TABLE skipped (id INT PRIMARY KEY);
            """
            + ALTERED.stream()
                    .map("CREATE TABLE %s (id INT PRIMARY KEY, n INT, mood TEXT);"::formatted)
                    .collect(Collectors.joining());

    @TempDir
    private static Path folder;

    private static KafkaBroker broker;
    private static KafkaConnect connect;
    private static SourceRig rig;
    private Upstream origin;
    private String connector;

    @BeforeAll
    static void start() throws IOException {
        broker = new KafkaBroker(folder.resolve("kafka"));
        connect = new KafkaConnect(broker, folder.resolve("connect"));
        rig = new SourceRig(LocalCluster.start(folder, 1));
        rig.cluster.apply(GRAPH);
    }

    @AfterAll
    static void stop() {
        rig.close();
        connect.close();
        broker.close();
    }

    @BeforeEach
    void createOrigin() throws SQLException {
        origin = new Upstream();
        origin.execute(GRAPH);
    }

    @AfterEach
    void forget() throws SQLException {
        rig.forgetAll();
        connect.delete(connector);
        origin.close();
    }

    @Test
    void defaultSettingsAreRefusedByNameAndFollowedOnlyAsATopic() throws IOException {
        connector = "defaults";
        origin.execute("INSERT INTO defaults VALUES (1, NULL)");
        connect.put(connector, KafkaConnect.settings(connector, origin, Map.of("database.password", "sesame")));
        connect.awaitStreaming(connector, origin);

        String named = connectorAndLogin();
        for (LocalCluster.Result refused :
                new LocalCluster.Result[] {run(named, "plan"), run(named, "apply", "--yes")}) {
            assertThat(refused.exit()).isNotZero();
            assertThat(refused.err() + refused.out())
                    .contains("skipped.operations=none", "value.converter.replace.null.with.default=false")
                    .doesNotContain("sesame");
        }
        assertThat(run("", "apply", "--yes").err()).contains("must name its connector");
        assertThat(rig.admin.status().sources()).isEmpty();

        assertThat(run("follows = \"topic\"", "apply", "--yes").exit()).isZero();
        // The converter has written the column's default in place of NULL.
        rig.awaitRows("TABLE defaults", "1 5");
        assertThat(rig.cluster.shunt("status").out()).contains("follows only its topics");

        connect.connect(connector, origin, Map.of());
        assertThat(run(named.lines().findFirst().orElseThrow(), "apply", "--yes")
                        .err())
                .contains("needs a read-only login");
        run(named, "apply", "--yes");
        rig.await("source", State.STOPPED, "is from before the connector had the settings");
    }

    @Test
    void aSourceWaitsForItsConnectorFallsBehindWithoutItAndStopsFromALapseOfItsSettingsUntilANewSnapshot()
            throws IOException {
        connector = "late";
        origin.execute("INSERT INTO late VALUES (1, 1)");
        assertThat(run(connectorAndLogin(), "apply", "--yes").exit()).isZero();
        rig.await("source", State.RETRYING, "create the connector");
        rig.awaitRows("SELECT state FROM shunt.freshness WHERE name = 'late'", "source retrying");

        connect.connect(connector, origin, Map.of());
        rig.awaitSame(origin, "TABLE late");
        rig.await("source", State.STREAMING, "");

        connect.stop(connector);
        rig.awaitRows("SELECT state FROM shunt.freshness WHERE name = 'late'", "source behind");
        assertThat(rig.status("source").detail()).contains("its connector is not running");

        connect.connect(connector, origin, Map.of("skipped.operations", "t"));
        rig.await("source", State.STOPPED, "set skipped.operations=none.");

        connect.resume(connector);
        origin.execute("TRUNCATE late; INSERT INTO late VALUES (2, 2)");
        eventually(() -> assertThat(broker.keys("late.public.late")).hasSize(2));
        connect.connect(connector, origin, Map.of());
        rig.admin.resetSource("source");
        rig.await("source", State.STOPPED, "the connector lacked settings at");
        rig.awaitRows("TABLE late", "1 1");

        connect.takeAnotherSnapshot(connector, origin, "");
        eventually(() -> assertThat(broker.keys("late.public.late")).hasSizeGreaterThan(2));
        rig.admin.resetSource("source");
        rig.awaitSame(origin, "TABLE late");
    }

    @Test
    void aSourceThatWasCheckedGoesOnInANewRunWithoutKafkaConnect() throws IOException {
        connector = "killed";
        origin.execute("INSERT INTO killed VALUES (1, 1)");
        connect.connect(connector, origin, Map.of());
        connect.awaitStreaming(connector, origin);
        var source = Map.of("source", connect.source(connector, origin.login(), Optional.empty(), "killed"));
        rig.declare(source);
        rig.awaitSame(origin, "TABLE killed");

        connect.kill();
        rig.declare(Map.of());
        rig.declare(source);
        eventually(() -> assertThat(rig.status("source").state()).isEqualTo(State.STREAMING));

        origin.execute("INSERT INTO killed VALUES (2, 2)");
        connect.start();
        rig.awaitSame(origin, "TABLE killed ORDER BY 1");
    }

    @Test
    void whatDebeziumSendsInPlaceOfAValueIsNotTakenForIt() {
        connector = "odd";
        origin.execute("ALTER TABLE odd ALTER ratio TYPE NUMERIC; INSERT INTO odd VALUES (1, NULL, 1, '1 month')");
        connect.connect(connector, origin, Map.of("interval.handling.mode", "numeric"));
        connect.awaitStreaming(connector, origin);
        connect.stop(connector);
        connect.connect(connector, origin, Map.of());
        connect.resume(connector);
        origin.execute(
                "INSERT INTO odd VALUES (2, '{{1},{2}}', 1, NULL), (3, NULL, 'NaN', NULL), (4, '{1,NULL}', 1, '1 month')");
        origin.execute("INSERT INTO odd (id, ratio, words) VALUES (5, 1, '{{a},{b}}')");
        rig.declare(Map.of("source", connect.source(connector, origin.login(), Optional.of("rejects"), "odd")));

        rig.awaitRows("SELECT id, grid, term FROM odd", "4 {1,NULL} 1 mon");
        rig.awaitRows(
                "SELECT split_part(reason, ':', 1) FROM rejects ORDER BY 1",
                "column grid",
                "column ratio",
                "column term",
                "column words");
    }

    @Test
    void ddlThatChangesRowsUnsentStopsItsSourceBeforeLaterWritesUntilANewSnapshot() {
        connector = "ddl";
        ALTERED.forEach(this::createToAlter);
        connect.connect(connector, origin, Map.of());
        var sources =
                new HashMap<>(Map.of("kept", connect.source(connector, origin.login(), Optional.empty(), "kept")));
        UNSENT.forEach(each ->
                sources.put(each.table, connect.source(connector, origin.login(), Optional.empty(), each.table)));
        rig.declare(sources);
        sources.keySet().forEach(table -> rig.awaitRows("TABLE " + table, "1 1 old"));

        origin.execute("ALTER TABLE unwatched ALTER n TYPE INT USING 0");
        UNSENT.forEach(each -> origin.execute((each.ddl + "; INSERT INTO @ VALUES (2)").replace("@", each.table)));
        for (Unsent each : UNSENT) {
            rig.await(each.table, State.STOPPED, each.cause);
            rig.awaitRows("TABLE " + each.table, "1 1 old");
        }

        // None of this loses a row, also for a table that is followed only afterwards.
        origin.execute(
                "ALTER TYPE kept_mood ADD VALUE 'new'; ALTER TABLE kept ADD x INT DEFAULT 1; CREATE INDEX ON kept (n)");
        origin.execute("CREATE TABLE third PARTITION OF parts_kept FOR VALUES IN (3)");
        origin.execute(
                "TRUNCATE kept; INSERT INTO kept VALUES (2, 2, 'new'); INSERT INTO parts_kept VALUES (3, 3, 'old')");
        rig.awaitRows("TABLE kept", "2 2 new");
        origin.execute("BEGIN; SAVEPOINT reload; TRUNCATE kept; INSERT INTO kept VALUES (4, 4, 'new'); COMMIT");
        rig.awaitRows("TABLE kept", "4 4 new");
        origin.execute("INSERT INTO kept VALUES (5, 5, 'new')");
        rig.awaitRows("TABLE kept ORDER BY 1", "4 4 new", "5 5 new");
        rig.declare(Map.of(
                "kept", connect.source(connector, origin.login(), Optional.empty(), "kept", "parts_kept"),
                "unwatched", connect.source(connector, origin.login(), Optional.empty(), "unwatched")));
        rig.awaitSame(origin, "TABLE parts_kept ORDER BY 1");
        rig.await("unwatched", State.STOPPED, "it was rewritten");

        origin.execute("""
                CREATE TABLE brief PARTITION OF parts_kept FOR VALUES IN (4); INSERT INTO brief VALUES (4); DROP TABLE brief;
                SELECT pg_stat_force_next_flush()""");
        rig.await("kept", State.STOPPED, "between two heartbeats");

        connect.takeAnotherSnapshot(connector, origin, "");
        eventually(() -> assertThat(broker.keys("ddl.public.unwatched")).hasSize(2));
        rig.admin.resetSource("unwatched");
        rig.awaitRows("TABLE unwatched", "1 0 old");

        origin.execute("""
                ALTER PUBLICATION dbz_publication SET (publish = 'insert'); DELETE FROM unwatched;
                ALTER PUBLICATION dbz_publication SET (publish = 'insert, update, delete, truncate')""");
        rig.await("unwatched", State.STOPPED, "the publication was edited");
    }

    @Test
    void soDoesATruncationThatWasSkippedBeforeAnyCheckOfTheSettings() {
        connector = "skipped";
        origin.execute("INSERT INTO skipped VALUES (1)");
        stopAfterASnapshot();
        connect.connect(connector, origin, Map.of("skipped.operations", "t"));
        connect.resume(connector);
        origin.execute("TRUNCATE skipped; INSERT INTO skipped VALUES (2)");
        eventually(() -> assertThat(broker.keys("skipped.public.skipped")).hasSize(2));
        connect.connect(connector, origin, Map.of());

        rig.declare(Map.of("source", connect.source(connector, origin.login(), Optional.empty(), "skipped")));

        rig.await("source", State.STOPPED, "truncated, and that was not sent");
    }

    @Test
    void andALabelOrAColumnThatIsUsedAndReplacedBetweenTwoHeartbeats() {
        connector = "between";
        createToAlter("relabelled");
        origin.execute("ALTER TABLE readded DROP mood");
        stopAfterASnapshot();
        origin.execute("ALTER TYPE relabelled_mood ADD VALUE 'brief'");
        origin.execute("""
                UPDATE relabelled SET mood = 'brief'; ALTER TYPE relabelled_mood RENAME VALUE 'brief' TO 'new';
                ALTER TABLE readded ADD mood TEXT; INSERT INTO readded VALUES (1, 1, 'brief');
                ALTER TABLE readded DROP mood, ADD mood TEXT""");
        connect.resume(connector);

        rig.declare(Map.of(
                "label", connect.source(connector, origin.login(), Optional.empty(), "relabelled"),
                "column", connect.source(connector, origin.login(), Optional.empty(), "readded")));

        rig.await("label", State.STOPPED, "a label of column mood was renamed");
        rig.await("column", State.STOPPED, "column mood was dropped");
    }

    private String connectorAndLogin() {
        return "connector = \"%s\"\norigin = { url = \"%s\", user = \"postgres\" }"
                .formatted(connect.addressOf(connector), origin.url());
    }

    private void stopAfterASnapshot() {
        connect.connect(connector, origin, Map.of());
        connect.awaitStreaming(connector, origin);
        eventually(() -> assertThat(broker.keys(connector + ".transaction")).isNotEmpty());
        connect.stop(connector);
    }

    private void createToAlter(String table) {
        String partitions = """
                PARTITION BY LIST (id);
                CREATE TABLE @_1 PARTITION OF @ FOR VALUES IN (1); CREATE TABLE @_2 PARTITION OF @ FOR VALUES IN (2)""";
        origin.execute(
                """
                DROP TABLE @; CREATE TYPE @_mood AS ENUM ('old'); CREATE TABLE @ (id INT PRIMARY KEY, n INT, mood @_mood) %s;
                INSERT INTO @ VALUES (1, 1, 'old')""".formatted(table.startsWith("parts") ? partitions : "").replace("@", table));
    }

    private LocalCluster.Result run(String setting, String command, String... flags) throws IOException {
        Path graph = rig.cluster.graph(GRAPH);
        Files.writeString(graph.resolve("shunt.toml"), """
                [sources.source]
                tables = { %1$s = "%1$s.public.%1$s" }
                [sources.source.kafka]
                brokers = "%2$s"
                format = "debezium"
                %3$s""".formatted(connector, broker.address(), setting));
        return rig.cluster.shunt(Stream.concat(Stream.of(command, graph.toString()), Stream.of(flags))
                .toArray(String[]::new));
    }
}
