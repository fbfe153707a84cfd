package dev.shunt.cluster;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** UPDATEs and DELETEs of more rows than a node could hold in memory, or list in a commit. */
class LargeTransactionIT {
    private static final int ROWS = 300_000;
    private static final String REPEATABLE_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
    private static final String GRAPH = """
            CREATE TABLE items (id BIGINT PRIMARY KEY, n BIGINT NOT NULL);
            CREATE TABLE notes (id BIGINT PRIMARY KEY);
            CREATE MATERIALIZED VIEW total AS SELECT count(*) AS items, sum(n) AS n FROM items;
            """;

    /** With one shard, the view "costly" takes seconds over a million high keys, however many cores there are. */
    private static final String SLOW_GRAPH = GRAPH + """
            CREATE MATERIALIZED VIEW costly AS SELECT count(md5(repeat(id::text, (id / 1000000)::int * 200))) FROM items;
            """;

    @TempDir
    static Path folder;

    private static LocalCluster cluster;

    private Connection large;
    private Connection other;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.start(folder, 1, "--memory", "1g");
        cluster.apply(GRAPH);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** The table has even keys, so that others can write between them. */
    @BeforeEach
    void fill() throws Exception {
        connectAndFill(cluster);
    }

    private void connectAndFill(LocalCluster target) throws Exception {
        large = target.connect(0);
        other = target.connect(0);
        Postgres.execute(large, "DELETE FROM items");
        copy(large, 0, ROWS);
    }

    @AfterEach
    void disconnect() throws SQLException {
        large.close();
        other.close();
    }

    @Test
    void writesAndLoadsOfTheKeysInBetweenDoNotConflictWithAPurge() throws Exception {
        Postgres.execute(large, "BEGIN; DELETE FROM items WHERE id >= 20");
        Postgres.execute(other, "INSERT INTO items VALUES (2, 5), (200001, 1)");
        copy(other, 1, 60_000);
        Postgres.execute(large, "COMMIT");
        assertTotal(10 + 1 + 60_000, 14 + 1 + 60_000);
    }

    @Test
    void aWriteOrALoadOfOneOfItsKeysFailsALargeUpdate() throws Exception {
        Postgres.execute(large, "BEGIN; UPDATE items SET n = n + 1");
        Postgres.execute(other, "INSERT INTO items VALUES (500000, 7)");
        assertThatThrownBy(() -> Postgres.execute(large, "COMMIT")).hasFieldOrPropertyWithValue("SQLState", "40001");

        Postgres.execute(large, "BEGIN; UPDATE items SET n = n + 1");
        copy(other, 2 * ROWS - 2, 60_000);
        assertThatThrownBy(() -> Postgres.execute(large, "COMMIT")).hasFieldOrPropertyWithValue("SQLState", "40001");
        assertTotal(ROWS + 59_999, ROWS + 59_999 + 6);
    }

    @Test
    void aLargeStatementCommitsThoughItsRowsKeepChangingAndNoUpdateIsLost() throws Exception {
        long increments = 0;
        try (var threads = Executors.newFixedThreadPool(2);
                Connection blind = cluster.connect(0)) {
            Future<?> update = threads.submit(() -> {
                Postgres.execute(large, "UPDATE items SET n = n + 1000000");
                return null;
            });
            Future<Long> lastWritten = threads.submit(() -> {
                long n = 0;
                while (!update.isDone()) {
                    Postgres.execute(blind, "INSERT INTO items VALUES (4, %d)".formatted(++n));
                    Thread.sleep(10);
                }
                return n;
            });
            for (; !update.isDone(); increments++) {
                Postgres.execute(other, "UPDATE items SET n = n + 1 WHERE id = 2");
            }
            update.get();
            long four = lastWritten.get();
            assertTotal(ROWS, (ROWS - 1) * 1_000_001L + increments + four);
        }
    }

    @Test
    void aRowThatAnUpdateMissedIsNotOverwrittenAfterALargeUpdate() throws Exception {
        Postgres.execute(large, "BEGIN; UPDATE items SET n = n + 1 WHERE id = 7");
        Postgres.execute(other, "INSERT INTO items VALUES (7, 5)");
        Postgres.execute(large, "UPDATE items SET n = n + 1 WHERE id <> 7; INSERT INTO items VALUES (7, 1)");
        assertThatThrownBy(() -> Postgres.execute(large, "COMMIT")).hasFieldOrPropertyWithValue("SQLState", "40001");
        assertTotal(ROWS + 1, ROWS + 5);
    }

