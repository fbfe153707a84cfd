package dev.shunt.session;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.pgwire.ServerRig;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read that is its own transaction outlives the loss of its point, if the client has been told nothing of it. */
class RetriedReadTest {
    private static final String COUNT = "SELECT count(*) FROM item_view";

    private final ServerRig rig = new ServerRig();
    private final Connection connection = rig.connect();

    RetriedReadTest() throws SQLException {
        assertThat(outcome(connection, "INSERT INTO item VALUES (1), (2), (3); COMMIT; FLUSH"))
                .isEqualTo("ok");
    }

    @AfterEach
    void stop() throws SQLException {
        connection.close();
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void itBeginsAgainAndCountsNothingTwice(String mode) throws SQLException {
        loseThePointAtRow(row -> row == 3 || row == 5, () -> {});
        try (Connection other = rig.connect("preferQueryMode=" + mode)) {
            assertThat(rows(other, COUNT)).isEqualTo("3");
        }
        assertThat(rig.database().openSnapshots()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void soItDoesAfterAFewRowsWhichAreSentOnce(String mode) throws SQLException {
        String whole = rows(connection, "SELECT id FROM item");
        loseThePointAtRow(row -> row == 3 || row == 5, () -> {});
        try (Connection other = rig.connect("preferQueryMode=" + mode)) {
            assertThat(rows(other, "SELECT id FROM item")).isEqualTo(whole);
        }
        assertThat(rig.database().openSnapshots()).isZero();
    }

    @Test
    void notOnceARowHasBeenSent() {
        String more = IntStream.rangeClosed(4, 300).mapToObj("(%d)"::formatted).collect(Collectors.joining(","));
        assertThat(outcome(connection, "INSERT INTO item VALUES " + more + "; COMMIT; FLUSH"))
                .isEqualTo("ok");
        loseThePointAtRow(row -> row == 201, () -> {});
        assertThat(outcome(connection, "SELECT id FROM item")).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY",
                "SET default_transaction_isolation = 'repeatable read'; COMMIT; SELECT 1",
                "BEGIN",
                "SELECT 1",
                "INSERT INTO item VALUES (4)"
            })
    void notInATransactionThatHasDoneMore(String before) {
        loseThePointAtRow(row -> row == 1, () -> {});
        assertThat(outcome(connection, before + "; " + COUNT)).isEqualTo("40001");
    }

    @Test
    void notOnceAWarningHasNamedItsPoint() throws SQLException {
        rig.database().beginLargeLoad("item");
        try (Connection writer = rig.connect()) {
            assertThat(outcome(writer, "INSERT INTO item VALUES (4)")).isEqualTo("ok");
        }
        loseThePointAtRow(row -> row == 1, () -> {});
        assertThat(outcome(connection, COUNT)).isEqualTo("40001");
    }

    @Test
    void notIfItsColumnsHaveChanged() throws SQLException {
        loseThePointAtRow(row -> row == 1, () -> rig.database().define("CREATE TABLE item (id INT PRIMARY KEY)"));
        try (Connection simple = rig.connect("preferQueryMode=simple")) {
            assertThat(outcome(simple, "SELECT * FROM item")).isEqualTo("40001");
        }
    }

    @Test
    void itEndsAtItsTimeLimitAndWithoutOneToo() {
        loseThePointAtRow(_ -> true, () -> {});
        assertThat(outcome(connection, COUNT)).isEqualTo("40001");
        assertThat(outcome(connection, "SET statement_timeout = 300")).isEqualTo("ok");
        assertThat(outcome(connection, COUNT)).isEqualTo("57014");
    }

    private void loseThePointAtRow(IntPredicate lost, Runnable meanwhile) {
        var scanned = new AtomicInteger();
        rig.database().beforeRow(() -> {
            if (lost.test(scanned.incrementAndGet())) {
                meanwhile.run();
                throw new SqlException(SqlState.SERIALIZATION_FAILURE, "the read lost its point");
            }
        });
    }
}
