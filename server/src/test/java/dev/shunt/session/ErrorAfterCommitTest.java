package dev.shunt.session;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.pgwire.ServerRig;
import dev.shunt.query.operator.MemoryAllowance;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Any error but 40003 tells the client that nothing was committed. */
class ErrorAfterCommitTest {
    private static final String WIDE = "INSERT INTO item VALUES (1, repeat('x', 40000)) RETURNING *";

    private final ServerRig rig = new ServerRig();

    @AfterEach
    void stop() {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void aCancelDuringTheCommitDoesNotStopTheReturnedRows(String mode) throws SQLException {
        try (Connection connection = rig.connect("preferQueryMode=" + mode)) {
            cancelDuringCommits(connection);
            assertThat(rows(connection, WIDE)).hasSize(40_004);
        }
    }

    @Test
    void theRoomToSendThemIsTakenBeforeTheCommit() throws SQLException {
        MemoryAllowance memory = MemoryAllowance.OF_PROCESS;
        var taken = new long[1];
        rig.database().beforeCommit(() -> {
            taken[0] = memory.limitBytes() - memory.usedBytes();
            memory.take(taken[0], "other queries");
        });
        try (Connection connection = rig.connect()) {
            assertThat(outcome(connection, WIDE)).isEqualTo("ok");
        } finally {
            memory.giveBack(taken[0]);
        }
    }

    @Test
    void whatStillFailsAfterTheCommitDoesNotDenyIt() throws SQLException {
        try (Connection connection = rig.connect("preferQueryMode=simple")) {
            cancelDuringCommits(connection);
            assertThat(outcome(connection, "INSERT INTO item VALUES (1); FLUSH"))
                    .isEqualTo("40003");
            assertThat(rows(connection, "SELECT id FROM item")).isEqualTo("1");
            assertThat(outcome(connection, "BEGIN; INSERT INTO item VALUES (2); COMMIT; SELECT 1 / 0"))
                    .isEqualTo("22012");
        }
    }

    private void cancelDuringCommits(Connection connection) throws SQLException {
        PGConnection driver = connection.unwrap(PGConnection.class);
        rig.database()
                .beforeCommit(() -> assertThat(outcome(driver::cancelQuery)).isEqualTo("ok"));
    }
}
