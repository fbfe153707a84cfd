package dev.shunt.session;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.pgwire.ServerRig;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that name the hidden key of a table without a declared one. */
class RowIdsTest {
    private final ServerRig rig = new ServerRig();
    private Connection connection;

    @BeforeEach
    void connect() throws SQLException {
        rig.database().define("CREATE TABLE events (n INT);");
        connection = rig.connect();
    }

    @AfterEach
    void close() throws SQLException {
        connection.close();
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"VALUES (1)", "SELECT count(*) FROM events"})
    void returningGivesTheIdThatIsStored(String source) throws SQLException {
        assertThat(rows(connection, "INSERT INTO events " + source + " RETURNING shunt_row_id"))
                .isEqualTo(rows(connection, "SELECT shunt_row_id FROM events"));
    }

    @Test
    void doNothingKeepsTheRowThatHasTheId() throws SQLException {
        assertThat(outcome(connection, "INSERT INTO events VALUES (1)")).isEqualTo("ok");
        String id = rows(connection, "SELECT shunt_row_id FROM events");

        assertThat(outcome(
                        connection,
                        "INSERT INTO events (n, shunt_row_id) VALUES (2, '" + id
                                + "'), (3, NULL), (4, NULL) ON CONFLICT DO NOTHING"))
                .isEqualTo("ok");
        assertThat(rows(connection, "SELECT n FROM events ORDER BY n")).isEqualTo("1;3;4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NOTHING", "UPDATE SET n = events.n + 1"})
    void newRowsDoNotConflictWithEachOther(String action) throws SQLException {
        assertThat(outcome(
                        connection, "INSERT INTO events VALUES (7), (8), (9) ON CONFLICT (shunt_row_id) DO " + action))
                .isEqualTo("ok");
        assertThat(rows(connection, "SELECT n FROM events ORDER BY n")).isEqualTo("7;8;9");
    }
}
