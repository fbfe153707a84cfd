package dev.shunt.session;

import static dev.shunt.pgwire.ServerRig.rows;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.shunt.pgwire.ServerRig;
import dev.shunt.testing.Postgres;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

class CopyTest {
    private static final List<String> OUTPUT_OPTIONS = List.of(
            "",
            "(HEADER, DELIMITER '|', NULL 'nil')",
            "CSV HEADER",
            "(FORMAT csv, FORCE_QUOTE *, QUOTE '''', ESCAPE '\\')");

    private static Connection postgres;

    private final ServerRig rig = new ServerRig();
    private Connection shunt;

    @BeforeAll
    static void createTables() throws SQLException {
        postgres = Postgres.shared().freshDatabase();
        Postgres.execute(postgres, ServerRig.TABLES);
    }

    @AfterAll
    static void leavePostgres() throws SQLException {
        postgres.close();
    }

    @BeforeEach
    void connect() throws SQLException {
        shunt = rig.connect();
        Postgres.execute(postgres, "TRUNCATE item");
    }

    @AfterEach
    void disconnect() throws SQLException {
        shunt.close();
        rig.close();
    }

    static Stream<Arguments> loads() {
        return Stream.of(
                arguments("FROM STDIN", "1\ta\t1\n2\t\\N\t2\n3\t\t3\n4\t\\\\N\t4"),
                arguments("FROM STDIN", "1\ta\\tb\\nc\\\\d\\101\\x41\\q\\\te\\xg\\303\\251é\t1\r\n"),
                arguments("FROM STDIN", "1\ta\\\nb\t1\n\\.\n2\tignored\t2\n"),
                arguments("FROM STDIN", ""),
                arguments("FROM STDIN", "1\t" + "long".repeat(100_000) + "\t1\n2\tb\t2\n"),
                arguments("(name, id) FROM STDIN (DELIMITER '|', NULL 'nil', HEADER)", "name|id\nnil|1\n\\N|2\n"),
                arguments("FROM STDIN WITH DELIMITER AS E'\\t' NULL AS ''", "1\t\t1\n"),
                arguments(
                        "FROM STDIN CSV HEADER",
                        "id,name,qty\n1,,1\n2,\"\",2\n3,\"a,\"\"b\"\"\nc\",3\n4,a\"b,\"c\\n,4\n"),
                arguments("FROM STDIN (FORMAT csv)", "1,\"a\r\nb\",1\r\n2, b ,2\r\n"),
                arguments("FROM STDIN (FORMAT csv, QUOTE '''', ESCAPE '\\')", "1,'a\\'b\\\\c\\d',1\n"),
                arguments("FROM STDIN (FORMAT csv, FORCE_NULL (name))", "1,\"\",1\n"),
                arguments("FROM STDIN CSV FORCE NOT NULL name", "1,,1\n"),
                arguments("FROM STDIN CSV", "1,\"open,1\n"),
                arguments("FROM STDIN", "1\ta\t1\n2\tb\n"),
                arguments("FROM STDIN", "1\ta\t1\t1\n"),
                arguments("FROM STDIN", "1\ta\t1\n\n"),
                arguments("FROM STDIN", "1\ta\t\\N\n"),
                arguments("FROM STDIN", "1\ta\t3000000000\n"),
                arguments("FROM STDIN", "1\ta\\377\t1\n"),
                arguments("FROM STDIN", "1\ta\\0\t1\n"),
                arguments("FROM STDIN", "1\ta\t1\n2\ta\rb\t1\n"),
                arguments("FROM STDIN CSV HEADER", "id,name,qty\r1,\"a\r\nb\",1\r2,b,2\r"),
                arguments("FROM STDIN", "1\ta\t1\r2\tb\t2"),
                arguments("FROM STDIN", "1\ta\t1\r2\tb\t2\n"),
                arguments("FROM STDIN (ENCODING 'klingon')", ""),
                arguments("FROM STDIN (FORMAT csv, HEADER match)", "id,\"name\",qty\n1,a,2\n"),
                arguments("FROM STDIN (FORMAT csv, HEADER match)", "qty,name,id\n1,a,2\n"),
                arguments("(id, id) FROM STDIN", ""),
                arguments("(nope) FROM STDIN", ""),
                arguments("FROM STDIN (QUOTE '\"')", ""),
                arguments("FROM STDIN (DELIMITER 'ab')", ""),
                arguments("FROM STDIN (COLOUR 'red')", ""));
    }

