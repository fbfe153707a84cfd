package dev.shunt.pgwire;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Statements on a node that has yet to hear of a swap, and statements that were prepared before one. */
class StaleCatalogTest {
    private static final String NOON = "2024-01-01 12:34:56";
    private static final String INSERT = "INSERT INTO t VALUES (1, $1)";

    private final ServerRig rig = new ServerRig();
    private Connection connection;
    private RawClient client;

    @BeforeEach
    void connect() throws IOException, SQLException {
        connection = rig.connect();
        client = RawClient.connected(rig.port());
    }

    @AfterEach
    void close() throws IOException, SQLException {
        client.close();
        connection.close();
        rig.close();
    }

    @Test
    void aNewStatementReadsItsTextByTheLiveType() throws Exception {
        begin("DATE");
        migrate("TIMESTAMP");

        assertThat(run(bind(parse(INSERT), NOON))).isEqualTo("12CZ:I");
        assertThat(stored()).isEqualTo(NOON);
    }

    @Test
    void soDoesOneThatWasPreparedBeforeTheSwap() throws Exception {
        begin("DATE");
        assertThat(parse(INSERT).send('D', 'S', "s").send('S').replies()).isEqualTo("1tnZ:I");
        begin("TIMESTAMP");

        assertThat(run(bind(client, NOON))).isEqualTo("2CZ:I");
        assertThat(stored()).isEqualTo(NOON);
    }

    @Test
    void aQueryReadsItsTextByTheVersionOfItsRows() throws Exception {
        begin("TIMESTAMP");
        assertThat(outcome(connection, "INSERT INTO t VALUES (1, '2024-01-01 08:00'), (2, '2024-01-01 18:00')"))
                .isEqualTo("ok");
        begin("DATE");
        migrate("TIMESTAMP");

        assertThat(run(bind(parse("SELECT id FROM t WHERE c >= $1"), NOON))).isEqualTo("12DCZ:I");
    }

    @Test
    void aTextThatOnlyTheLiveTypeHoldsIsTaken() throws Exception {
        begin("INT");
        migrate("BIGINT");

        assertThat(run(bind(parse(INSERT), "5000000000"))).isEqualTo("12CZ:I");
        assertThat(stored()).isEqualTo("5000000000");
        assertThat(run(bind(client, "five"))).isEqualTo("E(22P02)Z:I");
    }

    @Test
    void aClientIsToldOfTheLiveType() throws Exception {
        begin("DATE");
        migrate("TIMESTAMP");

        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (1, ?)")) {
            assertThat(insert.getParameterMetaData().getParameterTypeName(1)).isEqualTo("timestamp");
        }
    }

    @Test
    void aBinaryValueKeepsTheTypeThatItsClientWasToldOf() throws Exception {
        begin("INT");
        assertThat(parse(INSERT).send('D', 'S', "s").send('S').replies()).isEqualTo("1tnZ:I");
        begin("REAL");

        assertThat(run(bind(client, "1.5"))).isEqualTo("2CZ:I");
        assertThat(run(client.send('B', "", "s", (short) 1, (short) 1, (short) 1, 4, 7, (short) 0)))
                .isEqualTo("2CZ:I");
        assertThat(stored()).isEqualTo("7");
        assertThat(run(bind(client, "2.5"))).isEqualTo("2CZ:I");
        assertThat(stored()).isEqualTo("2.5");
    }

    @Test
    void aConstraintThatHasGoneRefusesNothing() {
        begin("INT NOT NULL");
        assertThat(outcome(connection, "INSERT INTO t VALUES (1, NULL)")).isEqualTo("23502");
        migrate("INT");
        assertThat(outcome(connection, "INSERT INTO t VALUES (1, NULL)")).isEqualTo("ok");

        begin("INT NOT NULL");
        migrate("INT");
        assertThat(outcome(connection, "BEGIN; INSERT INTO t VALUES (1, NULL)")).isEqualTo("40001");
    }

    /** The node knows of this one. */
    private void begin(String type) {
        migrate(type);
        rig.database().flushedSnapshot().close();
    }

    private void migrate(String type) {
        rig.database().define("CREATE TABLE t (id INT PRIMARY KEY, c " + type + ");");
    }

    private RawClient parse(String sql) throws IOException {
        return client.send('P', "s", sql, (short) 0);
    }

    private static RawClient bind(RawClient client, String text) throws IOException {
        return client.send('B', "", "s", (short) 0, (short) 1, text.length(), text.getBytes(UTF_8), (short) 0);
    }

    private static String run(RawClient client) throws IOException {
        return client.send('E', "", 0).send('S').replies();
    }

    private String stored() throws SQLException {
        rig.database().flushedSnapshot().close();
        return rows(connection, "SELECT c::text FROM t");
    }
}
