package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

/** What no record of a real connector tells, and only its origin could. A case's table, connector and source have one name. */
class DebeziumOriginIT {
    @TempDir
    private static Path folder;

    private static String graph = """
                CREATE TABLE blind (id INT PRIMARY KEY); CREATE TABLE disputed (id INT PRIMARY KEY, v INT[]);
                CREATE TABLE moved (id INT PRIMARY KEY);
                CREATE TABLE skipped (id INT PRIMARY KEY); CREATE TABLE misfiled (id INT PRIMARY KEY, v INT);
                CREATE TABLE parted (id INT PRIMARY KEY); CREATE TABLE bounded (id INT PRIMARY KEY, v INT[]);
                CREATE TABLE lengthy (id INT PRIMARY KEY, v INT[], j JSONB);
                CREATE TABLE aged (id INT PRIMARY KEY /* aged */); CREATE TABLE valued (id INT PRIMARY KEY /* valued */);
                CREATE VIEW tally AS SELECT count(*) AS n FROM blind;""";

    private static KafkaBroker broker;
    private static KafkaConnect connect;
    private static SourceRig rig;

    private Upstream origin;
    private String name;

    @BeforeAll
    static void start() throws IOException {
        broker = new KafkaBroker(folder.resolve("kafka"));
        connect = new KafkaConnect(broker, folder.resolve("connect"));
        rig = new SourceRig(LocalCluster.start(folder, 1));
        rig.cluster.apply(graph);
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
    void dropOrigin() throws SQLException {
        connect.delete(name);
        origin.close();
    }

    @Test
    void anOffsetThatIsAdvancedLosesNoRow() {
        capture("skipped", "(id INT PRIMARY KEY)", Map.of());
        follow(connect.addressOf(name));

        int id = 2;
        skipAnInsertion(id);
        // A restart that happens to fall within a heartbeat stops the source for another reason, and so shows nothing.
        while (id < 5 && rig.status(name).detail().contains("started again within")) {
            connect.takeAnotherSnapshot(name, origin, "");
            connect.awaitStreaming(name, origin);
            rig.admin.resetSource(name);
            rig.awaitSame(origin, "TABLE skipped ORDER BY id");
            skipAnInsertion(++id);
        }

        assertThat(rig.status(name).detail())
                .contains("row (%d) of skipped is at the origin, but was never sent".formatted(id));
    }

    @Test
    void nothingLandsBehindASlotThatWasAdvanced() {
        capture("moved", "(id INT PRIMARY KEY)", Map.of());
        follow(connect.addressOf(name));

        connect.stop(name);
        eventually(() -> assertThat(origin.slots("active")).containsExactly(List.of("f")));
        // A slot goes no further than what has been flushed.
        origin.execute("SET synchronous_commit = on; INSERT INTO moved VALUES (2)");
        origin.slots("pg_replication_slot_advance(slot_name, pg_current_wal_lsn())");
        origin.execute("INSERT INTO moved VALUES (3)");
        connect.resume(name);

        // If the server has just logged its running transactions, the slot's restart_lsn has moved too, and the
        // connector fails.
        eventually(() ->
                assertThat(rig.status(name).state() + connect.status(name)).containsAnyOf("STOPPED{", "FAILED"));
        assertThat(rig.query("TABLE moved")).containsExactly(List.of("1"));
    }

    @Test
    void aConnectorThatDiffersFromItsFileReplacesNoNull() throws IOException {
        capture(
                "misfiled",
                "(id INT PRIMARY KEY, v INT DEFAULT 5)",
                Map.of("value.converter.replace.null.with.default", "true"));
        String shown = Json.write(KafkaConnect.settings(name, origin, KafkaConnect.FAITHFUL));
        follow(Files.writeString(folder.resolve("misfiled.json"), shown).toString());

        origin.execute("INSERT INTO misfiled VALUES (2, NULL)");

        rig.await(name, State.STOPPED, "row (2) of misfiled has other values at the origin");
    }

    @Test
    void aPartitionThatComesAndGoesLeavesNoRow() {
        capture("parted", """
                (id INT PRIMARY KEY) PARTITION BY LIST (id);
                CREATE TABLE lasting PARTITION OF parted FOR VALUES IN (1, 9)""", Map.of());
        follow(connect.addressOf(name));

        // The statistics miss it, as they do after a crash or a reset.
        origin.execute("SET track_counts = off");
        origin.execute(
                "CREATE TABLE brief PARTITION OF parted FOR VALUES IN (2); INSERT INTO parted VALUES (2); DROP TABLE brief");

        rig.await(name, State.STOPPED, "row (2) of parted is not at the origin");
    }

    @Test
    void anArrayThatBeginsAtZeroIsNotShifted() {
        capture("bounded", "(id INT PRIMARY KEY, v INT[])", Map.of());
        follow(connect.addressOf(name));

        origin.execute("INSERT INTO bounded VALUES (2, '[0:1]={5,6}')");

        rig.await(name, State.STOPPED, "change that value there");
    }

    @Test
    void aDifferenceEndsFreshnessBeforeTheStreamHasProvedIt() {
        // The comparison is told of an end of the log that no heartbeat reaches.
        origin.execute("""
                CREATE FUNCTION public.pg_current_wal_insert_lsn() RETURNS pg_lsn RETURN pg_catalog.pg_current_wal_insert_lsn() + 1e15;
                ALTER ROLE %s IN DATABASE %s SET search_path = public, pg_catalog""".formatted(origin.login().get("user"), origin.value("SELECT current_database()")));
        capture("disputed", "(id INT PRIMARY KEY, v INT[])", Map.of());
        follow(connect.addressOf(name));

        origin.execute("INSERT INTO disputed VALUES (2, '[0:1]={5,6}')");

        rig.await(name, State.RETRYING, "a row differs");
    }

    @Test
    void anArrayAndADocumentOfManyPartsLandWhole() {
        capture("lengthy", "(id INT PRIMARY KEY, v INT[], j JSONB)", Map.of());
        follow(connect.addressOf(name));

        origin.execute("INSERT INTO lengthy SELECT 2, array_agg(n), jsonb_agg(n) FROM generate_series(1, 20000) n");

        rig.awaitSame(origin, "TABLE lengthy ORDER BY id");
    }

    @Test
    void aSourceWithoutALoginStopsAndKeepsItsPosition() throws Exception {
        capture("blind", "(id INT PRIMARY KEY)", Map.of());
        follow(connect.addressOf(name));

        Map<String, Object> asInTheLastRelease = Map.of("connector", connect.addressOf(name));
        rig.declare(Map.of(name, connect.sourceWith(asInTheLastRelease, name, Optional.empty(), name)));
        rig.await(name, State.STOPPED, "needs a read-only login");
        origin.execute("INSERT INTO blind VALUES (2)");
        broker.deleteRecordsBefore("blind.public.blind", 1);

        follow(connect.addressOf(name));
        assertThat(rig.status(name).changes()).isEqualTo(2);
    }

    @Test
    void aNewColumnIsNullWhereRecordsHaveExpired() throws Exception {
        addAColumnAfterAnExpiry("aged", "v INT");

        origin.execute("INSERT INTO aged VALUES (3, 8)");

        rig.awaitSame(origin, "TABLE aged ORDER BY id");
    }

    @Test
    void unlessTheOriginHasValuesThere() throws Exception {
        addAColumnAfterAnExpiry("valued", "v INT DEFAULT 5");

        rig.await(name, State.STOPPED, "has lost its oldest records");
    }

    private void addAColumnAfterAnExpiry(String table, String column) throws Exception {
        capture(table, "(id INT PRIMARY KEY)", Map.of());
        follow(connect.addressOf(name));
        origin.execute("ALTER TABLE %1$s ADD %2$s; INSERT INTO %1$s VALUES (2, 7)".formatted(name, column));
        rig.awaitRows("SELECT count(*) FROM " + name, "2");
        broker.deleteRecordsBefore(name + ".public." + name, 1);
        graph = graph.replace("/* " + name + " */", ", v INT");
        rig.cluster.apply(graph);
    }

    @Test
    void aViewThatTurnsToANewSourceWaitsForItsSnapshot() throws SQLException {
        capture("counted", "(id INT PRIMARY KEY)", Map.of());
        Map<String, Object> settings = Map.of("connector", connect.addressOf(name), "origin", origin.login());
        graph = graph.replace("FROM blind;", "FROM counted; CREATE TABLE counted (id INT PRIMARY KEY);");

        rig.apply(graph, Map.of(name, connect.sourceWith(settings, name, Optional.empty(), name)));

        assertThat(rig.queryAtOnce("TABLE tally")).containsExactly(List.of("1"));
    }

    private void skipAnInsertion(int id) {
        connect.stop(name);
        origin.execute("INSERT INTO skipped VALUES (" + id + ")");
        connect.advance(name, Long.parseLong(origin.value("SELECT pg_current_wal_insert_lsn() - '0/0'")));
        connect.resume(name);
        connect.awaitStreaming(name, origin);
        rig.await(name, State.STOPPED, "");
    }

    private void capture(String table, String definition, Map<String, String> settings) {
        name = table;
        origin.execute("CREATE TABLE %1$s %2$s; INSERT INTO %1$s VALUES (1)".formatted(name, definition));
        connect.connect(name, origin, settings);
        connect.awaitStreaming(name, origin);
    }

    private void follow(String connector) {
        Map<String, Object> settings = Map.of("connector", connector, "origin", origin.login());
        rig.declare(Map.of(name, connect.sourceWith(settings, name, Optional.empty(), name)));
        rig.awaitSame(origin, "TABLE " + name);
    }
}
