package dev.shunt.pgwire;

import static dev.shunt.pgwire.ServerRig.outcome;
import static dev.shunt.pgwire.ServerRig.rows;
import static dev.shunt.testing.Eventually.eventually;
import static dev.shunt.testing.Postgres.execute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.shunt.security.Users;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PGInterval;
import org.postgresql.util.PSQLException;

class JdbcTest {
    private static final String ENDLESS =
            "SELECT count(*) FROM item a, item b, item c, item d, item e WHERE a.id + b.id + c.id + d.id + e.id > 0";

    private final ServerRig rig = new ServerRig();

    @AfterEach
    void stop() {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"preferQueryMode=simple", "binaryTransfer=false", "prepareThreshold=-1"})
    void everyTypeSurvivesARoundTrip(String mode) throws SQLException {
        List<Object> values = List.of(
                1,
                true,
                (short) -2,
                Long.MIN_VALUE,
                new BigDecimal("-12345678.000090"),
                new BigDecimal("10.50"),
                0.1,
                "é'\\😀",
                "abcd",
                LocalDate.of(1969, 12, 31),
                LocalDateTime.of(2031, 2, 3, 4, 5, 6, 7000),
                new PGInterval("1 year 2 days 00:00:03"));
        try (Connection connection = rig.connect(mode);
                PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO every VALUES (?,?,?,?,?,?,?,?,?,?,?,?)");
                Connection reader = rig.connect(mode);
                PreparedStatement select = reader.prepareStatement("SELECT * FROM every WHERE id = ? LIMIT ?")) {
            for (int i = 0; i < values.size(); i++) {
                insert.setObject(i + 1, values.get(i));
            }
            insert.executeUpdate();
            execute(reader, "FLUSH");
            select.setLong(1, 1);
            select.setInt(2, 5);
            ResultSet row = select.executeQuery();
            assertThat(row.next()).isTrue();
            for (int i = 0; i < values.size(); i++) {
                assertThat(row.getObject(i + 1, values.get(i).getClass())).isEqualTo(values.get(i));
            }
            assertThat(row.getMetaData().getColumnType(12)).isEqualTo(Types.OTHER);
            assertThat(List.of(
                            row.getMetaData().getPrecision(6), row.getMetaData().getScale(6)))
                    .containsExactly(6, 2);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0",
                "0.00",
                "10000",
                "0.00001",
                "-9999.9999",
                "100000000.10",
                "123456789012345678901234567890.123"
            })
    void numericsKeepTheirScaleInBinary(String text) throws SQLException {
        try (Connection connection = rig.connect("prepareThreshold=-1");
                PreparedStatement echo = connection.prepareStatement("SELECT ?::text, " + text + "::numeric")) {
            echo.setBigDecimal(1, new BigDecimal(text));
            ResultSet row = echo.executeQuery();
            row.next();
            assertThat(row.getString(1)).isEqualTo(text);
            assertThat(row.getBigDecimal(2).toPlainString()).isEqualTo(text);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"binaryTransfer=false", "prepareThreshold=-1"})
    void parametersOfOtherTypesAreConverted(String mode) throws SQLException {
        try (Connection connection = rig.connect(mode);
                PreparedStatement insert = connection.prepareStatement(
                        "INSERT INTO every (id, approx, due, seen, body, big) VALUES (?,?,?,?,?,?)")) {
            insert.setObject(1, "1", Types.OTHER);
            insert.setFloat(2, 1.5f);
            insert.setDate(3, java.sql.Date.valueOf("2020-02-29"));
            insert.setTimestamp(4, java.sql.Timestamp.valueOf("2020-02-29 01:02:03.5"));
            insert.setObject(5, "x", Types.CHAR);
            insert.setNull(6, Types.NULL);
            insert.executeUpdate();
            assertThat(rows(connection, "SELECT concat_ws('|', id, approx, due, seen, body, big) FROM every"))
                    .isEqualTo("1|1.5|2020-02-29|2020-02-29 01:02:03.5|x");
        }
    }

    @Test
    void aTimeWithAZoneBecomesTheConnectionsLocalTime() throws SQLException {
        try (Connection connection = rig.connect();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO every (id, seen) VALUES (1, ?)")) {
            execute(connection, "SET TIME ZONE 'Europe/Paris'");
            insert.setObject(1, OffsetDateTime.parse("2020-07-01T12:00-03:00"));
            insert.executeUpdate();
            assertThat(rows(connection, "SELECT seen FROM every")).isEqualTo("2020-07-01 17:00:00");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"preferQueryMode=simple", "reWriteBatchedInserts=true", "prepareThreshold=1"})
    void batchesAreWrittenAndFetchedInParts(String mode) throws SQLException {
        try (Connection connection = rig.connect(mode);
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            fill(connection, 3000);
            connection.commit();
            connection.setReadOnly(true);
            statement.setFetchSize(7);
            long sum = 0;
            for (ResultSet ids = statement.executeQuery("SELECT id FROM item"); ids.next(); ) {
                sum += ids.getLong(1);
            }
            assertThat(sum).isEqualTo(3000 * 3001 / 2);
            assertThat(outcome(connection, "DELETE FROM item")).isEqualTo("25006");
        }
    }

    @Test
    void aRunningQueryCanBeCancelled() throws Exception {
        try (Connection connection = rig.connect();
                Statement statement = connection.createStatement()) {
            fill(connection, 300);
            Future<String> result = CompletableFuture.supplyAsync(() -> outcome(() -> statement.execute(ENDLESS)));
            eventually(() -> assertThat(rig.database().rowsScanned()).isPositive());
            statement.cancel();
            assertThat(result.get()).isEqualTo("57014");
            assertThat(rows(connection, "SELECT count(*) FROM item")).isEqualTo("300");
        }
    }

    @Test
    void aStatementTimesOut() throws SQLException {
        try (Connection loader = rig.connect();
                Connection connection = rig.connect("options=-c%20statement_timeout=100ms")) {
            fill(loader, 300);
            execute(loader, "FLUSH");
            assertThatThrownBy(() -> execute(connection, ENDLESS)).hasMessageContaining("statement timeout");
        }
    }

    @Test
    void anErrorGivesItsPositionInTheWholeText() throws SQLException {
        String sql = "SELECT '😀'; SELECT nope FROM item";
        try (Connection connection = rig.connect("preferQueryMode=simple")) {
            PSQLException error = catchThrowableOfType(PSQLException.class, () -> execute(connection, sql));
            assertThat(error.getServerErrorMessage().getPosition()).isEqualTo(20);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"preferQueryMode=simple", "preferQueryMode=extended"})
    void commandsReachTheCluster(String mode) throws SQLException {
        String request = "{'\\;" + "x".repeat(3 << 20) + "}";
        try (Connection connection = rig.connect(mode);
                PreparedStatement call = connection.prepareStatement("CALL shunt.plan(?)")) {
            call.setString(1, request);
            ResultSet reply = call.executeQuery();
            reply.next();
            assertThat(reply.getString(1)).isEqualTo("plan:" + request);
            assertThat(rows(connection, "CALL shunt.status()")).isEqualTo("status:{}");
        }
    }

    @Test
    void theServerDescribesItself() throws SQLException {
        try (Connection connection = rig.connect()) {
            assertThat(connection.isValid(30)).isTrue();
            assertThat(connection.getSchema()).isEqualTo("public");
            assertThat(rows(connection, "SELECT pg_catalog.version(), current_user"))
                    .isEqualTo("PostgreSQL 15.0 (Shunt),shunt");
            assertThat(rows(connection, "SHOW TABLES")).contains("item,table,id, name, qty;item_view,view");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT extversion FROM pg_extension WHERE extname = ?                               | text
            SELECT extversion FROM pg_extension WHERE extname = ANY (?) AND extversion <> ?     | _text text
            SELECT 1 FROM pg_class WHERE relname = ? AND EXISTS (SELECT 1 FROM pg_proc WHERE proname = ?) | text text
            SELECT 1 FROM item WHERE id IN (SELECT oid FROM pg_proc WHERE proname = ?) AND id = ? | text int8
            """)
    void aQueryOfAnEmptyCatalogKeepsItsParameters(String query, String types) throws SQLException {
        try (Connection connection = rig.connect();
                PreparedStatement statement = connection.prepareStatement(query)) {
            var described = statement.getParameterMetaData();
            String[] expected = types.split(" ", -1);
            for (int number = 1; number <= expected.length; number++) {
                assertThat(described.getParameterTypeName(number)).isEqualTo(expected[number - 1]);
                statement.setObject(number, expected[number - 1].equals("_text") ? "{1}" : "1", Types.OTHER);
            }
            assertThat(statement.executeQuery().next()).isFalse();
        }
    }

    @Test
    void aFullServerSaysSoUntilSomeoneLeaves() throws SQLException {
        try (var small = new ServerRig(Users.AT_FIRST, Optional.empty(), 1)) {
            try (Connection _ = small.connect()) {
                assertThat(outcome(small::connect)).isEqualTo("53300");
            }
            eventually(() -> assertThat(outcome(() -> small.connect().close())).isEqualTo("ok"));
        }
    }

    private static void fill(Connection connection, int rows) throws SQLException {
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO item (id, name) VALUES (?, ?)")) {
            for (int id = 1; id <= rows; id++) {
                insert.setInt(1, id);
                insert.setString(2, "item " + id);
                insert.addBatch();
            }
            assertThat(insert.executeBatch()).hasSize(rows);
        }
    }
}
