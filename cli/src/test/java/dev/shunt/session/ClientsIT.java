package dev.shunt.session;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static dev.shunt.testing.Postgres.execute;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.testing.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Real clients against a real cluster. The tests share it, so each keeps to keys of its own. */
class ClientsIT {
    private static final String GRAPH = """
            CREATE TABLE account (id INT PRIMARY KEY, owner TEXT NOT NULL, balance NUMERIC(12,2) NOT NULL, opened TIMESTAMP);
            CREATE TABLE entry (id INT PRIMARY KEY, amount NUMERIC(12,2) NOT NULL);
            CREATE TABLE reading (id BIGINT PRIMARY KEY, body TEXT, took INTERVAL);
            CREATE TABLE share (id INT PRIMARY KEY, whole INT, parts INT);
            CREATE MATERIALIZED VIEW owner_totals AS
              SELECT owner, count(*) AS accounts, sum(balance) AS total FROM account GROUP BY owner;
            CREATE MATERIALIZED VIEW entry_total AS SELECT sum(amount) AS total FROM entry;
            CREATE MATERIALIZED VIEW portion AS SELECT id, whole / parts AS size FROM share;
            CREATE MATERIALIZED VIEW largest_portion AS SELECT max(size) AS size FROM portion;
            """;

    private interface Client {
        void run(int number, Connection connection) throws SQLException, IOException;
    }

    @TempDir
    static Path folder;

    private static LocalCluster cluster;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.start(folder, 3);
        cluster.apply(GRAPH);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void psqlWorks() throws Exception {
        String script = """
                \\set VERBOSITY sqlstate
                INSERT INTO account VALUES (1, 'psql', 1.5, '2024-02-29'), (2, 'psql', 2, NULL);
                COPY account (id, owner, balance) FROM STDIN CSV;
                3,psql,4
                \\.
                BEGIN;
                UPDATE account SET balance = balance * 2 WHERE id = 1 RETURNING balance;
                DELETE FROM account WHERE owner = 'psql' AND balance = 2;
                COMMIT;
                SELECT * FROM owner_totals WHERE owner = 'psql';
                \\copy (SELECT id, opened FROM account WHERE owner = 'psql' ORDER BY id) TO STDOUT CSV
                DROP TABLE account;
                """;
        assertThat(run(script, "psql", "--no-psqlrc", "--no-align", "--tuples-only", url(0))
                        .lines())
                .containsExactly(
                        "INSERT 0 2",
                        "COPY 1",
                        "BEGIN",
                        "3.00",
                        "UPDATE 1",
                        "DELETE 1",
                        "COMMIT",
                        "psql|2|7.00",
                        "1,2024-02-29 00:00:00",
                        "3,",
                        "ERROR:  0A000");
    }

    @Test
    void nodePostgresWorks() throws Exception {
        assertThat(run("", "node", "cli/src/test/node/check.js", url(1))).isEqualTo("node-postgres works\n");
    }

    @Test
    void incrementsFromEveryNodeLoseNothing() throws Exception {
        var acknowledged = new AtomicInteger();
        inParallel(6, (number, connection) -> {
            for (int i = 0; i < 5; i++) {
                String outcome = outcome(
                        connection,
                        number % 2 == 0
                                ? "INSERT INTO account VALUES (100, 'counter', 1) ON CONFLICT (id) DO UPDATE SET balance = account.balance + 1"
                                : "BEGIN; INSERT INTO account VALUES (100, 'counter', 0) ON CONFLICT DO NOTHING;"
                                        + " UPDATE account SET balance = balance + 1 WHERE id = 100; COMMIT");
                assertThat(outcome).isIn("ok", "40001");
                acknowledged.addAndGet(outcome.equals("ok") ? 1 : 0);
            }
        });
        assertThat(acknowledged.get()).isGreaterThanOrEqualTo(5);
        assertThat(flushed("SELECT total FROM owner_totals WHERE owner = 'counter'"))
                .isEqualTo(acknowledged + ".00");
    }

