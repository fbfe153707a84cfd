package dev.shunt.session;

import static dev.shunt.pgwire.ServerRig.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.pgwire.ServerRig;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErrorAfterUserChangeTest {
    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void onlyTheTransactionThatChangedAUserHasAnUnknownOutcome(String mode) throws SQLException {
        try (var rig = new ServerRig();
                Connection admin = rig.connect("preferQueryMode=" + mode)) {
            assertThat(outcome(admin, "GRANT admin TO app; SELECT 1; SELECT 1 / 0"))
                    .isEqualTo("40003");
            assertThat(outcome(admin, "SELECT 1 / 0; GRANT admin TO app")).isEqualTo("22012");
            assertThat(outcome(admin, "GRANT admin TO app")).isEqualTo("ok");
            assertThat(outcome(admin, "SELECT 1 / 0")).isEqualTo("22012");
        }
    }
}
