package dev.shunt.pgwire;

import static dev.shunt.testing.Postgres.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.query.operator.MemoryAllowance;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class SystemRowsTest {
    @Test
    void theRowsOfASystemTableCountUntilItsCursorIsClosed() throws SQLException {
        MemoryAllowance memory = MemoryAllowance.OF_PROCESS;
        try (var rig = new ServerRig();
                Connection connection = rig.connect()) {
            long before = memory.usedBytes();

            execute(connection, "BEGIN; DECLARE c CURSOR FOR SELECT * FROM shunt.columns; FETCH 1 c");
            assertThat(memory.usedBytes()).isGreaterThan(before);

            execute(connection, "CLOSE c");
            assertThat(ServerRig.outcome(connection, "SELECT count(*) / 0 FROM information_schema.columns"))
                    .isEqualTo("22012");
            assertThat(memory.usedBytes()).isEqualTo(before);
        }
    }
}
