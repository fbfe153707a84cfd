package dev.shunt.sources;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table is added to a source that streams. */
class AddedTableTest {
    private static final String TABLES =
            "CREATE TABLE first (id INT PRIMARY KEY); CREATE TABLE added (id INT PRIMARY KEY, body TEXT);";
    private static final String THERE = TABLES + "CREATE PUBLICATION shunt FOR TABLE first, added";

    @Test
    void noReaderSeesAPartOfIt() throws SQLException {
        try (var server = new FollowedServer(TABLES, THERE)) {
            server.execute("INSERT INTO added SELECT generate_series(1, 1000), ''");
            server.follow("first");
            Set<Integer> counts = ConcurrentHashMap.newKeySet();
            server.database.beforeCommit(() -> counts.add(server.rows("added").size()));

            server.declare("first", "added");

            server.awaitSame("added");
            assertThat(counts).isSubsetOf(0, 1000);
        }
    }

    @Test
    void norOfAFirstCopy() throws SQLException {
        try (var server = new FollowedServer(TABLES, THERE)) {
            server.execute(
                    "INSERT INTO first VALUES (1); INSERT INTO added SELECT generate_series(1, 3000), repeat('x', 1000)");
            Set<Integer> counts = ConcurrentHashMap.newKeySet();
            server.database.beforeCommit(() -> counts.add(
                    server.rows("first").size() + server.rows("added").size()));

            server.follow("first", "added");

            server.awaitSame("added");
            assertThat(counts).isSubsetOf(0, 3001);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM added WHERE id = 2; UPDATE added SET id = 0 WHERE id = 1",
                "TRUNCATE added; INSERT INTO added VALUES (7, 'new')",
                "SELECT pg_terminate_backend(active_pid)" + FollowedServer.OWN_SLOTS
            })
    void itsHiddenRowsFollowTheStreamOrAreReadAgain(String inTheMiddle) throws SQLException {
        String here = TABLES.replace("body TEXT", "body TEXT NOT NULL")
                + "CREATE TABLE rejects (source TEXT, place TEXT, record TEXT, reason TEXT, PRIMARY KEY (source, place));";
        try (var server = new FollowedServer(here, THERE)) {
            server.execute(
                    "INSERT INTO added SELECT 1, string_agg(md5(i::text), '') FROM generate_series(1, 300) i",
                    "INSERT INTO added VALUES (2, 'small'), (3, NULL)",
                    "INSERT INTO added SELECT generate_series(4, 70000), ''");
            server.follow("first");
            // The reject of row 3 shows that the first range has been taken. There are more than are read ahead.
            var rowsThen = new CompletableFuture<Integer>();
            server.database.beforeCommit(() -> {
                if (!rowsThen.isDone() && !server.rows("rejects").isEmpty()) {
                    server.execute("DELETE FROM added WHERE id = 3", inTheMiddle);
                    rowsThen.complete(server.rows("added").size());
                }
            });

            server.declare("first", "added");

            eventually(() -> assertThat(rowsThen).isDone());
            assertThat(rowsThen).isCompletedWithValue(0);
            server.await(State.STREAMING, "");
            server.awaitSame("added");
        }
    }
}
