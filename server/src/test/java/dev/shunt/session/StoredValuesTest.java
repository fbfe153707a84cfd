package dev.shunt.session;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static dev.shunt.testing.Postgres.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.pgwire.ServerRig;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** What a write may store, and that a restore takes back whatever any build has stored. */
class StoredValuesTest {
    private static final String DEEP = "[".repeat(1500) + "]".repeat(1500);
    private static final String LONG = "0." + "1".repeat(20_000);

    private final ServerRig rig = new ServerRig();
    private Connection connection;

    @BeforeEach
    void connect() throws SQLException {
        connection = rig.connect();
        execute(connection, "SET TIME ZONE 'UTC'");
    }

    @AfterEach
    void disconnect() throws SQLException {
        connection.close();
        rig.close();
    }

    @Test
    void aProductIsRoundedAsInPostgresAndOneThatIsTooLargeIsNotStored() throws SQLException {
        define("NUMERIC");
        execute(connection, "INSERT INTO t VALUES (1, 5e-16383 * 0.1)");
        assertThat(rows(connection, "SELECT length(v::text), v = 1e-16383 FROM t"))
                .isEqualTo("16385,t");
        assertThat(outcome(connection, "INSERT INTO t VALUES (1, 1e131071 * 10)"))
                .isEqualTo("22003");
    }

    @Test
    void jsonIsNotNestedDeeperThanItCanBeRead() throws SQLException {
        define("JSONB");
        execute(connection, "INSERT INTO t VALUES (1, (repeat('[', 499) || repeat(']', 499))::jsonb)");
        String wrap = "UPDATE t SET v = jsonb_build_object('previous', v)";
        execute(connection, wrap);
        assertThat(outcome(connection, wrap)).isEqualTo("54000");
        assertThat(rows(connection, "SELECT v::text::jsonb = v FROM t")).isEqualTo("t");
    }

    @Test
    void aSmallRowThatPrintsTooLongForABackupIsNotStored() throws SQLException {
        String numbers = String.join(",", Collections.nCopies(5_000, "1e-16000"));
        define("JSONB");
        assertThat(outcome(connection, "INSERT INTO t VALUES (1, '[" + numbers + "]')"))
                .isEqualTo("54000");
        assertThat(outcome(connection, "INSERT INTO t VALUES (1, '[1e-16000, 1e131071]')"))
                .isEqualTo("ok");
        define("NUMERIC[]");
        assertThat(outcome(connection, "INSERT INTO t VALUES (1, '{" + numbers + "}')"))
                .isEqualTo("54000");
    }

    static Stream<Arguments> beyondTheLimits() {
        return Stream.of(
                Arguments.of("NUMERIC", LONG),
                Arguments.of("NUMERIC[]", "{1,NULL," + LONG + "}"),
                Arguments.of("JSON", DEEP),
                Arguments.of("JSONB", DEEP),
                Arguments.of("JSONB[]", "{" + DEEP + "}"),
                Arguments.of("JSONB", "{\"%s\": %s}".formatted("k".repeat(60_000), LONG)),
                Arguments.of("TIMESTAMPTZ", "294247-01-01 08:00:00+00"),
                Arguments.of("TIMESTAMP(0)", "4714-11-23 20:00:00 BC"),
                Arguments.of("DATE", "294247-01-01"),
                Arguments.of("TEXT", "x".repeat(3 << 20)));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("beyondTheLimits")
    void onlyARestoreTakes(String type, String text) throws SQLException, IOException {
        define(type);
        String line = "1\t" + text + "\n";
        CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
        copy.copyIn("COPY t FROM STDIN (RESTORE)", new StringReader(line));
        var copied = new StringWriter();
        copy.copyOut("COPY t TO STDOUT", copied);
        assertThat(copied.toString().equals(line)).isTrue();
        assertThat(outcome(connection, "INSERT INTO t VALUES (2, '" + text + "')"))
                .isNotEqualTo("ok");
    }

    private void define(String type) {
        rig.database().define("CREATE TABLE t (id INT PRIMARY KEY, v %s);".formatted(type));
    }
}
