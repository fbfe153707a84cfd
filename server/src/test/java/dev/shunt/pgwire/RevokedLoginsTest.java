package dev.shunt.pgwire;

import static dev.shunt.pgwire.ServerRig.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.security.Role;
import dev.shunt.security.UserChange;
import dev.shunt.security.UserSource;
import dev.shunt.security.Users;
import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevokedLoginsTest {
    private static final String AS_ANA = "user=ana&password=old";
    private static final Users BEFORE = Users.AT_FIRST.after(new UserChange(
            UserChange.Kind.CREATE, "ana", Optional.of(Role.ADMIN), Optional.of(ScramVerifier.of("old"))));
    private static final Users WITH_NEW_PASSWORD = BEFORE.after(
            new UserChange(UserChange.Kind.ALTER, "ana", Optional.empty(), Optional.of(ScramVerifier.of("new"))));

    private volatile Users known = BEFORE;

    @Test
    void aNewPasswordEndsTheLoginsOfTheOldOne() throws SQLException {
        try (var rig = new ServerRig(_ -> known, Optional.empty(), 50);
                Connection ana = rig.connect(AS_ANA)) {
            assertThat(outcome(ana, "TABLE item")).isEqualTo("ok");
            known = WITH_NEW_PASSWORD;
            assertThat(outcome(ana, "TABLE item")).isEqualTo("28000");
        }
    }

    @Test
    void aNodeThatCannotConfirmAUserGivesItNoStatus() throws SQLException {
        var cutOff = new UserSource() {
            @Override
            public Users noOlderThan(Duration age) {
                return BEFORE;
            }

            @Override
            public void confirm(Duration age, Duration patience) {
                throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "no coordinator is in touch");
            }
        };
        try (var rig = new ServerRig(cutOff, Optional.empty(), 50);
                Connection ana = rig.connect(AS_ANA)) {
            assertThat(outcome(ana, "CALL shunt.status('{}')")).isNotEqualTo("ok");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE item", "INSERT INTO item (id) VALUES (1)", "CREATE USER intruder PASSWORD 'x'"})
    void aStatementThatWaitsOutAnOutageIsJudgedByTheUsersAfterIt(String statement) throws SQLException {
        var missedTheChange = new UserSource() {
            @Override
            public Users noOlderThan(Duration age) {
                return known;
            }

            @Override
            public void confirm(Duration age, Duration patience) {
                known = WITH_NEW_PASSWORD;
            }
        };
        try (var rig = new ServerRig(missedTheChange, Optional.empty(), 50);
                Connection ana = rig.connect(AS_ANA)) {
            assertThat(outcome(ana, statement)).isEqualTo("28000");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE pair",
                "FETCH 1 FROM opened",
                "DECLARE another CURSOR FOR TABLE pair",
                "EXPLAIN ANALYZE TABLE pair"
            })
    void aDroppedUserReadsNothingMoreInAnOpenTransaction(String statement) throws SQLException {
        try (var rig = new ServerRig(_ -> known, Optional.empty(), 50);
                Connection ana = rig.connect(AS_ANA, "preferQueryMode=simple")) {
            assertThat(outcome(ana, "BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE opened CURSOR FOR TABLE item"))
                    .isEqualTo("ok");
            known = BEFORE.after(new UserChange(UserChange.Kind.DROP, "ana", Optional.empty(), Optional.empty()));
            assertThat(outcome(ana, statement)).isEqualTo("28000");
        }
    }
}
