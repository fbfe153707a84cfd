package dev.shunt.session;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static dev.shunt.testing.Eventually.eventually;
import static dev.shunt.testing.Postgres.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.database.Write;
import dev.shunt.pgwire.ServerRig;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What differs from PostgreSQL, or takes two connections or a migration to see. */
class TransactionsTest {
    private static final String WIDER = ServerRig.TABLES.replace("DEFAULT 7", "DEFAULT 7, extra INT DEFAULT 9");

    private final ServerRig rig = new ServerRig();
    private Connection one;
    private Connection two;

    @BeforeEach
    void connect() throws SQLException {
        one = rig.connect();
        two = rig.connect("preferQueryMode=simple");
        execute(one, "INSERT INTO item VALUES (1, 'a', 0)");
    }

    @AfterEach
    void disconnect() throws SQLException {
        one.close();
        two.close();
        rig.close();
    }

    @Test
    void blindWritesTakeNoSnapshot() throws SQLException {
        execute(two, """
                BEGIN; INSERT INTO item VALUES (1, 'b', 1), (2, 'c', 2), (3, 'd', 3), (3, 'e', 1 + 3);
                INSERT INTO item VALUES (2, 'f', 5) ON CONFLICT (id) DO UPDATE SET name = EXCLUDED.name, qty = EXCLUDED.qty;
                DELETE FROM item WHERE id IN (1, 9); DELETE FROM pair WHERE a = 1 AND b IN ('x', 'y');
                DELETE FROM pair p WHERE (p.a, p.b) IN ((1, 'x'), (2, 'y')); COMMIT""");
        assertThat(rig.database().snapshotsTaken()).isZero();
        assertThat(rows(two, "SELECT * FROM item ORDER BY id")).isEqualTo("2,f,5;3,e,4");
    }

    @Test
    void deleteByKeyCountsAllCommittedRowsAndItsOwn() throws SQLException {
        execute(one, "FLUSH; INSERT INTO item (id) VALUES (2), (3)");
        execute(one, "DELETE FROM item WHERE id = 3");
        execute(two, "INSERT INTO item (id) VALUES (4)");
        try (Statement statement = one.createStatement()) {
            statement.execute("BEGIN; INSERT INTO item (id) VALUES (5), (6); DELETE FROM item WHERE id = 6");
            assertThat(statement.executeUpdate("DELETE FROM item WHERE id IN (1, 1, 2, 3, 4, 5, 6, 9, NULL)"))
                    .as("1 is published, 2 and 5 are its own, and another connection has committed 4")
                    .isEqualTo(4);
            assertThat(statement.executeUpdate("DELETE FROM item WHERE id IN (1, 2, 5)"))
                    .isZero();
        }
        execute(two, "INSERT INTO item (id) VALUES (1)");
        assertThat(outcome(one, "COMMIT")).isEqualTo("ok");
        assertThat(rows(one, "SELECT id FROM item")).isEmpty();
    }

    @Test
    void anUpsertKeepsTheSpellingOfItsKeyUnlessItSetsThat() throws SQLException {
        rig.database()
                .define(ServerRig.TABLES
                        + "CREATE TABLE rate (share NUMERIC, span INTERVAL, n INT, PRIMARY KEY (share, span));");
        String upsert =
                "INSERT INTO rate VALUES (2.5, '24:00:00', 2) ON CONFLICT (share, span) DO UPDATE SET n = EXCLUDED.n";
        execute(one, "INSERT INTO rate VALUES (2.50, '1 day', 1)");
        execute(one, upsert);
        assertThat(rows(one, "TABLE rate")).isEqualTo("2.50,1 day,2");
        execute(one, upsert + ", share = EXCLUDED.share");
        assertThat(rows(one, "TABLE rate")).isEqualTo("2.5,1 day,2");
    }

    @Test
    void flushShowsTheWritesOfOthers() throws SQLException {
        assertThat(rows(two, "SELECT id FROM item")).isEmpty();
        execute(two, "FLUSH");
        assertThat(rows(two, "SELECT id FROM item")).isEqualTo("1");
    }

    @Test
    void flushShowsTheWritesBeforeItInTheSameString() throws SQLException {
        execute(one, "DELETE FROM item WHERE id = 1; INSERT INTO item (id) VALUES (2); FLUSH");
        assertThat(rows(two, "SELECT id FROM item")).isEqualTo("2");
    }

