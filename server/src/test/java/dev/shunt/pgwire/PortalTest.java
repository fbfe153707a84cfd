package dev.shunt.pgwire;

import static dev.shunt.pgwire.ServerRig.rows;
import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.Postgres;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGStatement;

/** When a portal starts and ends, and what else depends on the order of a connection's messages. */
class PortalTest {
    private static final String IDS = "SELECT id FROM item ORDER BY id";

    private final ServerRig rig = new ServerRig();
    private RawClient client;
    private Connection other;

    @BeforeEach
    void connect() throws IOException, SQLException {
        client = RawClient.connected(rig.port());
        other = rig.connect();
        query("INSERT INTO item (id) VALUES (1), (2), (3)");
    }

    @AfterEach
    void disconnect() throws IOException, SQLException {
        other.close();
        client.close();
        rig.close();
    }

    @Test
    void aQueryGivesTheRowsOfTheMomentAtWhichItWasBound() throws IOException, SQLException {
        query("BEGIN; INSERT INTO item (id) VALUES (4)");
        bind("p", IDS);
        Postgres.execute(other, "INSERT INTO item (id) VALUES (5)");
        query("DELETE FROM item");
        assertThat(execute("p", 0)).isEqualTo("DDDDCZ:T");
    }

    @Test
    void aQueryThatLosesItsPointIsRunAgainOnlyIfNothingOfItWasSent() throws IOException {
        var losing = new AtomicBoolean(true);
        rig.database().beforeRow(() -> {
            if (losing.getAndSet(false)) {
                throw new SqlException(SqlState.SERIALIZATION_FAILURE, "the read lost its point");
            }
        });
        client.prepare("", IDS);
        assertThat(execute("", 0)).isEqualTo("12DDDCZ:I");

        losing.set(true);
        client.prepare("", IDS).send('H');
        assertThat(execute("", 0)).isEqualTo("12E(40001)Z:I");
    }