    @Test
    void everyKeyCanMoveAndLaterStatementsReadTheResult() throws Exception {
        Postgres.execute(large, "BEGIN; UPDATE items SET id = id + 2, n = id; DELETE FROM items WHERE id > 6");
        assertThat(Postgres.query(large, "SELECT count(*), sum(id), sum(n) FROM items"))
                .containsExactly(List.of("3", "12", "6"));
        Postgres.execute(large, "COMMIT");
        assertTotal(3, 6);
    }

    @Test
    void othersWriteAndReadWhileALargeCopyIsAppliedAndTheirRowsWin(@TempDir Path ownFolder) throws Exception {
        try (LocalCluster slow = moveToASlowCluster(ownFolder)) {
            writeAndReadDuringALargeCopy(slow);
        }
    }

    @Test
    void aDeleteCountsExactlyAfterASwapDuringALargeCopy(@TempDir Path ownFolder) throws Exception {
        try (LocalCluster slow = moveToASlowCluster(ownFolder);
                var threads = Executors.newSingleThreadExecutor();
                Statement statement = other.createStatement()) {
            Future<?> copy = threads.submit(() -> {
                copy(large, 0, 5 * ROWS);
                return null;
            });
            awaitMidLoad(slow, copy);
            slow.apply(SLOW_GRAPH + "CREATE MATERIALIZED VIEW all_notes AS SELECT id FROM notes;");
            statement.execute("INSERT INTO items VALUES (3, 1)");
            assertThat(statement.executeUpdate("DELETE FROM items WHERE id IN (3, 5)"))
                    .as("between its keys")
                    .isEqualTo(1);
            assertThat(statement.executeUpdate("DELETE FROM items WHERE id IN (1, 2)"))
                    .isEqualTo(1);
            copy.get();
            assertTotal(5 * ROWS - 1, 5 * ROWS - 1);
        }
    }

    @Test
    void aDeleteCountsExactlyBehindALargeCopy(@TempDir Path ownFolder) throws Exception {
        try (LocalCluster slow = moveToASlowCluster(ownFolder);
                Connection third = slow.connect(0);
                var threads = Executors.newSingleThreadExecutor();
                Statement statement = other.createStatement()) {
            Future<?> copy = threads.submit(() -> {
                copy(large, 0, 5 * ROWS);
                return null;
            });
            awaitMidLoad(slow, copy);
            long last = 2 * (5L * ROWS - 1);
            assertThat(statement.executeUpdate("DELETE FROM items WHERE id IN (%d, %d)".formatted(2 * ROWS, last - 4)))
                    .as("the large COPY is committed, with its first new row and this late one")
                    .isEqualTo(2);
            assertThat(statement.executeUpdate("DELETE FROM items WHERE id = " + (last - 4)))
                    .isZero();
            copy(other, 1, 80_000);
            assertThat(Postgres.query(third, "DELETE FROM items WHERE id = 2 RETURNING id"))
                    .as("a row that it overwrites, and so after it")
                    .hasSize(1);
            Postgres.execute(third, "DELETE FROM items WHERE id = " + (last - 2));
            assertThat(statement.executeUpdate(
                            "DELETE FROM items WHERE id IN (-7, 0, 1, %d, %d, %d)".formatted(last - 2, last - 1, last)))
                    .as("0 and the last of the large COPY, and 1 of the small one")
                    .isEqualTo(3);
            copy.get();
            assertTotal(5 * ROWS + 80_000 - 7, 5 * ROWS + 80_000 - 7);
        }
    }

    @Test
    void aLargeCopyWhoseClientHasGoneOverwritesNoLaterWrite(@TempDir Path ownFolder) throws Exception {
        try (LocalCluster slow = moveToASlowCluster(ownFolder);
                var threads = Executors.newSingleThreadExecutor()) {
            Future<?> copy = threads.submit(() -> {
                copy(large, 0, 5 * ROWS);
                return null;
            });
            awaitMidLoad(slow, copy);
            large.abort(Runnable::run);

            Postgres.execute(other, "INSERT INTO items VALUES (2, 8), (%d, 8)".formatted(2 * (5L * ROWS - 1)));

            assertThat(Postgres.query(other, "UPDATE items SET n = n WHERE id = %d RETURNING n".formatted(4 * ROWS)))
                    .as("a row that it adds")
                    .hasSize(1);
            eventually(() -> assertThat(slow.status().largeTransaction()).isEmpty());
            assertTotal(5 * ROWS, 5 * ROWS + 14);
        }
    }

