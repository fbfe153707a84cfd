package dev.shunt.session;

import static dev.shunt.testing.Postgres.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.SetAside;
import dev.shunt.database.Write;
import dev.shunt.dataflow.StoreId;
import dev.shunt.pgwire.ServerRig;
import dev.shunt.testing.Postgres;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A commit depends on what its statements did not find, and on the point at which they really read. */
class LostUpdatesTest {
    private final ServerRig rig = new ServerRig();
    private Connection first;
    private Connection second;

    @BeforeEach
    void connect() throws SQLException {
        first = rig.connect();
        second = rig.connect();
        execute(first, "INSERT INTO item (id, qty) VALUES (1, 0); FLUSH");
    }

    @AfterEach
    void disconnect() throws SQLException {
        first.close();
        second.close();
        rig.close();
    }

    static List<String> misses() {
        return List.of(
                "UPDATE item SET qty = qty + 1 WHERE id = 7",
                "UPDATE item SET qty = qty + 1 WHERE id IN (1, 7) AND qty >= 0",
                "UPDATE item SET qty = qty + 1 WHERE id IN (" + "8, ".repeat(200) + "7)",
                "UPDATE item SET qty = qty + 1 WHERE 1 = 1 AND id = 7.0",
                "UPDATE item SET qty = qty + 1 WHERE id BETWEEN 5 AND 9",
                "UPDATE item SET qty = (SELECT max(a) FROM pair) WHERE id = 7",
                "UPDATE item SET qty = n FROM (VALUES (7, 1)) v (k, n) WHERE id = k",
                "UPDATE item SET id = 9 WHERE id = 7",
                "DELETE FROM item WHERE id = 7 RETURNING qty");
    }

    @ParameterizedTest
    @MethodSource("misses")
    void aRowThatComesAfterAStatementMissedItIsNotOverwritten(String miss) throws SQLException {
        execute(first, "BEGIN; " + miss);
        execute(second, "INSERT INTO item (id, qty) VALUES (7, 5)");
        execute(first, "INSERT INTO item (id, qty) VALUES (7, 1)");

        assertConflict("COMMIT");
        assertThat(Postgres.query(second, "SELECT qty FROM item WHERE id = 7")).containsExactly(List.of("5"));
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 8})
    void norByACopyWhichConflictsWithNoOtherRow(int copied) throws Exception {
        execute(first, "BEGIN; UPDATE item SET qty = qty + 1 WHERE id = 7");
        execute(second, "INSERT INTO item (id, qty) VALUES (7, 5)");
        first.unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY item (id, qty) FROM STDIN", new StringReader(copied + "\t1\n"));
        if (copied == 7) {
            assertConflict("COMMIT");
        } else {
            execute(first, "COMMIT");
        }
        assertThat(Postgres.query(second, "SELECT qty FROM item WHERE id = 7")).containsExactly(List.of("5"));
    }

    @Test
    void anInsertThatEndsABatchIsNotRunAgainWithoutTheUpdateBeforeIt() throws SQLException {
        FakeDatabase database = rig.database();
        execute(second, "INSERT INTO item (id, qty) VALUES (7, 5)");
        Write rival = database.lastWrite();
        execute(second, "DELETE FROM item WHERE id = 7");
        database.beforeCommit(() -> {
            database.beforeCommit(() -> {});
            var _ = database.commit(rival);
        });

        assertConflict("UPDATE item SET qty = qty + 1 WHERE id = 7; INSERT INTO item (id, qty) VALUES (7, 1)");
    }

    @Test
    void anUpdateThatFoundItsRowLeavesLaterInsertsBlind() throws SQLException {
        execute(first, "BEGIN; UPDATE item SET qty = qty + 1 WHERE id = 1");
        execute(second, "INSERT INTO item (id, qty) VALUES (7, 5)");
        execute(first, "INSERT INTO item (id, qty) VALUES (7, 1); COMMIT");

        assertThat(Postgres.query(first, "SELECT qty FROM item WHERE id = 7")).containsExactly(List.of("1"));
    }

    @Test
    void aTransactionThatWroteNothingStillCommits() throws SQLException {
        execute(first, "BEGIN; UPDATE item SET qty = qty + 1 WHERE id = 7");
        execute(second, "INSERT INTO item (id, qty) VALUES (7, 5)");
        execute(first, "COMMIT");

        assertThat(Postgres.query(second, "SELECT qty FROM item WHERE id = 7")).containsExactly(List.of("5"));
    }

    static List<String> copies() {
        return List.of(
                "INSERT INTO pair SELECT id, 'older', 'b' FROM item_view",
                "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO pair SELECT id, 'older', 'b' FROM item_view; COMMIT",
                "INSERT INTO pair SELECT n, 'older', 'b' FROM item_view, generate_series(1, 2000) n");
    }

    @ParameterizedTest
    @MethodSource("copies")
    void rowsFromAStoppedViewOverwriteNoneThatWasWrittenSinceItStopped(String copy) throws SQLException {
        FakeDatabase database = rig.database();
        var stopped = new Freeze(new CommitPoint(database.publishedCommits()), List.of("item_view"), Map.of(), 0);
        execute(second, "INSERT INTO pair VALUES (1, 'newer', 'b')");
        database.rebuild(stopped);

        assertThatThrownBy(() -> execute(first, copy))
                .hasMessageContaining("\"item_view\" is catching up")
                .hasFieldOrPropertyWithValue("SQLState", "55000");
        execute(first, "ROLLBACK");
        database.catchUp();
        execute(first, "INSERT INTO pair SELECT id, 'other', 'c' FROM item_view");
        assertThat(Postgres.query(first, "SELECT note FROM pair ORDER BY b"))
                .containsExactly(List.of("newer"), List.of("other"));
    }

    /** Such a view is soon fresh again, so the write waits for that. */
    @ParameterizedTest
    @MethodSource("copies")
    void norDoRowsFromOneThatAHeavyWriteHasStopped(String copy) throws Exception {
        FakeDatabase database = rig.database();
        var stopped = new Freeze(new CommitPoint(database.publishedCommits()), List.of("item_view"), Map.of(), 0);
        execute(second, "INSERT INTO pair VALUES (1, 'newer', 'b')");
        List<StoreId> stores =
                List.of(database.recentCatalog().tables().get("item").store().id());
        database.setAside(new SetAside(
                stores,
                SetAside.Cause.HEAVY_WRITE,
                "of a heavy write",
                0,
                Optional.of(stopped),
                Optional.of(new SetAside.Round(1, stores, Optional.empty()))));

        try (Statement statement = first.createStatement()) {
            statement.setQueryTimeout(1);
            assertThatThrownBy(() -> statement.execute(copy))
                    .hasFieldOrPropertyWithValue("SQLState", copy.contains("REPEATABLE") ? "40001" : "57014");
        }
        execute(first, "ROLLBACK");
        database.catchUp();

        execute(first, "INSERT INTO pair SELECT id, 'other', 'c' FROM item_view");
        assertThat(Postgres.query(first, "SELECT note FROM pair ORDER BY b"))
                .containsExactly(List.of("newer"), List.of("other"));
    }

    private void assertConflict(String sql) {
        assertThatThrownBy(() -> execute(first, sql))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("40001"));
    }
}
