package dev.shunt.pgwire;

import static dev.shunt.pgwire.ServerRig.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.security.Role;
import dev.shunt.security.UserChange;
import dev.shunt.security.Users;
import dev.shunt.security.scram.ScramVerifier;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Rights that are taken away between a statement and its commit. */
class RightsAtCommitTest {
    private static final String LARGE = "INSERT INTO t SELECT g, repeat('x', 1000) FROM generate_series(10, 2000) g";

    private volatile Users users = Users.AT_FIRST.after(
            new UserChange(UserChange.Kind.CREATE, "ana", Optional.empty(), Optional.of(ScramVerifier.of("x"))));
    private final ServerRig rig = new ServerRig(_ -> users, Optional.empty(), 50);
    private Connection ana;

    @BeforeEach
    void connect() throws SQLException {
        grant("ALL");
        ana = rig.connect("user=ana&password=x");
        assertThat(outcome(ana, "INSERT INTO t VALUES (1, 'first')")).isEqualTo("ok");
        assertThat(outcome(ana, "BEGIN")).isEqualTo("ok");
    }

    @AfterEach
    void close() throws SQLException {
        ana.close();
        rig.close();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "DELETE FROM t | SELECT, INSERT, UPDATE | 42501",
                "DELETE FROM t WHERE id = 1 | SELECT, INSERT, UPDATE | 42501",
                "UPDATE t SET note = 'new' WHERE id = 1 | SELECT, INSERT, DELETE | 42501",
                "INSERT INTO t VALUES (1, 'replaced') | INSERT | 42501",
                "INSERT INTO t SELECT 2, note FROM t | INSERT, UPDATE | 42501",
                LARGE + " | DELETE | 42501",
                LARGE + " | INSERT, UPDATE | ok",
                "DELETE FROM t | DELETE | ok",
                "DELETE FROM t; SAVEPOINT s; INSERT INTO t VALUES (2); ROLLBACK TO s | DELETE | ok"
            })
    void aCommitNeedsJustWhatItsStatementsDid(String statements, String left, String expected) {
        assertThat(outcome(ana, statements)).isEqualTo("ok");
        grant(left);

        assertCommitGives(expected);
    }

    @Test
    void aCopyNeedsUpdateUntilItsCommit() throws Exception {
        ana.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN", new StringReader("1\treplaced\n"));
        grant("INSERT");

        assertCommitGives("42501");
    }

    @ParameterizedTest
    @CsvSource({"DROP, 28000", "REVOKE, 42501"})
    void aLargeCommitNeedsItsUserAndRole(UserChange.Kind kind, String expected) {
        grant("SELECT");
        change(UserChange.Kind.GRANT);
        assertThat(outcome(ana, LARGE)).isEqualTo("ok");
        change(kind);

        assertCommitGives(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO t VALUES (1, 'late')",
                "UPDATE t SET note = note || '!' WHERE id = 1",
                "DELETE FROM t"
            })
    void aCommitThatWaitsNeedsItsUserUntilItIsSent(String statement) {
        assertThat(outcome(ana, "ROLLBACK")).isEqualTo("ok");
        rig.database().beforeCommit(() -> change(UserChange.Kind.DROP));

        assertThat(outcome(ana, statement)).isEqualTo("28000");
        assertThat(rig.database().commits()).isOne();
    }

    @Test
    void aCursorDoesNotGoOnBehindTheRowsOfAFetchThatFailed() {
        assertThat(outcome(
                        ana, "DECLARE c CURSOR FOR SELECT g FROM t, generate_series(1, 9) g; FETCH 3 c; SAVEPOINT s"))
                .isEqualTo("ok");
        grant("INSERT");
        assertThat(outcome(ana, "FETCH 3 c")).isEqualTo("42501");
        grant("ALL");

        assertThat(outcome(ana, "ROLLBACK TO s; FETCH 3 c")).isEqualTo("34000");
        assertThat(outcome(ana, "ROLLBACK TO s; CLOSE c; DECLARE c CURSOR FOR TABLE t; FETCH c"))
                .isEqualTo("ok");
    }

    private void assertCommitGives(String expected) {
        assertThat(outcome(ana, "COMMIT")).isEqualTo(expected);
        assertThat(rig.database().commits()).isEqualTo(expected.equals("ok") ? 2 : 1);
    }

    private void change(UserChange.Kind kind) {
        users = users.after(new UserChange(kind, "ana", Optional.of(Role.WRITE), Optional.empty()));
    }

    private void grant(String privileges) {
        rig.database().define("CREATE TABLE t (id INT PRIMARY KEY, note TEXT); GRANT " + privileges + " ON t TO ana;");
        rig.database().flushedSnapshot().close();
    }
}
