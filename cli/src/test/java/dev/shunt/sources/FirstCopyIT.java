package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No reader takes a table for whole before its first copy is. */
class FirstCopyIT {
    private static final String USERS = "CREATE TABLE users (id INT PRIMARY KEY);";
    private static final String PROFILES = "CREATE TABLE profiles (id INT PRIMARY KEY);";
    private static final String GRAPH = USERS + PROFILES + """
            CREATE TABLE notes (id INT PRIMARY KEY);
            CREATE VIEW noted AS SELECT count(*) AS n FROM notes;
            CREATE VIEW people AS SELECT count(*) AS n FROM users;
            CREATE MATERIALIZED VIEW twice WITH (changelog = '1 hour') AS SELECT 1 AS id, sum(2 * n) AS n FROM people;
            """;

    @TempDir
    private Path folder;

    private SourceRig rig;
    private Upstream origin;

    @BeforeEach
    void start() throws SQLException {
        rig = new SourceRig(LocalCluster.start(folder, 1));
        origin = new Upstream();
        origin.execute(USERS + PROFILES + "INSERT INTO users SELECT generate_series(1, 100)");
    }

    @AfterEach
    void stop() throws SQLException {
        rig.close();
        origin.close();
    }

    @Test
    void readsWarnAndSubscribersWaitUntilTheCopyCanBeRead() throws Exception {
        try (Connection writer = origin.connect()) {
            // The copy waits for the server's open transactions.
            Postgres.execute(writer, "BEGIN; INSERT INTO profiles VALUES (1)");
            rig.apply(GRAPH, shop("users"));
            requireWarnings("users", "people", "twice");
            requireNoWarnings("noted", "profiles");

            rig.cluster.signal("KILL", 0);
            rig.cluster.up();
            requireWarnings("users", "twice");

            try (Connection reader = rig.cluster.connect(0);
                    Statement fetch = reader.createStatement()) {
                fetch.execute("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE twice");
                var first = new FutureTask<>(() -> {
                    ResultSet rows = fetch.executeQuery("FETCH 1 c");
                    return rows.next() ? rows.getString("n") : "no row";
                });
                Thread.ofVirtual().start(first);
                eventually(() -> assertThat(warningsOf(fetch))
                        .singleElement()
                        .asString()
                        .contains("01U01", "first copy of \"users\""));
                Postgres.execute(writer, "COMMIT");
                assertThat(first.get(45, TimeUnit.SECONDS)).isEqualTo("200");
            }
        }
        rig.await("shop", State.STREAMING, "");
        requireNoWarnings("users", "people", "twice");
    }

    @Test
    void aTableThatWasCopiedStaysWholeWhileAnotherIsNotAndThroughAReset() throws SQLException {
        rig.apply(GRAPH, shop("users"));
        rig.await("shop", State.STREAMING, "");
        origin.execute("ALTER TABLE profiles ALTER id TYPE BIGINT; INSERT INTO profiles VALUES (1e12)");
        rig.declare(shop("users", "profiles"));
        rig.await("shop", State.STOPPED, "");
        rig.apply(
                GRAPH + "CREATE VIEW both_ AS SELECT id FROM users JOIN profiles USING (id);",
                shop("users", "profiles"));
        requireWarnings("profiles", "both_");
        requireStaleButWhole("users", "twice");

        rig.admin.resetSource("shop");
        requireWarnings("profiles", "both_");
        requireStaleButWhole("users", "twice");

        origin.execute("DELETE FROM profiles");
        rig.admin.resetSource("shop");
        rig.await("shop", State.STREAMING, "");
        requireNoWarnings("profiles", "both_");
    }

    @Test
    void aTopicThatHasLandedInPartIsNotWholeAndNoSinkSendsIt(@TempDir Path logs) throws Exception {
        try (var broker = new KafkaBroker(logs)) {
            broker.createTopic("users", 1);
            broker.createTopic("twice", 1);
            try (var producer = broker.producer(Map.of())) {
                for (String value : List.of("{\"id\": 1}", "no JSON", "{\"id\": 2}")) {
                    producer.send(new ProducerRecord<>("users", value)).get();
                }
            }
            applyWithASink(broker, "");
            rig.await("shop", State.STOPPED, "");
            rig.awaitRows("TABLE people", "1");
            requireWarnings("users", "twice");
            eventually(() ->
                    assertThat(rig.admin.status().sinks().getFirst().detail()).contains("first copy of \"users\""));
            assertThat(broker.keys("twice")).isEmpty();

            applyWithASink(broker, "rejects = \"rejects\"");
            rig.await("shop", State.STREAMING, "");
            assertThat(rig.queryAtOnce("TABLE people")).containsExactly(List.of("2"));
            requireNoWarnings("users", "twice");
            eventually(() -> assertThat(broker.keys("twice")).hasSize(1));
        }
    }

    private void applyWithASink(KafkaBroker broker, String setting) throws IOException {
        Path graph = rig.cluster.graph(GRAPH + SourceRig.REJECTS);
        Files.writeString(graph.resolve("shunt.toml"), """
                [sources.shop]
                tables = { users = "users" }
                kafka = { brokers = "%1$s", format = "json" }
                %2$s
                [sinks.out]
                view = "twice"
                key = "id"
                kafka = { brokers = "%1$s", topic = "twice" }
                """.formatted(broker.address(), setting));
        LocalCluster.Result result = rig.cluster.shunt("apply", "--yes", graph.toString());
        assertThat(result.exit()).as(result.err()).isZero();
    }

    private Map<String, SourceSpec> shop(String... tables) {
        return Map.of("shop", origin.source(Optional.empty(), tables));
    }

    private void requireWarnings(String... names) throws SQLException {
        for (String name : names) {
            assertThat(warningsOf(name)).as(name).singleElement().asString().contains("01U01", name, "source shop");
        }
    }

    private void requireStaleButWhole(String... names) throws SQLException {
        for (String name : names) {
            // A source that has just been restarted passes for current for a moment.
            assertThat(warningsOf(name)).as(name).allMatch(warning -> warning.contains("its origin's latest changes"));
        }
    }

    private void requireNoWarnings(String... names) throws SQLException {
        for (String name : names) {
            assertThat(warningsOf(name)).as(name).isEmpty();
        }
    }

    private List<String> warningsOf(String name) throws SQLException {
        try (Connection connection = rig.cluster.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("TABLE " + name);
            return warningsOf(statement);
        }
    }

    private static List<String> warningsOf(Statement statement) {
        var warnings = new ArrayList<String>();
        try {
            for (SQLWarning each = statement.getWarnings(); each != null; each = each.getNextWarning()) {
                warnings.add(each.getSQLState() + " " + each.getMessage());
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
        return warnings;
    }
}