    @ParameterizedTest(name = "{index}: {0}")
    @MethodSource("loads")
    void loadsAndUnloadsAsPostgresDoes(String clause, String data) throws Exception {
        assertThat(load(shunt, clause, data)).isEqualTo(load(postgres, clause, data));
        for (String options : OUTPUT_OPTIONS) {
            String sql = "COPY (SELECT * FROM item ORDER BY id) TO STDOUT " + options;
            assertThat(unload(shunt, sql)).isEqualTo(unload(postgres, sql));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "WIN1252, windows-1252, Besançon €",
        "LATIN1, ISO-8859-1, Graz ß",
        "latin9, ISO-8859-15, œ €",
        "WIN1251, windows-1251, Киев",
        "KOI8R, KOI8-R, Омск",
        "ISO_8859_7, ISO-8859-7, Αθήνα",
        "SJIS, windows-31j, 表示",
        "EUC_KR, EUC-KR, 서울",
        "GBK, GBK, 北京"
    })
    void otherEncodingsAreReadAndWrittenAsPostgresDoes(String name, Charset charset, String text) throws Exception {
        byte[] data = IntStream.range(0, 9_000)
                .mapToObj(id -> id + "\t" + text + "\t1\n")
                .collect(Collectors.joining())
                .getBytes(charset);
        String option = " (ENCODING '" + name + "')";
        for (Connection connection : List.of(postgres, shunt)) {
            copies(connection).copyIn("COPY item FROM STDIN" + option, new ByteArrayInputStream(data));
            assertThat(rows(connection, "SELECT DISTINCT name FROM item")).isEqualTo(text);

            var written = new ByteArrayOutputStream();
            copies(connection).copyOut("COPY (SELECT * FROM item ORDER BY id) TO STDOUT" + option, written);
            assertThat(written.toByteArray()).isEqualTo(data);
        }
    }

    @Test
    void whatAnEncodingLacksIsRefused() throws Exception {
        var data = new ByteArrayInputStream("1,a,1\n2,\u0081,2\n3,c,3\n".getBytes(ISO_8859_1));
        assertThatThrownBy(() -> copies(shunt).copyIn("COPY item FROM STDIN CSV ENCODING 'WIN1252'", data))
                .hasMessageContainingAll("line 2", "invalid byte sequence");
        assertThat(rows(shunt, "SELECT count(*) FROM item")).isEqualTo("0");

        assertThatThrownBy(() -> unload(shunt, "COPY (SELECT '€') TO STDOUT (ENCODING 'LATIN1')"))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("22P05"));
    }

    @Test
    void theEndMarkerIsAValueIfNoLineBreakFollowsItInACsvFile() throws Exception {
        assertThatThrownBy(() -> copies(shunt).copyIn("COPY item (id) FROM STDIN CSV", new StringReader("1\n\\.")))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("22P02"));
        assertThat(copies(shunt).copyIn("COPY item (id) FROM STDIN CSV", new StringReader("1\n\\.\n2\n")))
                .isEqualTo(1);
    }

    @Test
    void aSpreadsheetsByteOrderMarkIsNoPartOfAValue() throws Exception {
        assertThat(load(shunt, "(name, id) FROM STDIN CSV", "\uFEFFa,1\n\uFEFFb,2\n"))
                .isEqualTo("2 rows");
        assertThat(rows(shunt, "SELECT name FROM item ORDER BY id")).isEqualTo("a;\uFEFFb");

        String saved = unload(shunt, "COPY (SELECT name, 3 FROM item WHERE id = 2) TO STDOUT CSV");
        load(shunt, "(name, id) FROM STDIN CSV", saved);
        assertThat(rows(shunt, "SELECT name FROM item WHERE id = 3")).isEqualTo("\uFEFFb");
    }

    @ParameterizedTest
    @CsvSource({"1;a;1, DELIMITER", "'', The line is empty"})
    void anErrorNamesHowTheFileWasSaved(String line, String hint) {
        assertThatThrownBy(() -> copies(shunt).copyIn("COPY item FROM STDIN CSV", new StringReader(line + "\n")))
                .hasMessageContaining(hint);
    }

    @Test
    void aBadLineIsNamedAndChangesNothing() throws Exception {
        String good = "1\ta\t1\n".repeat(40_000);
        assertThatThrownBy(() ->
                        copies(shunt).copyIn("COPY item FROM STDIN", new StringReader(good + "2\tb\tmany\n" + good)))
                .hasMessageContaining(
                        "COPY item, line 40001, column qty: invalid input syntax for type integer: \"many\"");
        assertThat(rows(shunt, "SELECT count(*) FROM item")).isEqualTo("0");
    }

    @Test
    void messagesMayEndAnywhere() throws Exception {
        CopyIn copy = copies(shunt).copyIn("COPY item FROM STDIN CSV");
        for (byte next : "1,\"é\"\"\r\n\",1\r\n2,b,2".getBytes(UTF_8)) {
            copy.writeToCopy(new byte[] {next}, 0, 1);
        }
        assertThat(copy.endCopy()).isEqualTo(2);
        assertThat(unload(shunt, "COPY item (name) TO STDOUT").lines()).containsExactlyInAnyOrder("é\"\\r\\n", "b");
    }

    @Test
    void aClientMayGiveUp() throws Exception {
        CopyIn copy = copies(shunt).copyIn("COPY item (id) FROM STDIN");
        copy.writeToCopy(new byte[] {'1', '\n'}, 0, 2);
        copy.cancelCopy();
        assertThat(rows(shunt, "SELECT count(*) FROM item")).isEqualTo("0");
    }

    private static String load(Connection connection, String clause, String data) throws IOException {
        try {
            return copies(connection).copyIn("COPY item " + clause, new StringReader(data)) + " rows";
        } catch (SQLException e) {
            return "error " + e.getSQLState();
        }
    }

    private static String unload(Connection connection, String sql) throws SQLException, IOException {
        var text = new StringWriter();
        copies(connection).copyOut(sql, text);
        return text.toString();
    }

    private static CopyManager copies(Connection connection) throws SQLException {
        return connection.unwrap(PGConnection.class).getCopyAPI();
    }
}
