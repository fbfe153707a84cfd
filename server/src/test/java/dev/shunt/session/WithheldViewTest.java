package dev.shunt.session;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.pgwire.ServerRig;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

class WithheldViewTest {
    @Test
    void itCannotBeReadAndHoldsUpNothingElse() throws SQLException {
        try (var rig = new ServerRig();
                Connection connection = rig.connect();
                Statement flush = connection.createStatement()) {
            rig.database().withhold("item_view");

            flush.execute("INSERT INTO item VALUES (1); FLUSH");

            assertThat((Throwable) flush.getWarnings()).isNull();
            assertThat(rows(connection, "SELECT id FROM item")).isEqualTo("1");
            assertThat(outcome(connection, "TABLE item_view")).isEqualTo("55000");
        }
    }
}