    @Test
    void aTransactionIsAtomicAcrossTablesAndViews() throws Exception {
        inParallel(3, (number, connection) -> {
            for (int id = 1000 + 100 * number, end = id + 20; id < end; id++) {
                execute(
                        connection,
                        "BEGIN; INSERT INTO account VALUES (%d, 'ledger', 5); INSERT INTO entry VALUES (%d, 5); COMMIT"
                                .formatted(id, id));
                assertThat(outcome(
                                connection,
                                "INSERT INTO entry VALUES (-1, 5); INSERT INTO account VALUES (-1, NULL, 5)"))
                        .isEqualTo("23502");
                execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
                assertThat(rows(connection, "SELECT amount FROM entry WHERE id = " + id))
                        .isEqualTo("5.00");
                assertThat(rows(connection, "SELECT total FROM owner_totals WHERE owner = 'ledger'"))
                        .isEqualTo(rows(connection, "SELECT total FROM entry_total"));
                execute(connection, "COMMIT");
            }
        });
        assertThat(flushed("SELECT total FROM entry_total")).isEqualTo("300.00");
    }

    @Test
    void aBadCopyLineChangesNothing() throws SQLException {
        try (Connection connection = cluster.connect(2)) {
            var lines = new StringReader("201\tcopy\t1\n202\tcopy\tlots\n");
            assertThatThrownBy(() -> copies(connection).copyIn("COPY account (id, owner, balance) FROM STDIN", lines))
                    .hasMessageContaining("line 2, column balance");
        }
        assertThat(flushed("SELECT id FROM account WHERE owner = 'copy'")).isEmpty();
    }

    @Test
    void aFailingViewStopsNothingElseAndIsMended() throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            execute(connection, "INSERT INTO share VALUES (1, 10, 2), (2, 90, 0)");
            assertThat(outcome(connection, "SELECT * FROM portion")).isEqualTo("22012");
            assertThat(outcome(connection, "SELECT * FROM largest_portion")).isEqualTo("22012");
            assertThat(outcome(connection, "SELECT * FROM owner_totals")).isEqualTo("ok");
            execute(connection, "UPDATE share SET parts = 3 WHERE parts = 0");
            assertThat(rows(connection, "SELECT * FROM largest_portion")).isEqualTo("30");
        }
    }

    @Test
    void concurrentLoadsStreamBackWhole() throws Exception {
        int loads = 16;
        long rowsEach = 50_000;
        inParallel(loads, (number, connection) -> {
            String lines = LongStream.rangeClosed(number * rowsEach + 1, (number + 1) * rowsEach)
                    .mapToObj(id -> id + "\treading number " + id + "\t1 day\n")
                    .collect(Collectors.joining());
            assertThat(copies(connection).copyIn("COPY reading FROM STDIN", new StringReader(lines)))
                    .isEqualTo(rowsEach);
        });
        try (Connection connection = cluster.connect(1);
                Statement statement = connection.createStatement()) {
            statement.execute("FLUSH");
            connection.setAutoCommit(false);
            statement.setFetchSize(5000);
            ResultSet rows = statement.executeQuery("SELECT * FROM reading");
            assertThat(rows.getMetaData().getColumnTypeName(3)).isEqualTo("interval");
            long sum = 0;
            while (rows.next()) {
                sum += rows.getLong(1);
            }
            assertThat(sum).isEqualTo(loads * rowsEach * (loads * rowsEach + 1) / 2);
        }
    }

    private static void inParallel(int clients, Client client) throws Exception {
        List<Callable<Void>> tasks = IntStream.range(0, clients)
                .<Callable<Void>>mapToObj(number -> () -> {
                    try (Connection connection = cluster.connect(number % cluster.size())) {
                        client.run(number, connection);
                    }
                    return null;
                })
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Void> done : threads.invokeAll(tasks)) {
                done.get();
            }
        }
    }

    private static String flushed(String query) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            execute(connection, "FLUSH");
            return rows(connection, query);
        }
    }

    private static CopyManager copies(Connection connection) throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI();
    }

    private static String url(int node) {
        return "postgresql://shunt@127.0.0.1:" + cluster.port(node) + "/shunt";
    }

    /** Gives all that the program prints. */
    private static String run(String input, String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        try (OutputStream stdin = process.getOutputStream()) {
            stdin.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
