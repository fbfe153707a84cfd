package dev.shunt.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.pgwire.ServerRig;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each script of like-postgres.sql here and on PostgreSQL, and compares counts, rows, warnings and errors. */
class LikePostgresTest {
    private static Connection postgres;

    @BeforeAll
    static void createTables() throws SQLException {
        postgres = DriverManager.getConnection(Postgres.shared().freshUrl() + "&preferQueryMode=simple");
        Postgres.execute(postgres, ServerRig.TABLES);
    }

    @AfterAll
    static void disconnect() throws SQLException {
        postgres.close();
    }

    static Stream<String> scripts() throws IOException {
        try (InputStream file = LikePostgresTest.class.getResourceAsStream("like-postgres.sql")) {
            return Stream.of(new String(file.readAllBytes(), UTF_8).split("\n\n"));
        }
    }

    @ParameterizedTest
    @MethodSource("scripts")
    void answersAsPostgresDoes(String script) throws SQLException {
        Postgres.execute(postgres, "ROLLBACK; RESET ALL; TRUNCATE item, pair, every");
        List<String> expected = transcript(postgres, script);
        for (String mode : List.of("simple", "extended")) {
            try (var rig = new ServerRig();
                    Connection shunt = rig.connect("preferQueryMode=" + mode)) {
                assertThat(transcript(shunt, script)).as(mode).containsExactlyElementsOf(expected);
            }
        }
    }

    @Test
    void anArrayMayHaveTheNameOfAVector() throws SQLException {
        answersAsPostgresDoes(
                "SELECT indkey[1] AS first, pg_catalog.quote_ident('a') FROM (SELECT ARRAY[7] AS indkey) i");
    }

    @Test
    void anUnknownSettingIsAnErrorHoweverItIsNamed() throws SQLException {
        answersAsPostgresDoes("SELECT current_setting('no_' || 'such') AS value");
    }

    private static List<String> transcript(Connection connection, String script) {
        return Stream.concat(
                        script.lines().filter(line -> !line.startsWith("--")),
                        Stream.of("ROLLBACK", "SELECT * FROM item", "SELECT * FROM pair", "SELECT * FROM every"))
                .map(sql -> sql + " => " + answer(connection, sql))
                .toList();
    }

    private static String answer(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            var results = new ArrayList<String>();
            for (boolean rows = statement.execute(sql);
                    rows || statement.getUpdateCount() >= 0;
                    rows = statement.getMoreResults()) {
                results.add(rows ? sorted(statement.getResultSet()) : "count " + statement.getUpdateCount());
            }
            return results
                    + (statement.getWarnings() == null
                            ? ""
                            : " warning " + statement.getWarnings().getSQLState());
        } catch (SQLException e) {
            return "error " + e.getSQLState();
        }
    }

    private static String sorted(ResultSet result) throws SQLException {
        var rows = new ArrayList<String>();
        while (result.next()) {
            var row = new StringJoiner("|");
            for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                row.add(result.getMetaData().getColumnLabel(column) + "=" + result.getString(column));
            }
            rows.add(row.toString());
        }
        return rows.stream().sorted().toList().toString();
    }
}