    @Test
    void norDoesALaterDeleteOfARangeMissItsRows(@TempDir Path ownFolder) throws Exception {
        try (LocalCluster slow = moveToASlowCluster(ownFolder);
                var threads = Executors.newSingleThreadExecutor();
                Statement statement = other.createStatement()) {
            Future<?> copy = threads.submit(() -> {
                copy(large, 0, 5 * ROWS);
                return null;
            });
            awaitMidLoad(slow, copy);
            large.abort(Runnable::run);
            // The manual gives a node a moment to notice.
            Thread.sleep(3_000);
            assertThat(statement.executeUpdate(
                            "DELETE FROM items WHERE id BETWEEN %d AND %d".formatted(4 * ROWS, 4 * ROWS + 9)))
                    .isEqualTo(5);
        }
    }

    @Test
    void aViewFailsOnAnothersRowAtOnceAndOnALargeCopysOnlyAfterIt(@TempDir Path ownFolder) throws Exception {
        try (LocalCluster slow = moveToASlowCluster(ownFolder);
                var threads = Executors.newSingleThreadExecutor()) {
            Postgres.execute(other, "DELETE FROM items WHERE id = 0");
            slow.apply(SLOW_GRAPH + "CREATE MATERIALIZED VIEW inverse AS SELECT sum(1 / (id * n)) AS n FROM items;");
            Future<?> copy = threads.submit(() -> {
                copy(large, 0, 5 * ROWS);
                return null;
            });
            awaitMidLoad(slow, copy);

            assertThat(Postgres.query(other, "TABLE inverse")).containsExactly(List.of("0"));
            Postgres.execute(other, "INSERT INTO items VALUES (1, 0)");
            assertThatThrownBy(() -> Postgres.query(other, "TABLE inverse"))
                    .hasFieldOrPropertyWithValue("SQLState", "22012");
            Postgres.execute(other, "INSERT INTO items VALUES (1, 1)");
            assertThat(Postgres.query(other, "TABLE inverse")).containsExactly(List.of("1"));

            copy.get();
            assertThatThrownBy(() -> Postgres.query(other, "TABLE inverse"))
                    .hasFieldOrPropertyWithValue("SQLState", "22012");
        }
    }

    private LocalCluster moveToASlowCluster(Path ownFolder) throws Exception {
        var slow = LocalCluster.start(ownFolder, 1, "--memory", "1g", "--shards", "1");
        try {
            slow.apply(SLOW_GRAPH);
            disconnect();
            connectAndFill(slow);
            return slow;
        } catch (Exception | AssertionError e) {
            slow.close();
            throw e;
        }
    }

    private static void awaitMidLoad(LocalCluster slow, Future<?> copy) {
        try (var admin = new AdminClient(ClusterUrl.parse(slow.url()))) {
            while (admin.status().largeTransaction().isEmpty()) {
                assertThat(copy.isDone()).as("the copy has ended unseen").isFalse();
            }
        }
    }

    private void writeAndReadDuringALargeCopy(LocalCluster slow) throws Exception {
        int rows = 5 * ROWS;
        long lastKey = 2L * (rows - 1);
        try (var threads = Executors.newCachedThreadPool();
                Connection reader = slow.connect(0);
                Connection repeatable = slow.connect(0);
                Connection writer = slow.connect(0);
                Connection incrementer = slow.connect(0);
                Statement reads = reader.createStatement()) {
            Future<?> copy = threads.submit(() -> {
                copy(large, 0, rows);
                return null;
            });
            awaitMidLoad(slow, copy);
            Postgres.execute(repeatable, REPEATABLE_READ);
            assertThat(Postgres.query(repeatable, "SELECT items FROM total, (SELECT count(*) FROM notes) n"))
                    .containsExactly(List.of("" + ROWS));

            Postgres.execute(writer, "INSERT INTO items VALUES (%d, 8)".formatted(lastKey));
            Future<?> increment = threads.submit(() -> {
                Postgres.execute(incrementer, "UPDATE items SET n = n + 100 WHERE id = 2");
                return null;
            });
            Postgres.execute(
                    other, "BEGIN; INSERT INTO items VALUES (-1, 1), (7, 1); INSERT INTO notes VALUES (1); COMMIT");
            Postgres.execute(other, "UPDATE notes SET id = 2");
            Postgres.execute(other, "UPDATE items SET n = n + 10 WHERE id = 7");
            assertThat(Postgres.query(other, "SELECT items, n, id FROM total, notes"))
                    .as("the others' writes, and nothing of the copy or of those who wait for it")
                    .containsExactly(List.of("" + (ROWS + 3), "" + (ROWS + 20), "2"));
            try (ResultSet total = reads.executeQuery("SELECT items FROM total")) {
                assertThat(total.next() ? total.getLong(1) : 0).isEqualTo(ROWS + 3);
                assertThat((Throwable) reads.getWarnings()).isNull();
            }
            assertThat(Postgres.query(repeatable, "SELECT count(*) FROM items")).containsExactly(List.of("" + ROWS));
            Postgres.execute(repeatable, "COMMIT");

            increment.get();
            assertThat(Postgres.query(writer, "SELECT n FROM items WHERE id = " + lastKey))
                    .as("its own write")
                    .containsExactly(List.of("8"));
            copy.get();
        }
        assertTotal(rows + 2, rows + 12 + 7 + 100);
    }

