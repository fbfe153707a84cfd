package dev.shunt.cluster;

import static dev.shunt.testing.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.replica.files.Disk;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** COPYs that travel as files. Each is one batch, and a view shows whether a batch is whole. */
class LoadIT {
    private static final int NODES = 4;
    private static final int ROWS = 30_000;
    private static final long KEYS_PER_BATCH = 10_000_000;
    private static final String PADDING = "x".repeat(100);

    private static final AtomicLong LAST_BATCH = new AtomicLong();

    @TempDir
    static Path folder;

    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.start(folder, NODES, "--shards", "8", "--memory", "1g");
        cluster.apply("""
                CREATE TABLE items (id BIGINT PRIMARY KEY, batch BIGINT NOT NULL, n BIGINT NOT NULL, note TEXT);
                CREATE MATERIALIZED VIEW batches AS SELECT batch, count(*) AS items, sum(n) AS total FROM items GROUP BY batch;
                """);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aCopyTooLargeForMemoryCommitsAndItsFilesGo() throws Exception {
        int rows = 500_000;
        List<Path> earlier = files(1);
        try (Connection connection = cluster.connect(0)) {
            assertWhole(copy(connection, rows), rows);
        }
        eventually(() -> assertThat(filesSince(earlier, 1)).isEmpty());
    }

    @Test
    void aTransactionReadsWhatItCopiedAndTheLastChangeOfAKeyWins() throws Exception {
        try (Connection connection = cluster.connect(1)) {
            connection.setAutoCommit(false);
            long batch = copy(connection, ROWS);
            long key = batch * KEYS_PER_BATCH + 1;
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY items FROM STDIN", new StringReader(key + "\t" + batch + "\t1\tlater\n"));
            assertThat(Postgres.query(connection, "SELECT note FROM items WHERE id IN (%d)".formatted(key)))
                    .containsExactly(List.of("later"));
            connection.commit();
            assertWhole(batch, ROWS);
        }
    }

    @Test
    void aWriteThatReadAKeyConflictsWithALoadOfIt() throws Exception {
        try (Connection loader = cluster.connect(0);
                Connection updater = cluster.connect(1);
                Statement update = updater.createStatement()) {
            long batch = copy(loader, 1);
            updater.setAutoCommit(false);
            update.execute("UPDATE items SET n = n + 1 WHERE id = " + (batch * KEYS_PER_BATCH + 1));
            copy(loader, batch, ROWS);

            assertThatThrownBy(updater::commit).hasFieldOrPropertyWithValue("SQLState", "40001");
            assertWhole(batch, ROWS);
        }
    }

    @Test
    void damagedFilesAreReadFromOtherNodes() throws Exception {
        try (Connection connection = cluster.connect(0)) {
            List<Path> earlier = files(2);
            connection.setAutoCommit(false);
            long batch = copy(connection, 4 * ROWS);
            for (Path file : filesSince(earlier, 2)) {
                byte[] contents = Files.readAllBytes(file);
                contents[contents.length / 2] ^= 1;
                Files.write(file, contents);
            }
            connection.commit();

            assertWhole(batch, 4 * ROWS);
            assertThat(Files.readString(cluster.folderOf(2).resolve("node.log")))
                    .contains("it is damaged");
        }
    }

