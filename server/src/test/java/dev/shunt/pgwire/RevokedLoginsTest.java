package dev.shunt.pgwire;

import static dev.shunt.pgwire.ServerRig.outcome;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.security.Login;
import dev.shunt.security.Logins;
import dev.shunt.security.Role;
import dev.shunt.security.UserChange;
import dev.shunt.security.UserSource;
import dev.shunt.security.Users;
import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.session.FakeDatabase;
import dev.shunt.session.access.Access;
import dev.shunt.session.access.LiveGrants;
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
    private volatile Users atTheCoordinator = BEFORE;

    private final UserSource missedTheChange = new UserSource() {
        @Override
        public Users noOlderThan(Duration age) {
            return known;
        }

        @Override
        public void confirm(Duration age, Duration patience) {
            known = atTheCoordinator;
        }
    };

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
        atTheCoordinator = WITH_NEW_PASSWORD;
        try (var rig = new ServerRig(missedTheChange, Optional.empty(), 50);
                Connection ana = rig.connect(AS_ANA)) {
            assertThat(outcome(ana, statement)).isEqualTo("28000");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE item", "INSERT INTO item (id) VALUES (1)", "DELETE FROM item WHERE id = 1"})
    void soItIsIfTheyAllowMore(String statement) throws SQLException {
        known = withRole(Role.NONE);
        try (var rig = new ServerRig(missedTheChange, Optional.empty(), 50);
                Connection ana = rig.connect(AS_ANA)) {
            assertThat(outcome(ana, statement)).isEqualTo("ok");
        }
    }

    @Test
    void soIsAWriteThatGivesRowsFromItsTransactionsSnapshot() throws SQLException {
        try (var rig = new ServerRig(missedTheChange, Optional.empty(), 50);
                Connection ana = rig.connect(AS_ANA)) {
            assertThat(outcome(ana, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE item"))
                    .isEqualTo("ok");
            atTheCoordinator = withRole(Role.NONE);

            assertThat(outcome(ana, "INSERT INTO item (id, name) SELECT a, note FROM pair RETURNING name"))
                    .isEqualTo("42501");
        }
    }

    @Test
    void soIsEachRowOfASubscription() {
        Login ana = logIn();
        Runnable beforeARow = new Access(ana, new LiveGrants(new FakeDatabase(ServerRig.TABLES))).watch("item");
        atTheCoordinator = withRole(Role.NONE);

        assertThatThrownBy(beforeARow::run).hasMessageContaining("permission denied");
    }

    @Test
    void aSubscriptionWaitsForNoCoordinatorWhileItHasOnlyMarks() {
        Runnable idle = new Access(logIn(), new LiveGrants(new FakeDatabase(ServerRig.TABLES))).watchWhileIdle("item");
        atTheCoordinator = withRole(Role.NONE);

        idle.run();

        assertThat(known).as("the users, had it asked for them").isEqualTo(BEFORE);
    }

    /** As for the console, which must also open while there is no coordinator. */
    @Test
    void aRoleIsNotRefusedByWhatANodeRemembersIfItCanAsk() {
        known = withRole(Role.NONE);
        Login ana = logIn();

        assertThatCode(() -> ana.require(Role.READ, "the console")).doesNotThrowAnyException();
    }

    private Login logIn() {
        return new Logins(missedTheChange, Optional.empty())
                .check("ana", _ -> true, "here")
                .orElseThrow();
    }

    private static Users withRole(Role role) {
        return BEFORE.after(new UserChange(UserChange.Kind.ALTER, "ana", Optional.of(role), Optional.empty()));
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
