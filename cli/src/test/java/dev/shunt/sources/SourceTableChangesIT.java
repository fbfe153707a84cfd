package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.algebra.SourceFile;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table changes while it follows PostgreSQL. */
class SourceTableChangesIT {
    private static final String FIRST = "id INT, shop TEXT, open BOOLEAN, n BIGINT, PRIMARY KEY (id)";
    private static final String ROWS = "SELECT id::int, shop, open, n FROM users ORDER BY 1, 2";

    @TempDir
    private static Path folder;

    private static SourceRig rig;
    private Upstream origin;

    @BeforeAll
    static void start() {
        rig = new SourceRig(LocalCluster.start(folder, 1));
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @BeforeEach
    void followUsers() throws SQLException {
        origin = new Upstream();
        origin.execute(
                "CREATE TABLE users (%s); INSERT INTO users SELECT i, 'shop ' || i %% 3, i %% 2 = 0, 0 FROM generate_series(1, 300) i"
                        .formatted(FIRST));
        rig.cluster.apply(graph(FIRST), "--allow-data-loss");
        rig.declare(Map.of("shop", origin.source(Optional.empty(), "users")));
        rig.await("shop", State.STREAMING, "");
    }

    @AfterEach
    void forget() throws SQLException {
        rig.forgetAll();
        rig.cluster.apply("CREATE TABLE other (id INT);", "--allow-data-loss");
        origin.close();
    }

    @Test
    void theStreamGoesOnThroughNewTypesAndLosesNothing() throws SQLException {
        var stop = new AtomicBoolean();
        CompletableFuture<Void> traffic = CompletableFuture.runAsync(() -> {
            for (int round = 1; !stop.get(); round++) {
                origin.execute(
                        "UPDATE users SET n = n + 1 WHERE id = %d; INSERT INTO users VALUES (%d, 'late', true, 0); SELECT pg_sleep(0.01)"
                                .formatted(round % 300, 1000 + round));
            }
        });
        rig.cluster.apply(graph(FIRST.replace("n BIGINT", "n INT NOT NULL")));
        rig.cluster.apply(graph(FIRST.replace("id INT", "id TEXT")));
        rig.cluster.signal("KILL", 0);
        rig.cluster.up();
        assertThat(rig.cluster.shunt("revert", "--yes").exit()).isZero();
        stop.set(true);
        traffic.join();

        rig.awaitSame(origin, ROWS);
        rig.await("shop", State.STREAMING, "");
    }

    @Test
    void aSourceThatStoppedAtItsOriginsNewKeyGoesOnOnceTheTableHasIt() throws SQLException {
        origin.execute("ALTER TABLE users DROP CONSTRAINT users_pkey, ADD PRIMARY KEY (shop, id)");
        origin.execute("INSERT INTO users VALUES (1, 'another', true, 5); DELETE FROM users WHERE id = 2");
        rig.await("shop", State.STOPPED, "has the key");

        rig.cluster.apply(graph(FIRST.replace("(id)", "(shop, id)")));
        origin.execute("UPDATE users SET n = 9 WHERE shop = 'another'");

        rig.awaitSame(origin, ROWS);
        assertThat(rig.admin.undo(Optional.empty()).problem())
                .hasValueSatisfying(problem -> assertThat(problem.message()).contains("Cannot revert", "has the key"));
    }

    @Test
    void aKeyThatTheOriginHasMadeUniqueIsTakenWithoutAStopOrACopy() throws SQLException {
        origin.execute(
                "CREATE UNIQUE INDEX next_key ON users (shop, id); ALTER TABLE users ALTER shop SET NOT NULL, REPLICA IDENTITY FULL");
        for (int round = 0; round < 3; round++) {
            origin.execute("UPDATE users SET n = n + 1 WHERE id = 1");
            rig.awaitSame(origin, ROWS);
        }
        // A copy begins with a new slot, which would wait for this transaction.
        try (Connection open = origin.connect()) {
            Postgres.execute(open, "BEGIN; SELECT pg_current_xact_id()");

            rig.cluster.apply(graph(FIRST.replace("(id)", "(shop, id)")));
            origin.execute("UPDATE users SET shop = 'moved' WHERE id = 3");
            rig.awaitSame(origin, ROWS);
            origin.execute(
                    "ALTER TABLE users DROP CONSTRAINT users_pkey, ADD PRIMARY KEY USING INDEX next_key, REPLICA IDENTITY DEFAULT");
            origin.execute("INSERT INTO users VALUES (1, 'another', true, 5); DELETE FROM users WHERE id = 2");
            rig.awaitSame(origin, ROWS);
        }

        origin.execute("ALTER TABLE users DROP CONSTRAINT next_key; INSERT INTO users VALUES (1, 'another', false, 6)");
        rig.await("shop", State.STOPPED, "has the key");
        rig.awaitRows("SELECT n FROM users WHERE shop = 'another'", "5");
    }

    @Test
    void aColumnThatBecomesTextIsSpeltAsItsOriginSendsIt() throws SQLException {
        rig.cluster.apply(graph(FIRST.replace("BOOLEAN", "TEXT")));
        origin.execute("INSERT INTO users VALUES (0, 'late', true, 0)");

        rig.awaitRows("SELECT count(*) FROM users WHERE open IN ('t', 'f')", "301");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CHAR(6) | CHAR(6) | TEXT   | 'AMS'  | 'LHR'
            CHAR(8) | INT     | TEXT   | '12'   | '13'
            BOOLEAN | BOOLEAN | TEXT   | true   | false
            FLOAT8  | REAL    | FLOAT8 | 0.1    | 0.3
            """)
    void aKeyOfAnotherTypeDoublesNoRow(String there, String before, String after, String kept, String deleted) {
        String table = "CREATE TABLE t (k %s PRIMARY KEY, n INT);";
        follow(
                table.formatted(there) + "INSERT INTO t VALUES (%s, 1), (%s, 2)".formatted(kept, deleted),
                table.formatted(before));

        edit(table.formatted(after));
        origin.execute("UPDATE t SET n = 3 WHERE n = 1; DELETE FROM t WHERE n = 2");

        rig.awaitSame(origin, "TABLE t");
    }

    @Test
    void aKeyThatACastHasSpeltOtherwiseStopsTheSourceUntilItIsTextAgain() {
        String table = "CREATE TABLE t (k %s PRIMARY KEY, n INT);";
        follow(table.formatted("TEXT") + "INSERT INTO t VALUES ('007', 1)", table.formatted("TEXT"));

        edit(table.formatted("INT"));
        origin.execute("INSERT INTO t VALUES ('7', 2)");

        rig.await("shop", State.STOPPED, "may be another row's");
        rig.awaitRows("SELECT n FROM t", "1");
        edit(table.formatted("TEXT"));
        rig.awaitSame(origin, "TABLE t ORDER BY n");
    }

    @Test
    void soDoesAColumnThatJoinsTheKeyAndDoesNotTellTheOriginsValuesApart() {
        String table = "CREATE TABLE t (id INT NOT NULL, code %s NOT NULL, PRIMARY KEY (%s));";
        follow(
                table.formatted("TEXT UNIQUE", "id")
                        + "ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, '007')",
                table.formatted("INT", "id"));
        for (int round = 0; round < 3; round++) {
            origin.execute("UPDATE t SET id = id + 1");
            rig.awaitSame(origin, "SELECT id FROM t");
        }

        edit(table.formatted("INT", "code"));
        origin.execute("INSERT INTO t VALUES (9, '7')");

        rig.await("shop", State.STOPPED, "may be another row's");
        rig.awaitRows("SELECT id FROM t", "4");
    }

    @Test
    void aRowWhoseChangeWasRejectedDoesNotStayUnderANewKey() {
        String table = "CREATE TABLE t (id INT NOT NULL, shop TEXT NOT NULL, n %s, PRIMARY KEY (%s));";
        origin.execute(
                table.formatted("BIGINT", "id")
                        + "CREATE UNIQUE INDEX ON t (shop, id); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 'north', 0)");
        edit(SourceRig.REJECTS + table.formatted("INT", "id"));
        rig.declare(Map.of("shop", origin.source(Optional.of("rejects"), "users", "t")));
        for (int round = 0; round < 3; round++) {
            origin.execute("UPDATE t SET n = n + 1");
            rig.awaitSame(origin, "TABLE t");
        }
        origin.execute("UPDATE t SET shop = 'south', n = 9000000000");
        rig.awaitRows("SELECT count(*) FROM rejects", "1");

        edit(SourceRig.REJECTS + table.formatted("INT", "shop, id"));
        origin.execute("UPDATE t SET n = 90");

        rig.awaitSame(origin, "TABLE t");
    }

    @Test
    void aFloatThatIsWidenedGetsItsDigitsBack() {
        String table = "CREATE TABLE t (id INT PRIMARY KEY, v %s);";
        follow(table.formatted("FLOAT8") + "INSERT INTO t VALUES (1, 1234567.891)", table.formatted("REAL"));

        edit(table.formatted("FLOAT8"));

        rig.awaitSame(origin, "TABLE t");
    }

    @Test
    void whatAColumnRoundsAfterItWasNarrowedComesBackToo() {
        String table = "CREATE TABLE t (id INT PRIMARY KEY, v NUMERIC%s);";
        follow(table.formatted("") + "INSERT INTO t VALUES (1, 19.990000001)", table.formatted("(9, 4)"));
        edit(table.formatted("(9, 2)"));
        origin.execute("INSERT INTO t VALUES (2, 1.2345)");
        rig.awaitRows("SELECT v FROM t WHERE id = 2", "1.23");

        edit(table.formatted("(9, 4)"));

        rig.awaitRows("SELECT v FROM t WHERE id = 2", "1.2345");
    }

    private void follow(String there, String here) {
        origin.execute(there);
        edit(here);
        rig.declare(Map.of("shop", origin.source(Optional.empty(), "users", "t")));
        rig.awaitSame(origin, "SELECT count(*) FROM t");
        rig.await("shop", State.STREAMING, "");
    }

    private static void edit(String table) {
        assertThat(rig.tryToApply(graph(FIRST) + table, false)).isEmpty();
    }

    @Test
    void whatTheSourceCouldNotKeepEqualIsRefused() {
        assertThatThrownBy(() -> rig.admin.checkFollowedTables(
                        List.of(new SourceFile("graph.sql", graph(FIRST.replace("(id)", "(shop, id)"))))))
                .hasMessageContaining("has the key");
        Map.of(
                        graph(FIRST.replace(", PRIMARY KEY (id)", "")),
                        "cannot gain or lose",
                        graph(FIRST.replace("id INT", "id TEXT, extra INT")),
                        "with a new column")
                .forEach((graph, message) -> assertThat(rig.cluster
                                .shunt("apply", rig.cluster.graph(graph).toString(), "--yes")
                                .err())
                        .contains(message));
    }

    @Test
    void aTopicIsReadAgainUnderANewKey() throws Exception {
        String events = graph(FIRST) + "CREATE TABLE events (id %s, shop TEXT, PRIMARY KEY (%s));";
        try (var broker = new KafkaBroker(folder.resolve("kafka"));
                Producer<String, String> producer = broker.producer(Map.of())) {
            broker.createTopic("events", 1);
            rig.apply(
                    events.formatted("INT", "id"),
                    Map.of("web", SourceRig.topic(broker, "events", SourceSpec.Format.JSON, Optional.empty())));
            producer.send(new ProducerRecord<>("events", "{\"id\": 1, \"shop\": \"a\"}"))
                    .get();
            producer.send(new ProducerRecord<>("events", "{\"id\": 2, \"shop\": \"a\"}"))
                    .get();
            rig.awaitRows("SELECT count(*) FROM events", "2");

            rig.cluster.apply(events.formatted("TEXT", "shop, id"));
            producer.send(new ProducerRecord<>(
                            "events", "{\"shop\": \"b\", \"id\": 1}", "{\"id\": 1, \"shop\": \"b\"}"))
                    .get();
            producer.send(new ProducerRecord<>("events", "{\"shop\": \"a\", \"id\": 2}", null))
                    .get();

            rig.awaitRows("SELECT shop || id FROM events ORDER BY 1", "a1", "b1");
        }
    }

    private static String graph(String columns) {
        return "CREATE TABLE users (%s); CREATE VIEW people AS SELECT shop, sum(n) AS n FROM users GROUP BY shop;"
                .formatted(columns);
    }
}
