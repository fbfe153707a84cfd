package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a source demands of a real connector of Debezium's. Each test has a table and a connector of one name. */
class ConnectorIT {
    private static final String GRAPH = SourceRig.REJECTS + """
            CREATE TABLE defaults (id INT PRIMARY KEY, n INT DEFAULT 5);
            CREATE TABLE late (id INT PRIMARY KEY, n INT);
            CREATE TABLE killed (id INT PRIMARY KEY, n INT);
            CREATE TABLE odd (id INT PRIMARY KEY, grid INT[], ratio FLOAT8, term INTERVAL, words TEXT[]);
            """;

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

        String named = "connector = \"%s\"".formatted(connect.addressOf(connector));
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
        run(named, "apply", "--yes");
        rig.await("source", State.STOPPED, "is from before the connector had the settings");
    }

    @Test
    void aSourceWaitsForItsConnectorFallsBehindWithoutItAndStopsFromALapseOfItsSettingsUntilANewSnapshot()
            throws IOException {
        connector = "late";
        origin.execute("INSERT INTO late VALUES (1, 1)");
        assertThat(run("connector = \"%s\"".formatted(connect.addressOf(connector)), "apply", "--yes")
                        .exit())
                .isZero();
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
        var source = Map.of("source", connect.source(connector, Optional.empty(), "killed"));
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
        rig.declare(Map.of("source", connect.source(connector, Optional.of("rejects"), "odd")));

        rig.awaitRows("SELECT id, grid, term FROM odd", "4 {1,NULL} 1 mon");
        rig.awaitRows(
                "SELECT split_part(reason, ':', 1) FROM rejects ORDER BY 1",
                "column grid",
                "column ratio",
                "column term",
                "column words");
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