    @Test
    void aQueryInABatchSeesTheWritesBeforeIt() throws IOException {
        client.prepare("", "INSERT INTO item (id) VALUES (4)").send('E', "", 0);
        client.prepare("", IDS).send('E', "", 0).send('S');
        assertThat(client.replies()).isEqualTo("12C12DDDDCZ:I");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ROLLBACK TO s", "ROLLBACK; BEGIN", "COMMIT; BEGIN"})
    void aPortalEndsWithWhatItWasBoundIn(String ending) throws IOException {
        query("BEGIN; SAVEPOINT s");
        bind("p", "INSERT INTO item (id) VALUES (4)");
        query(ending);
        assertThat(execute("p", 0)).isEqualTo("E(34000)Z:E");
        query("COMMIT");
        assertThat(query(IDS)).isEqualTo("TDDDCZ:I");
    }

    @Test
    void rowsThatWereUndoneAreNotReturned() throws IOException {
        query("BEGIN; SAVEPOINT s");
        bind("p", "UPDATE item SET qty = 1 RETURNING qty");
        assertThat(execute("p", 1)).isEqualTo("DsZ:T");
        query("ROLLBACK TO s");
        assertThat(execute("p", 0)).isEqualTo("E(34000)Z:E");
    }

    @Test
    void aPortalFromBeforeASavepointWaitsOutAFailure() throws IOException {
        query("BEGIN");
        bind("p", IDS);
        query("SAVEPOINT s");
        assertThat(execute("p", 1)).isEqualTo("DsZ:T");
        query("SELECT 1 / 0");
        assertThat(execute("p", 1)).isEqualTo("E(25P02)Z:E");
        query("ROLLBACK TO s");
        assertThat(execute("p", 0)).isEqualTo("DDCZ:T");
    }

    @Test
    void aWriteIsReportedOnce() throws IOException {
        query("BEGIN");
        bind("p", "INSERT INTO item (id) VALUES (4)");
        assertThat(execute("p", 0)).isEqualTo("CZ:T");
        assertThat(execute("p", 0)).isEqualTo("E(55000)Z:E");
    }

    @Test
    void aFetchMovesItsCursorByAllItsRows() throws IOException {
        query("BEGIN; DECLARE c CURSOR FOR " + IDS + "; DECLARE d CURSOR FOR " + IDS);
        bind("kept", "FETCH 2 FROM c");
        assertThat(execute("kept", 1)).isEqualTo("DsZ:T");
        assertThat(query("FETCH ALL FROM c")).isEqualTo("TDCZ:T");
        assertThat(execute("kept", 0)).isEqualTo("DCZ:T");

        bind("dropped", "FETCH 2 FROM d");
        assertThat(execute("dropped", 1)).isEqualTo("DsZ:T");
        client.send('C', 'P', "dropped");
        assertThat(query("FETCH ALL FROM d")).isEqualTo("3TDCZ:T");
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO item VALUES (1,", "UPDATE item SET", "SELECT FROM FROM WHERE"})
    void aTextWithASyntaxErrorRunsNothing(String wrong) throws IOException {
        assertThat(query("BEGIN; DELETE FROM item; COMMIT; " + wrong)).isEqualTo("E(42601)Z:I");
        assertThat(query(IDS)).isEqualTo("TDDDCZ:I");
    }

    @Test
    void aCancelBetweenTheMessagesOfAStatementStopsIt() throws IOException, SQLException {
        client.prepare("", IDS).send('D', 'P', "");
        eventually(() -> assertThat(rig.database().openSnapshots()).isOne());
        cancelClient();
        assertThat(execute("", 0)).endsWith("E(57014)Z:I");
        assertThat(query(IDS)).isEqualTo("TDDDCZ:I");
    }

    @Test
    void aCancelThatFindsTheConnectionIdleStopsNothing() throws IOException, SQLException {
        query("BEGIN");
        bind("p", IDS);
        cancelClient();
        assertThat(execute("p", 0)).isEqualTo("DDDCZ:T");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "SAVEPOINT s"})
    void aTransactionStaysReadOnlyOnceItIsUnderWay(String statement) throws IOException {
        query("BEGIN READ ONLY; " + statement);
        assertThat(query("SET TRANSACTION READ WRITE")).isEqualTo("E(25001)Z:E");
    }

    @Test
    void aRequestForRoundedFloatsIsRefused() throws IOException {
        assertThat(query("SET extra_float_digits = 3")).isEqualTo("CZ:I");
        assertThat(query("SET extra_float_digits = 0")).isEqualTo("E(0A000)Z:I");
    }

    @Test
    void aSimpleQueryEndsTheUnnamedPortal() throws IOException {
        query("BEGIN");
        bind("", "INSERT INTO item (id) VALUES (4)");
        query(IDS);
        assertThat(execute("", 0)).isEqualTo("E(34000)Z:E");
    }

    @Test
    void aSimpleQueryEndsTheUnnamedStatement() throws IOException {
        client.send('P', "", IDS, (short) 0).send('S').replies();
        query(IDS);
        assertThat(client.send('D', 'S', "").send('S').replies()).isEqualTo("E(26000)Z:I");
    }

    @Test
    void executeAndCloseReachADeclaredCursor() throws IOException {
        query("BEGIN; DECLARE c CURSOR FOR " + IDS);
        assertThat(execute("c", 1)).isEqualTo("DsZ:T");
        query("MOVE 1 IN c");
        assertThat(execute("c", 0)).isEqualTo("DCZ:T");
        assertThat(execute("c", 0)).isEqualTo("CZ:T");
        client.send('C', 'P', "c");
        assertThat(query("FETCH c")).isEqualTo("3E(34000)Z:E");
    }

    @Test
    void aDeclaredCursorGivesNoRowsInAFailedTransaction() throws IOException {
        query("BEGIN; DECLARE c CURSOR FOR " + IDS + "; SAVEPOINT s; SELECT 1 / 0");
        assertThat(execute("c", 0)).isEqualTo("E(25P02)Z:E");
    }

    @Test
    void moveFetchAndCloseReachAPortal() throws IOException {
        query("BEGIN; INSERT INTO item (id) VALUES (4), (5)");
        bind("p", IDS);
        assertThat(query("MOVE FORWARD 1 p")).isEqualTo("CZ:T");
        bind("part", "FETCH 2 FROM p");
        assertThat(execute("part", 1)).isEqualTo("DsZ:T");
        assertThat(execute("p", 0)).isEqualTo("DDCZ:T");
        assertThat(execute("part", 0)).isEqualTo("DCZ:T");
        assertThat(query("FETCH ALL FROM p")).isEqualTo("TCZ:T");
        query("CLOSE p");
        assertThat(execute("p", 0)).isEqualTo("E(34000)Z:E");
    }

    @Test
    void aPortalAndACursorCannotShareAName() throws IOException {
        query("BEGIN; DECLARE c CURSOR FOR " + IDS);
        bind("p", IDS);
        query("SAVEPOINT s");
        assertThat(query("DECLARE p CURSOR FOR " + IDS)).isEqualTo("E(42P03)Z:E");
        query("ROLLBACK TO s");
        assertThat(client.prepare("c", IDS).send('S').replies()).isEqualTo("1E(42P03)Z:E");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'2020-01-01'::timestamptz",
                "TIMESTAMPTZ '2020-01-01'",
                "('{2020-01-01}'::timestamptz[])[1]",
                "least(now(), '2020-01-01')"
            })
    void aPreparedTimeKeepsTheZoneInWhichItWasWritten(String time) throws SQLException {
        assertThat(inUtcAndThenTokyo("SELECT extract(epoch FROM " + time + ")"))
                .containsExactly(1_577_836_800L, 1_577_836_800L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"timestamp", "date", "text"})
    void aPreparedCastFollowsTheConnectionsZone(String type) throws SQLException {
        assertThat(inUtcAndThenTokyo("SELECT extract(epoch FROM '2020-01-01'::" + type + "::timestamptz)"))
                .containsExactly(1_577_836_800L, 1_577_836_800L - 9 * 3600);
    }

    private List<Long> inUtcAndThenTokyo(String sql) throws SQLException {
        try (PreparedStatement query = other.prepareStatement(sql)) {
            query.unwrap(PGStatement.class).setPrepareThreshold(1);
            var results = new ArrayList<Long>();
            for (String zone : List.of("UTC", "Asia/Tokyo")) {
                Postgres.execute(other, "SET TIME ZONE '" + zone + "'");
                try (ResultSet row = query.executeQuery()) {
                    row.next();
                    results.add(row.getLong(1));
                }
            }
            return results;
        }
    }

    private void cancelClient() throws SQLException {
        String pid = rows(other, "SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid()");
        rows(other, "SELECT pg_cancel_backend(" + pid + ")");
    }

    private String query(String sql) throws IOException {
        return client.send('Q', sql).replies();
    }

    private void bind(String name, String sql) throws IOException {
        assertThat(client.prepare(name, sql).send('S').replies()).isEqualTo("12Z:T");
    }

    private String execute(String portal, int rowLimit) throws IOException {
        return client.send('E', portal, rowLimit).send('S').replies();
    }
}
