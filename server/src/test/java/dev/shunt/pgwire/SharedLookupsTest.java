package dev.shunt.pgwire;

import static dev.shunt.pgwire.ServerRig.rows;
import static dev.shunt.testing.Postgres.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DELETEs that are sent together are counted together, and the client cannot tell. */
class SharedLookupsTest {
    private final ServerRig rig = new ServerRig();
    private final AtomicInteger lookups = new AtomicInteger();
    private Connection connection;

    @BeforeEach
    void connect() throws SQLException {
        connection = rig.connect();
        execute(connection, "INSERT INTO item (id) VALUES (1), (2), (3)");
        rig.database().beforeLookup(lookups::incrementAndGet);
    }

    @AfterEach
    void disconnect() throws SQLException {
        connection.close();
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void theDeletesOfOneTextShareALookup(String mode) throws SQLException {
        try (Connection client = rig.connect("preferQueryMode=" + mode)) {
            assertThat(counts(
                            client,
                            "DELETE FROM item WHERE id IN (1, 2); INSERT INTO item (id) VALUES (7);"
                                    + " DELETE FROM item WHERE id = 9; DELETE FROM item WHERE id IN (3, 7)"))
                    .containsExactly(2, 1, 0, 2);
            assertThat(lookups).hasValue(1);
            assertThat(rows(client, "SELECT id FROM item")).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"simple", "extended"})
    void randomTextsCountAsIfEachStatementWereSentAlone(String mode) throws SQLException {
        var random = new Random(1);
        var ids = new TreeSet<>(List.of(1, 2, 3));
        try (Connection client = rig.connect("preferQueryMode=" + mode)) {
            for (int round = 0; round < 60; round++) {
                var sql = new StringBuilder();
                var expected = new ArrayList<Integer>();
                // The first one's replies fill the server's buffer.
                for (int left = round == 0 ? 3_000 : 12; left > 0; left--) {
                    int id = random.nextInt(round == 0 ? 1_000_000 : 8);
                    int kind = random.nextInt(round == 0 ? 4 : 5);
                    sql.append(
                                    kind < 2
                                            ? "DELETE FROM item WHERE id = ("
                                            : kind < 4
                                                    ? "INSERT INTO item (id) VALUES ("
                                                    : "UPDATE item SET qty = 1 WHERE id = (")
                            .append(id)
                            .append(");");
                    expected.add(kind == 2 || kind == 3 || ids.contains(id) ? 1 : 0);
                    if (kind < 2) {
                        ids.remove(id);
                    } else if (kind < 4) {
                        ids.add(id);
                    }
                }
                assertThat(counts(client, sql.toString())).isEqualTo(expected);
                assertThat(rows(client, "SELECT id FROM item ORDER BY id"))
                        .isEqualTo(ids.stream().map(String::valueOf).collect(Collectors.joining(";")));
            }
        }
    }

    @Test
    void aDeleteIsReportedBeforeTheErrorOfALaterStatement() throws IOException {
        try (RawClient client = RawClient.connected(rig.port())) {
            client.send('Q', "DELETE FROM item WHERE id = 1; INSERT INTO item (id) VALUES (NULL)");
            assertThat(client.replies()).isEqualTo("CE(23502)Z:I");
        }
    }

    @Test
    void nothingIsReportedOrKeptAfterADeleteThatCannotCount() throws IOException, SQLException {
        rig.database().beforeLookup(() -> {
            throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "cut off");
        });
        try (RawClient client = RawClient.connected(rig.port())) {
            client.send('Q', "BEGIN; DELETE FROM item WHERE id = 1; INSERT INTO item (id) VALUES (7); COMMIT");
            assertThat(client.replies()).isEqualTo("CE(57P03)Z:E");
            assertThat(client.send('Q', "ROLLBACK").replies()).isEqualTo("CZ:I");

            client.prepare("", "DELETE FROM item WHERE id = 1").send('E', "", 0);
            client.prepare("later", "INSERT INTO item (id) VALUES (7)")
                    .send('E', "later", 0)
                    .send('S');
            assertThat(client.replies()).isEqualTo("12E(57P03)Z:I");
            assertThat(client.prepare("later", "SELECT 1").send('S').replies()).isEqualTo("12Z:I");
        }
        execute(connection, "FLUSH");
        assertThat(rows(connection, "SELECT id FROM item ORDER BY id")).isEqualTo("1;2;3");
    }

    @Test
    void aWriteThatWasBoundAheadHeedsTheSettingsBeforeIt() throws SQLException {
        rig.database().define("CREATE TABLE event (seen TIMESTAMPTZ PRIMARY KEY)");
        try (Connection client = rig.connect("preferQueryMode=simple")) {
            execute(client, "SET TIME ZONE 'UTC'; FLUSH");
            execute(client, "SET TIME ZONE 'Asia/Tokyo'; INSERT INTO event VALUES ('2030-01-01 12:00')");
            assertThat(rows(client, "SELECT seen::text FROM event")).isEqualTo("2030-01-01 12:00:00+09");
        }
    }

    @Test
    void aFlushMessageGetsTheCount() throws IOException {
        try (RawClient client = RawClient.connected(rig.port())) {
            client.prepare("", "DELETE FROM item WHERE id = 1").send('E', "", 0).send('H');
            client.prepare("", "DELETE FROM item WHERE id = 2").send('E', "", 0).send('S');
            assertThat(client.replies()).isEqualTo("12C12CZ:I");
            assertThat(lookups).hasValue(2);
        }
    }

    private static List<Integer> counts(Connection client, String sql) throws SQLException {
        var counts = new ArrayList<Integer>();
        try (Statement statement = client.createStatement()) {
            for (statement.execute(sql); statement.getUpdateCount() >= 0; statement.getMoreResults()) {
                counts.add(statement.getUpdateCount());
            }
        }
        return counts;
    }
}
