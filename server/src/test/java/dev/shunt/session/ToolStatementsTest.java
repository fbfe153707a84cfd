package dev.shunt.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.pgwire.ServerRig;
import dev.shunt.testing.Postgres;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** What cannot be compared with PostgreSQL line by line. */
@Timeout(60)
class ToolStatementsTest {
    private static final String LARGE_WRITE =
            "INSERT INTO item SELECT a.id * 100 + b.id + %d, repeat('x', 200) FROM item a, item b WHERE a.id < 100 AND b.id < 100";

    private final ServerRig rig = new ServerRig();
    private Connection connection;

    @BeforeEach
    void connect() throws SQLException {
        connection = rig.connect();
    }

    @AfterEach
    void close() throws SQLException {
        connection.close();
        rig.close();
    }

    @Test
    void aLoadIsUndoneToASavepointBeforeItButNotToOneWithinIt() throws SQLException {
        String first = IntStream.range(0, 100).mapToObj(id -> "(" + id + ")").collect(Collectors.joining(","));
        Postgres.execute(connection, "BEGIN; INSERT INTO item VALUES " + first + "; SAVEPOINT early");
        Postgres.execute(
                connection, LARGE_WRITE.formatted(1_000) + "; SAVEPOINT late; " + LARGE_WRITE.formatted(100_000));

        assertThat(ServerRig.outcome(connection, "ROLLBACK TO late")).isEqualTo("0A000");
        Postgres.execute(connection, "ROLLBACK TO early; INSERT INTO item VALUES (-1); COMMIT");
        assertThat(ServerRig.rows(connection, "SELECT count(*), min(id), max(id) FROM item"))
                .isEqualTo("101,-1,99");
    }

    @Test
    void whatPostgresCopiesOutInBinaryIsCopiedIn() throws Exception {
        var data = new ByteArrayOutputStream();
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            postgres.unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (VALUES (1, 2.345, 'é'), (2, NULL, '')) TO STDOUT (FORMAT binary)", data);
        }
        var copies = connection.unwrap(PGConnection.class).getCopyAPI();
        String copy = "COPY every (id, price, body) FROM STDIN (FORMAT binary)";

        assertThat(ServerRig.outcome(() -> copyIn(copies, copy, Arrays.copyOf(data.toByteArray(), data.size() - 3))))
                .isEqualTo("22P04");
        copyIn(copies, copy, data.toByteArray());
        assertThat(ServerRig.rows(connection, "SELECT id, price, body FROM every ORDER BY id"))
                .isEqualTo("1,2.35,é;2,null,");
    }

    @Test
    void anOrderOfDateFieldsThatIsNotFollowedIsRefused() {
        assertThat(ServerRig.outcome(connection, "SET DateStyle = 'ISO, YMD'")).isEqualTo("0A000");
    }

    @Test
    void explainShowsThePlanAndWithAnalyzeWhatItGave() throws SQLException {
        Postgres.execute(connection, "INSERT INTO item VALUES (1), (2)");

        assertThat(ServerRig.rows(connection, "EXPLAIN SELECT name FROM item WHERE id = 1"))
                .startsWith("Scan on item (lookups by key: 1)");
        assertThat(ServerRig.rows(connection, "EXPLAIN (ANALYZE, COSTS off) SELECT qty, count(*) FROM item GROUP BY 1"))
                .contains("Aggregate by qty", "partial aggregate", "Rows: 1;Execution Time: ");
    }

    @Test
    void aStatementIsFoundAndCancelledFromAnotherConnection() throws Exception {
        try (Connection other = rig.connect()) {
            CompletableFuture<String> slow = CompletableFuture.supplyAsync(() ->
                    ServerRig.outcome(other, "SELECT repeat('x', 2000000) LIKE '%' || repeat('x', 1000000) || 'y'"));
            String cancel =
                    "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid() AND query LIKE '%repeat%'";

            while (!slow.isDone()) {
                assertThat(ServerRig.rows(connection, cancel)).isIn("", "t");
            }
            assertThat(slow.get()).isEqualTo("57014");
            assertThat(ServerRig.rows(connection, "SELECT pg_cancel_backend(-1)"))
                    .isEqualTo("f");
        }
    }

    private static void copyIn(CopyManager copies, String sql, byte[] data) throws SQLException {
        try {
            copies.copyIn(sql, new ByteArrayInputStream(data));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
