package dev.shunt.session;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static dev.shunt.testing.Postgres.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.Write;
import dev.shunt.pgwire.ServerRig;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A DELETE by key that commits has removed as many rows as it said. */
class OverlappingDeletesTest {
    private final ServerRig rig = new ServerRig();
    private Connection one;
    private Connection two;

    @BeforeEach
    void connect() throws SQLException {
        one = rig.connect("preferQueryMode=simple");
        two = rig.connect("preferQueryMode=simple");
        execute(one, "INSERT INTO item (id) VALUES (1), (2)");
    }

    @AfterEach
    void disconnect() throws SQLException {
        one.close();
        two.close();
        rig.close();
    }

    @Test
    void onlyOneOfTwoTransactionsThatCountedARowCommits() throws SQLException {
        execute(one, "BEGIN; INSERT INTO item (id) VALUES (7)");
        assertThat(delete(one, "1")).isOne();
        assertThat(delete(two, "1")).isOne();

        assertThat(outcome(one, "COMMIT")).isEqualTo("40001");
        assertThat(ids()).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1_100_000})
    void theOtherFailsThoughANewRowHasTheKeyByThen(int bytes) throws SQLException {
        execute(one, "BEGIN; INSERT INTO item (id, name) VALUES (7, repeat('x', " + bytes + "))");
        assertThat(delete(one, "1")).isOne();
        assertThat(delete(two, "1")).isOne();
        execute(two, "INSERT INTO item (id) VALUES (1)");

        assertThat(outcome(one, "COMMIT")).isEqualTo("40001");
        assertThat(ids()).isEqualTo("1;2");
    }

    @Test
    void aStatementThatIsOvertakenCountsAgain() throws SQLException {
        execute(one, "DELETE FROM item WHERE id = 2");
        Write rival = rig.database().lastWrite();
        execute(one, "INSERT INTO item (id) VALUES (2)");
        overtakeNextCommit(rival);
        assertThat(delete(two, "2, 9")).isZero();
    }

    @Test
    void oneThatLostItsLockDuringALongLookupWaitsAndCountsAgain() throws SQLException {
        execute(one, "DELETE FROM item WHERE id = 2");
        Write rival = rig.database().lastWrite();
        execute(one, "INSERT INTO item (id) VALUES (2)");
        rig.database().beforeRenewal(() -> commitAgain(rival));

        execute(one, "BEGIN");
        assertThat(delete(one, "2")).isZero();
        execute(one, "COMMIT");
    }

    @Test
    void itLocksItsOwnRowsWithTheOthersAsWaitingForThoseAtTheCommitCouldDeadlock() throws SQLException {
        execute(one, "BEGIN; INSERT INTO item (id) VALUES (2), (3)");
        assertThat(delete(one, "1, 2")).isEqualTo(2);
        assertThat(delete(one, "3")).isOne();

        assertThat(rig.database().keysLocked()).containsExactly(2, 1);
    }

    @Test
    void aRowThatItDidNotCountStays() throws SQLException {
        execute(one, "BEGIN");
        assertThat(delete(one, "1, 5")).isOne();
        execute(two, "INSERT INTO item (id) VALUES (5)");

        execute(one, "COMMIT");
        assertThat(ids()).isEqualTo("2;5");
    }

    @Test
    void aRowThatItTwiceDidNotCountStays() throws SQLException {
        execute(one, "BEGIN; DELETE FROM item WHERE id = 5");
        assertThat(delete(one, "5")).isZero();
        execute(two, "INSERT INTO item (id) VALUES (5)");

        execute(one, "COMMIT");
        assertThat(ids()).isEqualTo("1;2;5");
    }

    @Test
    void aSecondDeleteCountsTheRowThatHasComeSinceTheFirst() throws SQLException {
        execute(one, "BEGIN; DELETE FROM item WHERE id = 5");
        execute(two, "INSERT INTO item (id) VALUES (5)");
        assertThat(delete(one, "5")).isOne();

        execute(one, "COMMIT");
        assertThat(ids()).isEqualTo("1;2");
    }

    @Test
    void aRowThatItFoundGoneIsNotReadAfterwards() throws SQLException {
        assertThat(ids()).isEqualTo("1;2");
        execute(two, "DELETE FROM item WHERE id = 1");
        execute(one, "BEGIN");
        assertThat(delete(one, "1")).isZero();

        assertThat(rows(one, "SELECT id FROM item")).isEqualTo("2");
    }

    @Test
    void aLargeStatementSucceedsThoughItsRowsComeAndGo() throws SQLException {
        rig.database().define("CREATE TABLE tag (name TEXT PRIMARY KEY)");
        execute(one, "INSERT INTO tag VALUES ('a')");
        Write coming = rig.database().lastWrite();
        execute(one, "DELETE FROM tag WHERE name = 'a'");
        List<Write> turns = List.of(coming, rig.database().lastWrite());
        List<String> others =
                IntStream.range(0, 3_000).mapToObj("'%0500d'"::formatted).toList();
        execute(one, "INSERT INTO tag VALUES (" + String.join("), (", others) + ")");
        var lookups = new AtomicInteger();
        rig.database().beforeLookup(() -> commitAgain(turns.get(lookups.getAndIncrement() % 2)));

        try (Statement statement = two.createStatement()) {
            assertThat(statement.executeUpdate("DELETE FROM tag WHERE name IN ('a', " + String.join(",", others) + ")"))
                    .isEqualTo(others.size());
        }
        assertThat(rows(two, "SELECT name FROM tag")).isEmpty();
    }

    @Test
    void aRowThatIsOverwrittenAllTheTimeIsStillCountedOnce() throws SQLException {
        Write overwrite = rig.database().lastWrite();
        execute(one, "DELETE FROM item WHERE id = 2");
        Write rival = rig.database().lastWrite();
        commitAgain(overwrite);
        execute(one, "BEGIN; DELETE FROM item WHERE id = 2");
        var commits = new AtomicInteger();
        beforeEachCommit(() -> commitAgain(commits.incrementAndGet() <= 8 ? overwrite : rival));

        String outcome = outcome(one, "COMMIT");

        assertThat(outcome.equals("40001")).isEqualTo(commits.get() > 8);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everyCountIsCheckedHoweverManyThereAre(boolean rivalTakesACountedRow) throws SQLException {
        String many = IntStream.range(10, 80_000).mapToObj(Integer::toString).collect(Collectors.joining(","));
        execute(one, "INSERT INTO item (id) VALUES (" + many.replace(",", "),(") + ")");
        execute(one, "BEGIN");
        assertThat(delete(one, many)).isEqualTo(79_990);
        assertThat(delete(one, "1")).isOne();
        assertThat(delete(two, rivalTakesACountedRow ? "1" : "2")).isOne();

        assertThat(outcome(one, "COMMIT").equals("40001")).isEqualTo(rivalTakesACountedRow);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aRowThatIsReplacedInOneTransactionStaysHoweverManyWereCounted(int replaced) throws SQLException {
        String many = IntStream.range(10, 80_000).mapToObj(Integer::toString).collect(Collectors.joining(","));
        execute(one, "INSERT INTO item (id) VALUES (" + many.replace(",", "),(") + ")");
        execute(one, "BEGIN");
        assertThat(delete(one, many)).isEqualTo(79_990);
        assertThat(delete(one, "1")).isOne();
        execute(two, "DELETE FROM item WHERE id = %d; INSERT INTO item (id) VALUES (%d)".formatted(replaced, replaced));
        assertThat(outcome(one, "COMMIT").equals("40001")).isEqualTo(replaced == 1);
        execute(two, "FLUSH");
        assertThat(rows(two, "SELECT count(*) FROM item WHERE id = " + replaced))
                .isEqualTo("1");
    }

    @Test
    void itStillDoesNotConflictWithAWriteThatLeavesTheRowThere() throws SQLException {
        execute(one, "BEGIN; DELETE FROM item WHERE id IN (1, 2, 9); INSERT INTO item (id, qty) VALUES (2, 1)");
        execute(two, "INSERT INTO item (id) VALUES (1); DELETE FROM item WHERE id = 9");
        execute(two, "INSERT INTO item (id, qty) VALUES (2, 2)");

        execute(one, "COMMIT");
        execute(two, "FLUSH");
        assertThat(rows(two, "SELECT id, qty FROM item")).isEqualTo("2,1");
    }

    @Test
    void aCountThatWasRolledBackDoesNotMatter() throws SQLException {
        execute(one, "BEGIN; SAVEPOINT s; DELETE FROM item WHERE id IN (1, 5); ROLLBACK TO s");
        execute(one, "INSERT INTO item (id) VALUES (6), (7)");
        execute(two, "DELETE FROM item WHERE id = 1; INSERT INTO item (id) VALUES (5)");

        execute(one, "COMMIT");
        assertThat(ids()).isEqualTo("2;5;6;7");
    }

    @Test
    void aLargeTransactionIsRefusedToo() throws SQLException {
        execute(one, "BEGIN; DELETE FROM item WHERE id = 1");
        execute(one, "INSERT INTO item (id, name) VALUES (7, repeat('x', 1100000))");
        assertThat(delete(two, "1")).isOne();

        assertThat(outcome(one, "COMMIT")).isEqualTo("40001");
    }

    @Test
    void aLargeTransactionThatIsOvertakenAsItCommitsIsRefused() throws SQLException {
        execute(one, "DELETE FROM item WHERE id = 2");
        Write rival = rig.database().lastWrite();
        execute(one, "INSERT INTO item (id) VALUES (2)");
        execute(one, "BEGIN; DELETE FROM item WHERE id = 2");
        execute(one, "INSERT INTO item (id, name) VALUES (7, repeat('x', 1100000))");
        overtakeNextCommit(rival);

        assertThat(outcome(one, "COMMIT")).isEqualTo("40001");
    }

    @Test
    void aLargeTransactionThatReplacesARowDoesNotConflictWithAnInsert() throws SQLException {
        execute(one, "BEGIN; DELETE FROM item WHERE id = 7");
        execute(one, "INSERT INTO item (id, name) VALUES (7, repeat('x', 1100000))");
        execute(two, "INSERT INTO item (id) VALUES (7)");

        execute(one, "COMMIT");
    }

    private void overtakeNextCommit(Write rival) {
        rig.database().beforeCommit(() -> {
            rig.database().beforeCommit(() -> {});
            commitAgain(rival);
        });
    }

    private void beforeEachCommit(Runnable action) {
        rig.database().beforeCommit(() -> {
            rig.database().beforeCommit(() -> {});
            action.run();
            beforeEachCommit(action);
        });
    }

    private void commitAgain(Write write) {
        var _ = rig.database().commit(new Write(write.tables(), write.changes(), List.of(), Optional.empty()));
    }

    private static int delete(Connection connection, String ids) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.executeUpdate("DELETE FROM item WHERE id IN (" + ids + ")");
        }
    }

    private String ids() throws SQLException {
        execute(two, "FLUSH");
        return rows(two, "SELECT id FROM item ORDER BY id");
    }
}