    @Test
    void repeatableReadHoldsRowsAndDefinitions() throws SQLException {
        execute(one, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1");
        execute(two, "UPDATE item SET qty = 5");
        rig.database().define(WIDER);
        assertThat(rows(two, "SELECT * FROM item")).isEqualTo("1,a,5,9");
        assertThat(rows(one, "SELECT * FROM item")).isEqualTo("1,a,0");
        execute(one, "COMMIT");
        assertThat(rows(one, "SELECT * FROM item")).isEqualTo("1,a,5,9");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN; UPDATE item SET qty = qty + 1",
                "BEGIN; DELETE FROM item WHERE qty = 0",
                "BEGIN; INSERT INTO item SELECT id, name, qty + 1 FROM item",
                "BEGIN; INSERT INTO item (id) VALUES (2) ON CONFLICT DO NOTHING",
                "BEGIN; INSERT INTO item (id) VALUES (3), (1) ON CONFLICT DO NOTHING",
                "BEGIN; INSERT INTO item (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET qty = item.qty + 1",
                "BEGIN; INSERT INTO item (id) VALUES (5); UPDATE item SET id = 2 WHERE id = 5",
                "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT qty FROM item; INSERT INTO item VALUES (1, 'a', 1)"
            })
    void aWriteFailsIfWhatItReadHasChanged(String reading) throws SQLException {
        execute(one, reading);
        execute(two, "INSERT INTO item VALUES (1, 'won', 10), (2, 'won', 20)");
        assertThat(outcome(one, "COMMIT")).isEqualTo("40001");

        execute(one, "FLUSH");
        assertThat(rows(one, "SELECT * FROM item ORDER BY id")).isEqualTo("1,won,10;2,won,20");
    }

    @Test
    void writesToOtherKeysDoNotConflict() throws SQLException {
        execute(one, "BEGIN; UPDATE item SET qty = qty + 1");
        execute(two, "INSERT INTO item VALUES (2, 'b', 20)");
        assertThat(outcome(one, "COMMIT")).isEqualTo("ok");
    }

