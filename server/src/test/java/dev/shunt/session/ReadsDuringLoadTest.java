package dev.shunt.session;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.pgwire.ServerRig;
import dev.shunt.testing.Postgres;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large load of {@code item} has no twins, as before an upgrade is finished, and somebody has written beside it. */
class ReadsDuringLoadTest {
    private static final String REPEATABLE_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
    private static final String COUNT = "SELECT count(*) FROM item_view";

    private final ServerRig rig = new ServerRig();
    private final Connection writer = rig.connect();
    private final Connection reader = rig.connect();

    ReadsDuringLoadTest() throws SQLException {
        Postgres.execute(writer, "INSERT INTO item VALUES (1)");
        rig.database().beginLargeLoad("item");
        Postgres.execute(writer, "INSERT INTO every VALUES (1)");
    }

    @AfterEach
    void stop() throws SQLException {
        writer.close();
        reader.close();
        rig.close();
    }

    @Test
    void itsViewsAreReadAsTheyWereAndWarnOnceTheyLackAWrite() throws SQLException {
        try (Statement reads = reader.createStatement()) {
            assertThat(count(reads)).isEqualTo(1);
            assertThat((Throwable) reads.getWarnings()).isNull();

            Postgres.execute(writer, "INSERT INTO item VALUES (2)");

            assertThat(count(reads)).isEqualTo(1);
            assertThat((Throwable) reads.getWarnings()).hasFieldOrPropertyWithValue("SQLState", "01U01");
        }
        assertThat(rows(reader, "SELECT id FROM every")).isEqualTo("1");
        assertThat(rig.database().hasLargeLoad()).as("nobody has waited").isTrue();
    }

    @Test
    void aConnectionWaitsForItsOwnWrite() throws SQLException {
        Postgres.execute(writer, "INSERT INTO item VALUES (2)");

        assertThat(rows(writer, COUNT)).isEqualTo("2");
        assertThat(rig.database().hasLargeLoad()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                COUNT + ", every",
                REPEATABLE_READ + "; " + COUNT,
                "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM every",
                "UPDATE item SET id = id"
            })
    void whatThePointBeforeItWillNotDoForWaits(String sql) throws SQLException {
        Postgres.execute(writer, "INSERT INTO item VALUES (2)");

        assertThat(outcome(reader, sql)).isEqualTo("ok");
        assertThat(rig.database().hasLargeLoad()).isFalse();
    }

    @Test
    void aRepeatableReadTakesNoSecondPoint() throws SQLException {
        Postgres.execute(reader, REPEATABLE_READ);
        assertThat(rows(reader, "SELECT id FROM every")).isEqualTo("1");

        assertThat(outcome(reader, COUNT)).isEqualTo("40001");
    }

    private static long count(Statement reads) throws SQLException {
        try (ResultSet result = reads.executeQuery(COUNT)) {
            return result.next() ? result.getLong(1) : -1;
        }
    }
}
