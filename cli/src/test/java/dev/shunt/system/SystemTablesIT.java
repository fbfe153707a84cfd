package dev.shunt.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SystemTablesIT {
    private static final String GRAPH = """
            CREATE TABLE sales (
              day DATE, shop SMALLINT, note VARCHAR(20), amount NUMERIC(12,2) NOT NULL, units INT DEFAULT 1, serial BIGINT,
              weight DOUBLE PRECISION, body TEXT, paid BOOLEAN, at TIMESTAMP, took INTERVAL, PRIMARY KEY (shop, day));
            CREATE TABLE "Shops" (id INT PRIMARY KEY, pg_rating INT);
            CREATE MATERIALIZED VIEW totals AS SELECT shop, sum(amount) AS total FROM sales GROUP BY shop;
            CREATE INDEX ON sales (serial DESC, units NULLS FIRST) INCLUDE (body) WHERE paid;
            CREATE INDEX "Largest" ON totals (total DESC NULLS LAST);
            """;

    private interface Question {
        ResultSet ask(DatabaseMetaData metadata) throws SQLException;
    }

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Connection shunt;
    private static Connection postgres;

    @BeforeAll
    static void start() throws SQLException {
        cluster = LocalCluster.start(folder, 1);
        cluster.apply(GRAPH);
        shunt = cluster.connect(0);
        postgres = Postgres.shared().freshDatabase();
        Postgres.execute(postgres, GRAPH);
    }

    @AfterAll
    static void stop() throws SQLException {
        shunt.close();
        postgres.close();
        cluster.close();
    }

    /** The two differ in the names of the database and the user. */
    @ParameterizedTest
    @ValueSource(strings = {"d", "dt", "dm", "di", "df", "dt s*", "d sales", "d totals", "d \"Shops\"", "d sales_pkey"})
    void psqlPrintsWhatItDoesForPostgres(String command) throws Exception {
        DatabaseMetaData oracle = postgres.getMetaData();
        String url = oracle.getURL().replaceAll("^jdbc:|\\?.*", "");

        assertThat(psql(cluster.url(), "shunt", command))
                .isEqualTo(psql(url, oracle.getUserName(), command).replace(oracle.getUserName(), "shunt"));
    }

    @Test
    void psqlShowsDefinitionsSizesDatabasesAndSchemas() throws Exception {
        assertThat(psql(cluster.url(), "shunt", "d+ totals"))
                .contains("total|numeric", "sum(amount) AS total FROM sales");
        assertThat(psql(cluster.url(), "shunt", "d+ sales"))
                .contains("amount|numeric(12,2)", "PRIMARY KEY, btree (shop, day)");
        assertThat(psql(cluster.url(), "shunt", "d+")).containsPattern("Shops\\|table.*0 bytes");
        assertThat(psql(cluster.url(), "shunt", "l")).contains("shunt|shunt|UTF8|C|C");
        assertThat(psql(cluster.url(), "shunt", "dn")).contains("public|shunt");
    }

    @Test
    void theDriverIsToldWhatPostgresTellsIt() throws SQLException {
        List<Question> questions = List.of(
                metadata -> metadata.getTables(null, "public", "%", null),
                metadata -> metadata.getTables(null, null, "%", new String[] {"TABLE", "MATERIALIZED VIEW"}),
                metadata -> metadata.getColumns(null, "public", "%", "%"),
                metadata -> metadata.getColumns(null, null, "sales", "%t"),
                metadata -> metadata.getPrimaryKeys(null, "public", "sales"),
                metadata -> metadata.getPrimaryKeys(null, null, "Shops"),
                metadata -> metadata.getBestRowIdentifier(null, "public", "sales", 0, true),
                metadata -> metadata.getSchemas(null, "p%"));
        for (Question question : questions) {
            assertThat(answer(shunt, question)).isNotEmpty().isEqualTo(answer(postgres, question));
        }
        assertThat(answer(shunt, metadata -> metadata.getImportedKeys(null, "public", "sales")))
                .isEmpty();
        assertThat(answer(shunt, metadata -> metadata.getIndexInfo(null, "public", "sales", false, false)))
                .hasSize(5);
        assertThat(answer(shunt, DatabaseMetaData::getTypeInfo))
                .extracting(List::getFirst)
                .contains("interval");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                """
        SELECT table_name, column_name, ordinal_position, column_default, is_nullable, data_type, udt_name,
          character_maximum_length, numeric_precision, numeric_precision_radix, numeric_scale, datetime_precision
        FROM information_schema.columns WHERE table_name = ANY (ARRAY['sales', 'Shops']) ORDER BY 1, 3
        """,
                "SELECT table_name FROM information_schema.tables WHERE table_schema = current_schema() AND table_type = 'BASE TABLE' ORDER BY 1",
                "SELECT column_name, ordinal_position FROM information_schema.key_column_usage WHERE table_name = 'sales' ORDER BY 2",
                """
        SELECT attrelid::regclass, attname, atttypid, atttypmod, attlen, format_type(atttypid, atttypmod) FROM pg_attribute
        WHERE attrelid = 'public.sales'::regclass AND attnum > 0 ORDER BY attnum
        """,
                "SELECT relname FROM pg_class WHERE relname = ANY ('{\"totals\", sales}') ORDER BY 1",
                "SELECT * FROM pg_indexes WHERE schemaname = 'public' ORDER BY indexname::text COLLATE \"C\"",
                "SELECT typname, oid, typarray, oid::regtype::text, typdelim FROM pg_type t WHERE t.oid = 'int8'::regtype",
                "SELECT typname FROM pg_type t WHERE t.oid = to_regtype('integer') OR t.oid = to_regtype('hstore')",
                "SELECT count(pg_rating) FROM \"Shops\""
            })
    void queriesGiveWhatTheyDoInPostgres(String query) throws SQLException {
        assertThat(Postgres.query(shunt, query)).isNotEmpty().isEqualTo(Postgres.query(postgres, query));
    }

    static Stream<String> queriesOfTools() throws IOException {
        try (InputStream file = SystemTablesIT.class.getResourceAsStream("tools.sql")) {
            return Stream.of(new String(file.readAllBytes(), StandardCharsets.UTF_8).split(";\n"));
        }
    }

    @ParameterizedTest
    @MethodSource("queriesOfTools")
    void toolsAreToldWhatPostgresTellsThem(String query) throws SQLException {
        assertThat(Postgres.query(shunt, query)).containsExactlyInAnyOrderElementsOf(Postgres.query(postgres, query));
    }

    @Test
    void pgDumpFindsATableAndCopiesIt() throws Exception {
        assertThat(output("pg_dump", "--data-only", "--table", "sales", cluster.url()))
                .contains("COPY public.sales (day, shop, note,");
    }

    @Test
    void shuntsOwnTablesShowViewsNodesAndMigrations() throws SQLException {
        Postgres.execute(
                shunt,
                "INSERT INTO sales (shop, day, amount) VALUES (1, '2024-01-01', 1), (1, '2024-01-02', 2), (2, '2024-01-01', 3); FLUSH");

        assertThat(Postgres.query(
                        shunt,
                        "SELECT name, state, lag_seconds = 0, estimated_rows, estimated_bytes > 0 FROM shunt.views"))
                .containsExactly(List.of("totals", "fresh", "t", "2", "t"));
        assertThat(Postgres.query(shunt, "EXPLAIN ANALYZE SELECT shop FROM totals WHERE total = 3"))
                .extracting(List::getFirst)
                .contains("Index scan using Largest on totals (lookups by key: 1)", "Rows scanned: 2");
        assertThat(Postgres.query(shunt, "SELECT node, up, coordinator FROM shunt.nodes"))
                .containsExactly(List.of("0", "t", "t"));
        assertThat(
                        Postgres.query(
                                shunt,
                                "SELECT phase, action FROM shunt.migrations JOIN shunt.changes ON migration = id WHERE name = 'totals'"))
                .containsExactly(List.of("done", "create"));
        assertThatThrownBy(() -> Postgres.execute(shunt, "DELETE FROM shunt.nodes"))
                .hasMessageContaining("not supported");
    }

    private static List<List<String>> answer(Connection connection, Question question) throws SQLException {
        var rows = new ArrayList<List<String>>();
        try (ResultSet result = question.ask(connection.getMetaData())) {
            while (result.next()) {
                var row = new ArrayList<String>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(String.valueOf(result.getString(column)).replace(connection.getCatalog(), "shunt"));
                }
                rows.add(row);
            }
        }
        return rows;
    }

    private static String psql(String url, String user, String command) throws IOException, InterruptedException {
        return output("psql", "--no-psqlrc", "--no-align", "--username", user, "--command", "\\" + command, url);
    }

    private static String output(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
