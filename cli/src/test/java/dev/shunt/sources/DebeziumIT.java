package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.Repeater;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keys, snapshots, repeats and large values, as a real connector sends them. */
class DebeziumIT {
    private static final String LARGE = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 300) i)";
    private static final String GRAPH = """
            CREATE TABLE seats (seat INT PRIMARY KEY, id INT);
            CREATE TABLE shifted (id INT PRIMARY KEY, n INT);
            CREATE TABLE documents (id INT PRIMARY KEY, n INT, body TEXT);
            CREATE TABLE vectors (id INT PRIMARY KEY, n INT, embedding FLOAT8[]);
            CREATE TABLE events (n INT);
            CREATE TABLE drafts (id INT PRIMARY KEY, n INT, body TEXT);
            CREATE TABLE stock (id INT PRIMARY KEY, n INT);
            CREATE TABLE emptied (id INT PRIMARY KEY);
            CREATE TABLE refreshed (id INT PRIMARY KEY, n INT);
            CREATE TABLE unused (id INT PRIMARY KEY);
            CREATE TABLE latecomer (id INT PRIMARY KEY);
            CREATE TABLE debit (id INT PRIMARY KEY, n INT);
            CREATE TABLE credit (id INT PRIMARY KEY, n INT);
            CREATE TABLE entries (n INT);
            CREATE TABLE split (id INT PRIMARY KEY);
            CREATE TABLE growing (id INT PRIMARY KEY, n INT /* more */);
            CREATE TABLE keyless (n INT /* more */);
            """;

    @TempDir
    private static Path folder;

    private static KafkaBroker broker;
    private static KafkaConnect connect;
    private static SourceRig rig;
    private static int connectors;

    private final String name = "debezium" + connectors++;
    private Upstream origin;

    @BeforeAll
    static void start() throws Exception {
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
    }

    @AfterEach
    void forget() throws SQLException {
        rig.forgetAll();
        connect.delete(name);
        origin.close();
    }

    @Test
    void aTableWithAnotherKeyThanItsOriginsStopsTheSource() {
        origin.execute("CREATE TABLE seats (id INT PRIMARY KEY, seat INT NOT NULL); INSERT INTO seats VALUES (1, 0)");
        follow(Map.of(), "seats");
        rig.await("source", State.STOPPED, "the key of seats is (seat), but that of a record for it is {\"id\":1}");
    }

    @Test
    void soDoesCreatingAKeyThatExists() {
        origin.execute("""
                CREATE TABLE shifted (id INT PRIMARY KEY DEFERRABLE, n INT); ALTER TABLE shifted REPLICA IDENTITY FULL;
                INSERT INTO shifted VALUES (1, 1), (2, 2)""");
        follow(Map.of(), "shifted");
        rig.awaitSame(origin, "TABLE shifted ORDER BY 1");
        origin.execute("UPDATE shifted SET id = id + 1");
        rig.await("source", State.STOPPED, "creates a row whose key shifted has already");
        rig.awaitRows("TABLE shifted ORDER BY 1", "1 1", "2 2");
    }

    @Test
    void aLargeValueOutlastsUpdatesOfItsRowAndOfItsKeyAndAReset() {
        origin.execute("CREATE TABLE documents (id INT PRIMARY KEY, n INT, body TEXT);"
                + "INSERT INTO documents SELECT id, 0, " + LARGE + " || id FROM generate_series(1, 9) id");
        follow(
                Map.of(
                        "topic.creation.default.partitions", "3",
                        "topic.creation.default.replication.factor", "1",
                        "topic.creation.groups", "ends",
                        "topic.creation.ends.include", ".*transaction,notifications",
                        "topic.creation.ends.partitions", "1"),
                "documents");
        rig.awaitSame(origin, "TABLE documents ORDER BY 1");
        origin.execute("UPDATE documents SET id = id + 10; UPDATE documents SET n = 1");
        rig.awaitSame(origin, "TABLE documents ORDER BY 1");
        rig.admin.resetSource("source");
        origin.execute("UPDATE documents SET n = 2");
        rig.awaitSame(origin, "TABLE documents ORDER BY 1");
    }

    @Test
    void anArrayThatIsNullOrUnchangedStopsTheSource() {
        origin.execute("""
                CREATE TABLE vectors (id INT PRIMARY KEY, n INT, embedding FLOAT8[]);
                INSERT INTO vectors SELECT 1, 1, array_agg(random()) FROM generate_series(1, 768)""");
        follow(Map.of(), "vectors");
        rig.awaitRows("SELECT n FROM vectors", "1");
        origin.execute("UPDATE vectors SET n = 2");
        rig.await("source", State.STOPPED, "REPLICA IDENTITY FULL");
        rig.awaitRows("SELECT n FROM vectors WHERE embedding IS NOT NULL", "1");
    }

    @Test
    void whatIsSentAgainAfterALostConnectionLandsOnce() {
        origin.execute("CREATE TABLE events (n INT); CREATE TABLE drafts (id INT PRIMARY KEY, n INT, body TEXT);"
                + "INSERT INTO drafts SELECT 1, 1, " + LARGE);
        follow(Map.of("retriable.restart.connector.wait.ms", "100"), "events", "drafts");
        origin.execute("INSERT INTO events VALUES (0)");
        rig.awaitRows("TABLE events", "0");
        connect.stop(name);
        connect.resume(name);
        connect.awaitStreaming(name, origin);
        origin.execute("INSERT INTO events SELECT 1 FROM generate_series(1, 3); UPDATE drafts SET n = 2");
        origin.execute("DELETE FROM drafts");
        rig.awaitRows("SELECT count(*) FROM drafts", "0");

        origin.slots("pg_terminate_backend(active_pid, 5000)");
        origin.execute("INSERT INTO events VALUES (2)");
        rig.awaitRows("SELECT count(*) FROM events WHERE n = 2", "1");
        rig.awaitRows("TABLE events ORDER BY 1", "0", "1", "1", "1", "2");
        assertThat(broker.keys(name + ".public.events")).hasSizeGreaterThan(5);
    }

    @Test
    void aSecondSnapshotReplacesTheRowsAndTheSourceDoesNotStreamWithinTheFirst() {
        origin.execute("""
                CREATE TABLE stock (id INT PRIMARY KEY, n INT); INSERT INTO stock SELECT generate_series(1, 20000), 1;
                CREATE TABLE emptied (id INT PRIMARY KEY); INSERT INTO emptied VALUES (1)""");
        rig.declare(Map.of(name, connect.source(name, origin.login(), Optional.empty(), "stock", "emptied")));
        connect.connect(name, origin, Map.of());
        rig.await(name, State.STREAMING, "");
        assertThat(rig.query("SELECT count(*) FROM stock")).containsExactly(List.of("20000"));

        connect.takeAnotherSnapshot(name, origin, "DELETE FROM stock WHERE id > 2; DELETE FROM emptied");
        rig.awaitRows("SELECT count(*) FROM stock", "2");
        assertThat(rig.query("TABLE emptied")).isEmpty();

        connect.takeAnotherSnapshot(name, origin, "DELETE FROM stock");
        rig.await(name, State.STOPPED, "has no row of any of the source's tables");
        assertThat(rig.query("TABLE stock")).hasSize(2);
    }

    @Test
    void snapshotsThatASignalAsksForOnlyUpsert() {
        String signal = """
                INSERT INTO signals VALUES ('%1$s', 'execute-snapshot',
                '{"type": "%1$s", "data-collections": ["public.refreshed"],
                  "additional-conditions": [{"data-collection": "public.refreshed", "filter": "%2$s"}]}')""";
        origin.execute("""
                CREATE TABLE refreshed (id INT PRIMARY KEY, n INT); INSERT INTO refreshed VALUES (1, 1), (2, 2), (3, 3);
                CREATE TABLE signals (id TEXT PRIMARY KEY, type TEXT, data TEXT)""");
        follow(Map.of("signal.data.collection", "public.signals"), "refreshed");
        rig.awaitSame(origin, "TABLE refreshed ORDER BY 1");

        origin.execute(signal.formatted("incremental", "id = 1"));
        eventually(() -> assertThat(rig.status("source").changes()).isEqualTo(4));
        origin.execute(signal.formatted("blocking", "SELECT * FROM refreshed WHERE id = 2"));
        eventually(() -> assertThat(rig.status("source").changes()).isEqualTo(5));
        origin.execute("UPDATE refreshed SET n = 0 WHERE id = 3");
        rig.awaitSame(origin, "TABLE refreshed ORDER BY 1");
    }

    @Test
    void aTableThatHasNoTopicYetIsEmpty() {
        origin.execute("CREATE TABLE unused (id INT PRIMARY KEY)");
        follow(Map.of(), "unused");
        rig.await("source", State.STREAMING, "no topic yet: " + name + ".public.unused");
        origin.execute("INSERT INTO unused VALUES (1)");
        rig.awaitRows("TABLE unused", "1");
    }

    @Test
    void aTableThatTheConnectorCapturesOnlyLaterStopsTheSourceUntilThereIsASnapshotOfIt() {
        origin.execute("""
                CREATE TABLE other AS SELECT 1 AS id;
                CREATE TABLE latecomer (id INT PRIMARY KEY); INSERT INTO latecomer VALUES (1)""");
        connect.connect(name, origin, Map.of("table.include.list", "public.other"));
        connect.awaitStreaming(name, origin);
        eventually(() -> assertThat(broker.keys(name + ".transaction")).isNotEmpty());
        follow(Map.of(), "latecomer");
        origin.execute("INSERT INTO latecomer VALUES (2)");
        rig.await("source", State.STOPPED, "no complete snapshot of " + name + ".public.latecomer");
        assertThat(rig.query("TABLE latecomer")).isEmpty();

        connect.takeAnotherSnapshot(name, origin, "");
        connect.awaitStreaming(name, origin);
        eventually(() -> assertThat(broker.keys(name + ".public.latecomer")).hasSizeGreaterThan(1));
        rig.admin.resetSource("source");
        rig.awaitSame(origin, "TABLE latecomer ORDER BY 1");
    }

    @Test
    void aSnapshotOnASlotThatExistsLandsOnlyWithTheTransactionsThatItOverlaps() throws Exception {
        String total = "SELECT (SELECT sum(n) FROM debit) + (SELECT sum(n) FROM credit)";
        origin.execute("""
                CREATE TABLE debit (id INT PRIMARY KEY, n INT); INSERT INTO debit VALUES (1, 0);
                CREATE TABLE credit (id INT PRIMARY KEY, n INT); INSERT INTO credit VALUES (1, 0)""");
        followWithAGate("public.debit,public.gate,public.credit", "debit", "credit");
        rig.awaitRows(total, "0");

        try (Connection reader = rig.cluster.connect(0);
                var _ = new Repeater(
                        _ -> assertThat(Postgres.query(reader, total)).containsExactly(List.of("0")))) {
            snapshotOnTheSameSlot("""
                    DO $$ BEGIN FOR i IN 1..2000 LOOP
                        UPDATE debit SET n = n - 1; UPDATE credit SET n = n + 1; COMMIT;
                    END LOOP; END $$""");
            rig.awaitSame(origin, "TABLE debit");
        }
    }

    @Test
    void andStopsTheSourceIfATableWithoutAKeyCouldHaveARowTwice() throws Exception {
        origin.execute("CREATE TABLE entries AS SELECT 1 AS n");
        followWithAGate("public.gate,public.entries", "entries");
        rig.awaitRows("TABLE entries", "1");

        snapshotOnTheSameSlot("INSERT INTO entries VALUES (2)");

        rig.await("source", State.STOPPED, "was inserted during the snapshot, which has one just like it");
        rig.awaitRows("TABLE entries", "1");
    }

    @Test
    void orIfAPartitionIsAttachedAfterItsTableWasRead() throws Exception {
        origin.execute("""
                CREATE TABLE split (id INT PRIMARY KEY) PARTITION BY LIST (id);
                CREATE TABLE one PARTITION OF split FOR VALUES IN (1); INSERT INTO one VALUES (1);
                CREATE TABLE two (id INT PRIMARY KEY); INSERT INTO two VALUES (2)""");
        followWithAGate("public.split,public.gate", "split");
        rig.awaitRows("TABLE split", "1");

        snapshotOnTheSameSlot("ALTER TABLE split ATTACH PARTITION two FOR VALUES IN (2)");

        rig.await("source", State.STOPPED, "altered during the connector's snapshot");
    }

    @Test
    void aNewColumnIsFilledBeforeItGoesLiveAndOnlyWhereItHasAValue() {
        origin.execute("""
                CREATE TABLE growing (id INT PRIMARY KEY, n INT, body TEXT); CREATE TABLE keyless (n INT, body TEXT);
                INSERT INTO growing VALUES (1, 0, %s), (2, 0, 'old'), (3, 0, NULL), (4, 0, 'gone');
                INSERT INTO keyless VALUES (1, 'one'), (1, NULL)""".formatted(LARGE));
        follow(Map.of(), "growing", "keyless");
        rig.await("source", State.STREAMING, "");
        origin.execute(
                "UPDATE growing SET n = 1; UPDATE growing SET body = 'new' WHERE id = 2; DELETE FROM growing WHERE id = 4");
        rig.awaitRows("SELECT sum(n) FROM growing", "3");
        long before = rig.status("source").changes();

        rig.cluster.apply(GRAPH.replace("/* more */", ", body TEXT"), "--hold");
        rig.awaitRows("SELECT (SELECT count(body) FROM held.growing), count(body) FROM held.keyless", "2 1");
        eventually(() -> assertThat(rig.cluster.shunt("promote").exit()).isZero());

        for (String rows : List.of("TABLE growing ORDER BY 1", "TABLE keyless ORDER BY 2")) {
            assertThat(rig.query(rows)).isEqualTo(origin.query(rows));
        }
        assertThat(rig.status("source").changes()).isEqualTo(before + 3);
    }

    /** A snapshot reads the tables in this order, and can be held up at the table gate. */
    private void followWithAGate(String order, String... tables) {
        origin.execute("CREATE TABLE gate AS SELECT 1 AS id");
        follow(
                Map.of(
                        "table.include.list", order,
                        "max.batch.size", "100",
                        "poll.interval.ms", "10",
                        "snapshot.select.statement.overrides", "public.gate",
                        "snapshot.select.statement.overrides.public.gate",
                                "SELECT id FROM gate, pg_advisory_xact_lock(1)"),
                tables);
    }

    private void snapshotOnTheSameSlot(String atTheGate) throws SQLException {
        connect.stop(name);
        connect.forgetOffsets(name);
        try (Connection keeper = origin.connect()) {
            Postgres.execute(keeper, "SELECT pg_advisory_lock(1)");
            connect.resume(name);
            eventually(() -> assertThat(
                            origin.query(
                                    "SELECT 1 FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory'"))
                    .isNotEmpty());
            origin.execute(atTheGate);
        }
    }

    private void follow(Map<String, String> settings, String... tables) {
        connect.connect(name, origin, settings);
        connect.awaitStreaming(name, origin);
        rig.declare(Map.of("source", connect.source(name, origin.login(), Optional.empty(), tables)));
    }
}
