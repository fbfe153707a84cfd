package dev.shunt.pgwire;

import static dev.shunt.pgwire.ServerRig.outcome;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.shunt.security.UserChange;
import dev.shunt.security.Users;
import dev.shunt.security.scram.ScramVerifier;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HiddenRelationsTest {
    private static final String OWN = "CREATE TABLE own (id INT PRIMARY KEY); GRANT ALL ON own TO ana;";
    private static final Users USERS = Users.AT_FIRST.after(
            new UserChange(UserChange.Kind.CREATE, "ana", Optional.empty(), Optional.of(ScramVerifier.of("x"))));

    @Test
    void theSearchPathSkipsATableThatTheUserMayNotSee() throws SQLException {
        try (var rig = new ServerRig(_ -> USERS, Optional.empty(), 50);
                Connection ana = rig.connect("user=ana&password=x")) {
            rig.database().define(OWN + "CREATE TABLE secret.own (id INT PRIMARY KEY, salary INT);");
            assertThat(outcome(ana, "SET search_path = secret, public")).isEqualTo("ok");

            assertThat(outcome(ana, "INSERT INTO own VALUES (7)")).isEqualTo("ok");
            assertThat(ServerRig.rows(ana, "TABLE own")).isEqualTo("7");
            try (var limited = ana.prepareStatement("SELECT * FROM own LIMIT ?")) {
                limited.setInt(1, 1);
                assertThat(limited.executeQuery().getMetaData().getColumnCount())
                        .isOne();
            }
            assertThat(outcome(ana, "TABLE secret.own")).isEqualTo("42501");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE pay",
                "SELECT nothing FROM pay",
                "WITH unused AS (SELECT salary FROM pay) SELECT 1",
                "SELECT salary AND true FROM pay",
                "SELECT id FROM own, pay",
                "INSERT INTO pay VALUES (1, 2, 3)",
                "UPDATE pay SET salary = 'much'",
                "DELETE FROM own USING pay WHERE pay.nothing",
                "COPY pay (nothing) FROM STDIN",
                "COPY pay (nothing) TO STDOUT"
            })
    void anErrorIsTheSameWhetherOrNotAnUngrantedTableExists(String statement) throws SQLException {
        try (var rig = new ServerRig(_ -> USERS, Optional.empty(), 50);
                Connection ana = rig.connect("user=ana&password=x")) {
            rig.database().define(OWN);
            SQLException without = catchThrowableOfType(SQLException.class, () -> ServerRig.rows(ana, statement));
            rig.database().define(OWN + "CREATE TABLE pay (id INT PRIMARY KEY, salary INT);");
            SQLException with = catchThrowableOfType(SQLException.class, () -> ServerRig.rows(ana, statement));

            assertThat(with.getMessage()).isEqualTo(without.getMessage());
            assertThat(with.getSQLState()).isEqualTo(without.getSQLState()).isEqualTo("42501");
            assertThat(outcome(ana, "SELECT nothing FROM own")).isEqualTo("42703");
        }
    }
}