    @Test
    void deleteByKeyCountsTheRowsThatThereAre() throws SQLException {
        try (Statement statement = large.createStatement()) {
            statement.execute("INSERT INTO items VALUES (1, 1)");
            assertThat(statement.executeUpdate("DELETE FROM items WHERE id IN (1, 2, 3, 4, 400000, 400001)"))
                    .isEqualTo(4);
            assertThat(statement.executeUpdate("DELETE FROM items WHERE id IN (1, 2)"))
                    .isZero();
        }
    }

    @Test
    void deleteByKeyCountsWhatAnotherConnectionHasJustWritten() throws SQLException {
        try (Statement one = large.createStatement();
                Statement two = other.createStatement()) {
            for (int id = 1; id < 40; id += 2) {
                one.execute("INSERT INTO items VALUES (%d, 1)".formatted(id));
                assertThat(two.executeUpdate("DELETE FROM items WHERE id = " + id))
                        .isOne();
                assertThat(two.executeUpdate("DELETE FROM items WHERE id = " + (id + 1)))
                        .isOne();
                assertThat(one.executeUpdate("DELETE FROM items WHERE id IN (%d, %d)".formatted(id, id + 1)))
                        .isZero();
            }
        }
    }

    @Test
    void blindTransactionsThatDeleteTheSameRowsAllCommitAndCountEachOnce() throws Exception {
        int rows = 40;
        Callable<Integer> claimAll = () -> {
            try (Connection connection = cluster.connect(0);
                    Statement statement = connection.createStatement()) {
                int claimed = 0;
                for (int row = 0; row < rows; row++) {
                    statement.execute("BEGIN");
                    claimed += statement.executeUpdate("DELETE FROM items WHERE id = " + 2 * row);
                    statement.execute("COMMIT");
                }
                return claimed;
            }
        };
        int claimed = 0;
        try (var threads = Executors.newFixedThreadPool(4)) {
            for (Future<Integer> worker : threads.invokeAll(Collections.nCopies(4, claimAll))) {
                claimed += worker.get();
            }
        }
        assertThat(claimed).isEqualTo(rows);
    }

    @Test
    void aPurgeDoesNotCountTheRowsThatOthersDeleteWhileItRuns() throws Exception {
        try (var threads = Executors.newSingleThreadExecutor();
                Statement purging = large.createStatement();
                Statement deleting = other.createStatement()) {
            Future<Integer> purge = threads.submit(() -> purging.executeUpdate("DELETE FROM items WHERE n = 1"));
            int deleted = 0;
            for (int row = 0; !purge.isDone(); row++) {
                deleted += deleting.executeUpdate("DELETE FROM items WHERE id = " + 2 * row);
            }
            assertThat(deleted + purge.get()).isEqualTo(ROWS);
        }
        Postgres.execute(other, "FLUSH");
        assertThat(Postgres.query(other, "TABLE items")).isEmpty();
    }

    private void assertTotal(long items, long n) throws SQLException {
        Postgres.execute(other, "FLUSH");
        assertThat(Postgres.query(other, "TABLE total")).containsExactly(List.of("" + items, "" + n));
    }

    /** Every second key from the first on, with n = 1. */
    private static void copy(Connection connection, long first, int rows) throws SQLException, IOException {
        String text = LongStream.range(0, rows)
                .mapToObj(i -> (first + 2 * i) + "\t1\n")
                .collect(Collectors.joining());
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY items FROM STDIN", new StringReader(text));
    }
}
