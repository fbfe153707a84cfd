package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.FileBackup;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.backup.BackupFolder;
import dev.shunt.backup.BackupRun;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Repeater;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every change inserts a new row, so a source that has counted as many changes as there are rows had each just once. */
@Tag("long")
class SourceBackupIT {
    private static final String GRAPH = """
            CREATE TABLE orders (id BIGINT PRIMARY KEY);
            CREATE TABLE scans (id BIGINT PRIMARY KEY);
            """;

    @TempDir
    private Path folder;

    @Test
    void aRestoredClusterFollowsOnFromItsBackupsPointAndLeavesTheOriginalsSlotAlone() throws Exception {
        String withSlots = folder.resolve("with").toString();
        String withoutSlots = folder.resolve("without").toString();
        try (var upstream = new Upstream();
                var broker = new KafkaBroker(folder.resolve("kafka"));
                Producer<String, String> producer = broker.producer(Map.of());
                SourceRig original = rig("original", 3)) {
            broker.createTopic("scans", 2);
            upstream.execute("CREATE TABLE orders (id BIGINT PRIMARY KEY)");
            // This gives the tables other numbers than a restore will.
            original.cluster.apply(
                    "CREATE TABLE earlier (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW n AS SELECT count(*) AS n FROM earlier;");
            original.cluster.apply(GRAPH, "--allow-data-loss");
            original.declare(Map.of(
                    "orders", upstream.source(Optional.empty(), "orders"),
                    "scans", SourceRig.topic(broker, "scans", SourceSpec.Format.JSON, Optional.empty())));
            original.await("orders", State.STREAMING, "");
            var changes = new Repeater(round -> {
                upstream.execute("INSERT INTO orders VALUES (" + round + ")");
                producer.send(new ProducerRecord<>("scans", "{\"id\": " + round + "}"))
                        .get();
            });
            try (changes) {
                eventually(() -> assertThat(original.status("scans").changes()).isGreaterThan(200));
                assertThat(original.cluster
                                .shunt("backup", withSlots, "--keep-slots")
                                .out())
                        .contains("Kept slot");
                assertThat(original.cluster.shunt("backup", withoutSlots).exit())
                        .isZero();
            }

            try (SourceRig restored = rig("restored", 1)) {
                assertThat(restored.cluster.shunt("restore", withSlots).out()).contains("Restored source orders");
                awaitEachOnce(restored, changes.rounds());
            }
            try (SourceRig restored = rig("slotless", 1)) {
                assertThat(restored.cluster.shunt("restore", withoutSlots).exit())
                        .isZero();
                restored.await("orders", State.STOPPED, "reset-source");
                restored.admin.resetSource("orders");
                restored.awaitSame(upstream, "SELECT count(*) FROM orders");
            }
            awaitEachOnce(original, changes.rounds());
            upstream.execute("DELETE FROM orders");
            original.awaitRows("SELECT id FROM orders");
        }
    }

    @Test
    void aColumnThatWasDroppedAndAddedAgainJustBeforeTheBackupIsFilled() throws Exception {
        String wide = "CREATE TABLE orders (id BIGINT PRIMARY KEY, size INT);";
        String backup = folder.resolve("backup").toString();
        try (var upstream = new Upstream();
                SourceRig original = rig("original", 1);
                SourceRig restored = rig("restored", 1)) {
            upstream.execute(wide + "INSERT INTO orders VALUES (1, 7)");
            var sources = Map.of("orders", upstream.source(Optional.empty(), "orders"));
            original.cluster.apply(wide);
            original.declare(sources);
            original.await("orders", State.STREAMING, "");
            original.declare(Map.of());
            original.cluster.apply(wide.replace(", size INT", ""), "--allow-data-loss");
            original.cluster.apply(wide);
            assertThat(original.cluster.shunt("backup", backup, "--keep-slots").exit())
                    .isZero();

            assertThat(restored.cluster.shunt("restore", backup).exit()).isZero();
            restored.declare(sources);
            restored.await("orders", State.STREAMING, "");
            assertThat(restored.query("TABLE orders")).isEqualTo(upstream.query("TABLE orders"));
        }
    }

    @Test
    void aBackupThatIsRunAgainDropsTheSlotsOfOneThatWasKilled() throws Exception {
        Path backup = folder.resolve("backup");
        try (var upstream = new Upstream();
                SourceRig original = rig("original", 1)) {
            upstream.execute(GRAPH);
            original.cluster.apply(GRAPH);
            original.declare(Map.of("orders", upstream.source(Optional.empty(), "orders")));
            original.await("orders", State.STREAMING, "");
            var killed = new BackupRun(original.admin, new BackupFolder(backup), line -> {
                throw new InternalError(line);
            });
            assertThatThrownBy(() -> killed.takeFiles(1, true, Optional.empty()))
                    .hasMessageContaining("shunt_backup_");
            String slots = "SELECT 1 FROM pg_replication_slots WHERE slot_name LIKE 'shunt_backup_%s%%'"
                    .formatted(Files.readString(backup.resolve(FileBackup.UNFINISHED)));
            assertThat(upstream.query(slots)).hasSize(1);

            assertThat(original.cluster
                            .shunt("backup", backup.toString(), "--files", "--keep-slots")
                            .exit())
                    .isZero();
            assertThat(upstream.query(slots)).isEmpty();
        }
    }

    private static void awaitEachOnce(SourceRig rig, long rows) {
        for (String name : List.of("orders", "scans")) {
            rig.awaitRows("SELECT count(*) FROM " + name, Long.toString(rows));
            eventually(() -> assertThat(rig.status(name).lag()).isPresent());
            assertThat(rig.status(name).changes()).as(name).isEqualTo(rows);
        }
    }

    private SourceRig rig(String name, int nodes) {
        return new SourceRig(LocalCluster.start(folder.resolve(name), nodes));
    }
}
