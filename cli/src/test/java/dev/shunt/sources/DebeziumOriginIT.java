package dev.shunt.sources;

import static dev.shunt.testing.BrokenPromise.promised;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.testing.BrokenPromise;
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
import org.junitpioneer.jupiter.ExpectedToFail;

/** What no record of a real connector tells, and only its origin could. A case's table, connector and source have one name. */
class DebeziumOriginIT {
    @TempDir
    private static Path folder;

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
        rig.cluster.apply("""
                CREATE TABLE skipped (id INT PRIMARY KEY); CREATE TABLE misfiled (id INT PRIMARY KEY, v INT);
                CREATE TABLE parted (id INT PRIMARY KEY); CREATE TABLE bounded (id INT PRIMARY KEY, v INT[]);""");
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
    @ExpectedToFail(
            value = "Nothing shows the changes that a connector skips when its offset is advanced by hand",
            withExceptions = BrokenPromise.class)
    void anOffsetThatIsAdvancedLosesNoRow() {
        capture("skipped", "(id INT PRIMARY KEY)", Map.of());
        follow(connect.addressOf(name));

        connect.stop(name);
        origin.execute("INSERT INTO skipped VALUES (2)");
        connect.advance(name, Long.parseLong(origin.value("SELECT pg_current_wal_insert_lsn() - '0/0'")));
        connect.resume(name);
        connect.awaitStreaming(name, origin);

        expectTheSameRowsOrAStop("id");
    }

    @Test
    @ExpectedToFail(
            value = "A source trusts the settings that it was shown, though the connector runs with others",
            withExceptions = BrokenPromise.class)
    void aConnectorThatDiffersFromItsFileReplacesNoNull() throws IOException {
        capture(
                "misfiled",
                "(id INT PRIMARY KEY, v INT DEFAULT 5)",
                Map.of("value.converter.replace.null.with.default", "true"));
        String shown = Json.write(KafkaConnect.settings(name, origin, KafkaConnect.FAITHFUL));
        follow(Files.writeString(folder.resolve("misfiled.json"), shown).toString());

        origin.execute("INSERT INTO misfiled VALUES (2, NULL)");

        expectTheSameRowsOrAStop("id, v");
    }

    @Test
    @ExpectedToFail(
            value = "Only the server's statistics tell of a partition that comes and goes between two heartbeats",
            withExceptions = BrokenPromise.class)
    void aPartitionThatComesAndGoesLeavesNoRow() {
        capture("parted", """
                (id INT PRIMARY KEY) PARTITION BY LIST (id);
                CREATE TABLE lasting PARTITION OF parted FOR VALUES IN (1, 9)""", Map.of());
        follow(connect.addressOf(name));

        // The statistics miss it, as they do after a crash or a reset.
        origin.execute("SET track_counts = off");
        origin.execute(
                "CREATE TABLE brief PARTITION OF parted FOR VALUES IN (2); INSERT INTO parted VALUES (2); DROP TABLE brief");

        expectTheSameRowsOrAStop("id");
    }

    @Test
    @ExpectedToFail(value = "Debezium sends an array without its bounds", withExceptions = BrokenPromise.class)
    void anArrayThatBeginsAtZeroIsNotShifted() {
        capture("bounded", "(id INT PRIMARY KEY, v INT[])", Map.of());
        follow(connect.addressOf(name));

        origin.execute("INSERT INTO bounded VALUES (2, '[0:1]={5,6}')");

        expectTheSameRowsOrAStop("id, v[1]");
    }

    private void capture(String table, String definition, Map<String, String> settings) {
        name = table;
        origin.execute("CREATE TABLE %1$s %2$s; INSERT INTO %1$s VALUES (1)".formatted(name, definition));
        connect.connect(name, origin, settings);
        connect.awaitStreaming(name, origin);
    }

    private void follow(String connector) {
        rig.declare(Map.of(name, connect.sourceAt(connector, name, Optional.empty(), name)));
        rig.awaitSame(origin, "TABLE " + name);
    }

    /** A later row shows that the source has passed all that came before. */
    private void expectTheSameRowsOrAStop(String columns) {
        origin.execute("INSERT INTO " + name + " VALUES (9)");
        eventually(() -> assertThat(rig.status(name))
                .matches(status -> status.state() == State.STOPPED
                        || rig.query("SELECT id FROM " + name).contains(List.of("9"))));
        String sql = "SELECT %s FROM %s ORDER BY id".formatted(columns, name);
        List<List<String>> here = rig.query(sql);
        List<List<String>> there = origin.query(sql);
        SourceStatus last = rig.status(name);
        // Any restart of the connector may happen to fall within a heartbeat, and that stop names another cause.
        if (last.state() != State.STOPPED || last.detail().contains("started again within")) {
            promised(() -> assertThat(here).isEqualTo(there));
        }
    }
}