    @Test
    @Tag("long")
    void loadsAreWholeAndNoneIsLostWhileNodesAreKilledAndWiped() throws Exception {
        Set<Long> acknowledged = ConcurrentHashMap.newKeySet();
        long before = LAST_BATCH.get();
        var over = new AtomicBoolean();
        try (var threads = Executors.newCachedThreadPool()) {
            var clients = new ArrayList<Future<?>>();
            for (int node = 0; node < NODES; node++) {
                clients.add(threads.submit(until(over, node, connection -> acknowledged.add(copy(connection, ROWS)))));
            }
            clients.add(threads.submit(until(over, 0, connection -> wholeBatchesAfter(before, connection))));
            try {
                strike(acknowledged, List.of(1), List.of());
                strike(acknowledged, List.of(2), List.of(2));
                strike(acknowledged, List.of(0, 1, 2, 3), List.of());
                strike(acknowledged, List.of(0), List.of(0));
                strike(acknowledged, List.of(0, 1, 2, 3), List.of(3));
            } finally {
                over.set(true);
            }
            for (Future<?> client : clients) {
                client.get();
            }
        }
        try (Connection connection = cluster.connect(0)) {
            flush(connection);
            assertThat(wholeBatchesAfter(before, connection)).containsAll(acknowledged);
        }
    }

    /** Kills just after an acknowledgement, when no checkpoint holds that load yet, and waits until all is mended. */
    private static void strike(Set<Long> acknowledged, List<Integer> killed, List<Integer> wiped) throws Exception {
        int before = acknowledged.size();
        eventually(() -> assertThat(acknowledged.size()).isGreaterThan(before + NODES));
        var victims = new ArrayList<ProcessHandle>();
        killed.forEach(node -> victims.add(ProcessHandle.of(cluster.pid(node)).orElseThrow()));
        victims.forEach(ProcessHandle::destroyForcibly);
        victims.forEach(victim -> victim.onExit().join());
        for (int node : wiped) {
            Disk.delete(cluster.folderOf(node));
        }
        cluster.up();
        eventually(() -> assertThat(cluster.status().healthy()).isTrue());
    }

    private interface Work {
        void run(Connection connection) throws SQLException;
    }

    /** Failures of the connection, and those that a client is told to expect, only make it connect again. */
    private static Callable<Void> until(AtomicBoolean over, int node, Work work) {
        return () -> {
            while (!over.get()) {
                try (Connection connection = cluster.connect(node)) {
                    work.run(connection);
                } catch (SQLException e) {
                    assertThat(e.getSQLState()).as(e.toString()).matches("08...|40001|40003|57P03");
                }
                Thread.sleep(200);
            }
            return null;
        };
    }

    private static List<Long> wholeBatchesAfter(long before, Connection connection) throws SQLException {
        List<List<String>> batches =
                Postgres.query(connection, "SELECT batch, items, total FROM batches WHERE batch > " + before);
        batches.forEach(batch -> assertThat(batch.subList(1, 3)).isEqualTo(totals(ROWS)));
        return batches.stream().map(batch -> Long.valueOf(batch.getFirst())).toList();
    }

    private static void assertWhole(long batch, int rows) throws SQLException {
        try (Connection connection = cluster.connect(3)) {
            flush(connection);
            assertThat(Postgres.query(connection, "SELECT items, total FROM batches WHERE batch = " + batch))
                    .containsExactly(totals(rows));
        }
    }

    private static List<String> totals(long rows) {
        return List.of(Long.toString(rows), Long.toString(rows * (rows + 1) / 2));
    }

    private static void flush(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("FLUSH");
        }
    }

    private static long copy(Connection connection, int rows) throws SQLException {
        long batch = LAST_BATCH.incrementAndGet();
        copy(connection, batch, rows);
        return batch;
    }

    private static void copy(Connection connection, long batch, int rows) throws SQLException {
        CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY items FROM STDIN");
        for (int n = 1; n <= rows; n++) {
            byte[] line =
                    ((batch * KEYS_PER_BATCH + n) + "\t" + batch + "\t" + n + "\t" + PADDING + "\n").getBytes(UTF_8);
            copy.writeToCopy(line, 0, line.length);
        }
        copy.endCopy();
    }

    private static List<Path> files(int node) {
        try {
            return Disk.list(cluster.folderOf(node).resolve("loads")).stream()
                    .filter(Files::isRegularFile)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Path> filesSince(List<Path> earlier, int node) {
        return files(node).stream().filter(file -> !earlier.contains(file)).toList();
    }
}