    @Test
    void concurrentIncrementsLoseNothing() throws Exception {
        var acknowledged = new AtomicInteger();
        Callable<Void> increments = () -> {
            try (Connection connection = rig.connect()) {
                for (int i = 0; i < 50; i++) {
                    String outcome = outcome(connection, "UPDATE item SET qty = qty + 1 WHERE id = 1");
                    assertThat(outcome).isIn("ok", "40001");
                    acknowledged.addAndGet(outcome.equals("ok") ? 1 : 0);
                }
            }
            return null;
        };
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Void> done : threads.invokeAll(Collections.nCopies(6, increments))) {
                done.get();
            }
        }
        execute(one, "FLUSH");
        assertThat(rows(one, "SELECT qty FROM item")).isEqualTo(acknowledged.toString());
    }

    @Test
    void aViewWarnsThatItLacksUncommittedWrites() throws SQLException {
        execute(one, "BEGIN; INSERT INTO item VALUES (2, 'b', 2)");
        try (Statement statement = one.createStatement();
                ResultSet counts = statement.executeQuery(
                        "SELECT (SELECT count(*) FROM item), (SELECT count(*) FROM item_view)")) {
            counts.next();
            assertThat(List.of(counts.getInt(1), counts.getInt(2))).containsExactly(2, 1);
            assertThat(statement.getWarnings().getMessage()).contains("item_view", "uncommitted");
        }
    }

    @Test
    void anOpenCursorDoesNotSeeLaterWrites() throws SQLException {
        one.setAutoCommit(false);
        execute(one, "INSERT INTO item VALUES (2, 'b', 0), (3, 'c', 0)");
        try (Statement statement = one.createStatement()) {
            statement.setFetchSize(1);
            ResultSet cursor = statement.executeQuery("SELECT qty FROM item");
            execute(one, "UPDATE item SET qty = 1; INSERT INTO item VALUES (4, 'd', 1); SELECT * FROM item");
            var seen = new ArrayList<Integer>();
            while (cursor.next()) {
                seen.add(cursor.getInt(1));
            }
            assertThat(seen).containsExactly(0, 0, 0);
        }
    }

    @Test
    void aSingleWriteOutlivesAMigration() throws SQLException {
        rig.database().define(WIDER);
        execute(one, "INSERT INTO item (id) VALUES (2)");
        assertThat(rows(one, "SELECT extra FROM item WHERE id = 2")).isEqualTo("9");
    }

    @Test
    void aNewColumnCanBeWrittenAtOnce() throws SQLException {
        rig.database().define(WIDER);
        assertThat(outcome(two, "BEGIN; INSERT INTO item (id, extra) VALUES (2, 3); COMMIT"))
                .isEqualTo("ok");
    }

    @Test
    void aTransactionAcrossAMigrationFailsOnceAndSafely() throws SQLException {
        String transaction = "BEGIN; INSERT INTO item (id) VALUES (2); COMMIT";
        rig.database().define(WIDER);
        assertThat(outcome(two, transaction)).isEqualTo("40001");
        assertThat(outcome(two, transaction)).isEqualTo("ok");
    }

    @Test
    void theDriverPreparesAgainWhenColumnsChange() throws SQLException {
        try (Connection connection = rig.connect("prepareThreshold=1");
                PreparedStatement all = connection.prepareStatement("SELECT * FROM item")) {
            all.executeQuery().close();
            rig.database().define(WIDER);
            assertThat(all.executeQuery().getMetaData().getColumnCount()).isEqualTo(4);
            rig.database().define(WIDER.replace("DEFAULT 9", "DEFAULT 9, more INT"));
            connection.setAutoCommit(false);
            assertThat(outcome(all::executeQuery)).isEqualTo("0A000");
        }
    }

    /** Neither writes enough to be a load by its size. */
    @ParameterizedTest
    @ValueSource(strings = {"DELETE FROM item WHERE qty >= 0", "UPDATE item SET qty = qty + 1"})
    void aStatementOfManySmallRowsSucceedsThoughTheyKeepChanging(String statement) throws SQLException {
        execute(one, "INSERT INTO item SELECT n, 'a', 0 FROM generate_series(1, 1000) n");
        keepRewritingARow();

        try (Statement sent = one.createStatement()) {
            assertThat(sent.executeUpdate(statement)).isEqualTo(1000);
        }
        assertThat(rows(one, "SELECT count(*) FROM item WHERE qty = 0")).isEqualTo("0");
        assertThat(rig.database().openLoads()).isZero();
    }

    @Test
    void aStatementOfFewRowsNeverMakesOthersWait() throws SQLException {
        execute(one, "UPDATE item SET qty = 1");
        keepRewritingARow();

        assertThat(outcome(one, "UPDATE item SET qty = qty + 1")).isEqualTo("40001");
    }

    /** One of the last write's, just before each commit that has not reserved its place. */
    private void keepRewritingARow() {
        FakeDatabase database = rig.database();
        Write last = database.lastWrite();
        var rewrite = new Write(last.tables(), last.changes().subList(0, 1), List.of(), Optional.empty());
        database.beforeCommit(() -> {
            if (!database.isReserved()) {
                database.beforeCommit(() -> {});
                var _ = database.commit(rewrite);
                keepRewritingARow();
            }
        });
    }

    @Test
    void anUnknownOutcomeIsNeverRetried() {
        var commits = new AtomicInteger();
        rig.database().beforeCommit(() -> {
            commits.incrementAndGet();
            throw new SqlException(SqlState.OUTCOME_UNKNOWN, "no answer");
        });
        assertThat(outcome(one, "UPDATE item SET qty = qty + 1")).isEqualTo("40003");
        assertThat(commits).hasValue(1);
    }

    @Test
    void aBugDuringCommitIsAnUnknownOutcome() {
        rig.database().beforeCommit(() -> {
            throw new IllegalStateException("on purpose");
        });
        assertThat(outcome(one, "DELETE FROM item WHERE id = 1")).isEqualTo("40003");
    }

    @Test
    void aTransactionOverTheLimitChangesNothing() throws SQLException {
        String row = ", '" + "x".repeat(3 << 20) + "', 0);";
        assertThat(outcome(
                        two,
                        "INSERT INTO item VALUES (2" + row + "INSERT INTO item VALUES (3" + row
                                + "INSERT INTO item VALUES (4" + row))
                .isEqualTo("54000");
        assertThat(rows(one, "SELECT count(*) FROM item")).isEqualTo("1");
    }

    @Test
    void serializableOnlyReads() throws SQLException {
        one.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
        assertThat(one.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
        assertThat(rows(one, "SELECT id FROM item")).isEqualTo("1");
        assertThat(outcome(one, "DELETE FROM item")).isEqualTo("0A000");
    }

    @Test
    void aLostConnectionReleasesItsSnapshot() throws SQLException {
        execute(one, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM item");
        assertThat(rig.database().openSnapshots()).isOne();
        one.abort(Runnable::run);
        eventually(() -> assertThat(rig.database().openSnapshots()).isZero());
    }

    @Test
    void definitionsAreSentToApply() {
        assertThatThrownBy(() -> execute(one, "CREATE TABLE t (id INT PRIMARY KEY)"))
                .hasMessageContaining("shunt apply");
    }
}
