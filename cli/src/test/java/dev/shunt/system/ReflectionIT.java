package dev.shunt.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real programs learn of a graph what they learn of the same definitions in PostgreSQL. */
class ReflectionIT {
    private static final String GRAPH = """
            CREATE TABLE sales (id INT PRIMARY KEY, shop TEXT NOT NULL DEFAULT 'x', parent BIGINT DEFAULT 5, amount NUMERIC(9, 2) DEFAULT 1.50,
              at TIMESTAMPTZ, extra JSONB, tags TEXT[], code VARCHAR(5) DEFAULT 'a', day DATE DEFAULT '2024-01-02',
              ok BOOLEAN DEFAULT true, debt INT DEFAULT -1);
            CREATE TABLE "Order Lines" (sale INT, "Line" SMALLINT, "select" UUID, t TIMESTAMP(3), c CHAR(2), d DOUBLE PRECISION, PRIMARY KEY (sale, "Line"));
            CREATE TABLE log (message TEXT, r REAL, i INTERVAL, j JSON, h TIME);
            CREATE SCHEMA marts;
            CREATE TABLE marts.targets (shop TEXT PRIMARY KEY, goal INT);
            CREATE INDEX sales_by_shop ON sales (shop, at DESC) INCLUDE (code);
            CREATE INDEX sales_lower ON sales (lower(shop)) WHERE ok;
            CREATE MATERIALIZED VIEW totals AS SELECT shop, sum(amount) AS amount FROM sales GROUP BY shop;
            CREATE MATERIALIZED VIEW marts.ahead (name, total) AS SELECT shop, amount FROM totals JOIN marts.targets USING (shop) WHERE amount > goal;
            CREATE MATERIALIZED VIEW a_last AS WITH sales AS (TABLE public.sales) SELECT max(id) AS id FROM sales, marts.ahead, log -- the end
              WITH DATA;
            CREATE MATERIALIZED VIEW by_key AS SELECT id, shop, count(*) AS n FROM sales GROUP BY id;
            CREATE INDEX totals_by_amount ON totals (amount);
            COMMENT ON MATERIALIZED VIEW totals IS 'Takings by shop';
            COMMENT ON TABLE sales IS 'Each sale''s row';
            COMMENT ON COLUMN sales.shop IS 'Where';
            COMMENT ON COLUMN marts.ahead.total IS 'So far';
            COMMENT ON INDEX sales_by_shop IS 'For the till';
            COMMENT ON SCHEMA marts IS 'For reports';
            """;

    private static final String ROWS =
            "INSERT INTO sales (id, shop, amount, at, tags) VALUES (1, 'north', 12.5, '2026-03-02 10:00Z', '{a}'), (2, 'south', NULL, NULL, NULL);";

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
        Postgres.execute(shunt, ROWS + "FLUSH");
        postgres = Postgres.shared().freshDatabase();
        Postgres.execute(postgres, GRAPH + ROWS + "REFRESH MATERIALIZED VIEW totals");
    }

    @AfterAll
    static void stop() throws SQLException {
        shunt.close();
        postgres.close();
        cluster.close();
    }

    /** The second driver sends parameters, and the first writes them into the text. */
    @ParameterizedTest
    @ValueSource(strings = {"psycopg2", "psycopg"})
    void sqlAlchemyAndPandas(String driver) throws SQLException {
        assertThat(reflect(cluster.url(), driver))
                .contains("Takings by shop", "sales_by_shop", "north")
                .isEqualTo(reflect(urlOf(postgres), driver));
    }

    @Test
    void drizzleKit() throws SQLException, IOException {
        assertThat(pull(cluster.url(), "ours"))
                .anyMatch(line -> line.contains("pgMaterializedView(\"totals\""))
                .containsExactlyInAnyOrderElementsOf(pull(urlOf(postgres), "theirs"));
    }

    /** PostgreSQL rewords a view, so both dumps are its own. It adds a SELECT around the view that names its columns. */
    @Test
    void aDumpOfTheSchemaMakesTheSameInPostgres() throws SQLException, IOException {
        Path dump = Files.writeString(folder.resolve("dump.sql"), dump(cluster.url()));
        try (Connection restored = Postgres.shared().freshDatabase()) {
            run("psql", "--no-psqlrc", "--set", "ON_ERROR_STOP=1", "--file", dump.toString(), urlOf(restored));

            String reworded = "(?s)(VIEW marts.ahead AS).*?;";
            assertThat(dump(urlOf(restored)).replaceFirst(reworded, "$1"))
                    .contains("CREATE TABLE public.sales")
                    .isEqualTo(dump(urlOf(postgres)).replaceFirst(reworded, "$1"));
            assertThat(
                            Postgres.query(
                                    restored,
                                    "SELECT attname FROM pg_attribute WHERE attrelid = 'marts.ahead'::regclass AND attnum > 0 ORDER BY attnum"))
                    .containsExactly(List.of("name"), List.of("total"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT obj_description('sales'::regclass), obj_description('sales_by_shop'::regclass, 'pg_class'), col_description('marts.ahead'::regclass, 2)",
                "SELECT nspname, obj_description(oid, 'pg_namespace'), obj_description(oid, 'pg_class') FROM pg_namespace WHERE nspname IN ('marts', 'public')",
                """
                SELECT column_name, col_description(format('%I.%I', table_schema, table_name)::regclass::oid, ordinal_position),
                  obj_description(format('%I.%I', table_schema, table_name)::regclass, 'pg_class'), column_default
                FROM information_schema.columns WHERE table_name IN ('sales', 'Order Lines')""",
                "SELECT oid::regclass::text FROM pg_class WHERE relname IN ('Order Lines', 'targets')"
            })
    void queriesGiveWhatTheyDoInPostgres(String query) throws SQLException {
        assertThat(Postgres.query(shunt, query))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(Postgres.query(postgres, query));
    }

    @Test
    void aNewerPsqlShowsComments() {
        assertThat(run(System.getenv("PG18_BIN") + "/psql", "--no-psqlrc", "--command", "\\d+ sales", cluster.url()))
                .contains("Where", "sales_by_shop");
    }

    @Test
    void anEditOfCommentsAloneIsAppliedAndReverted() throws SQLException {
        String comments = "SELECT obj_description('totals'::regclass), col_description('sales'::regclass, 2)";
        cluster.apply(GRAPH.replace("Takings", "Sums") + "COMMENT ON COLUMN public.sales.shop IS NULL");
        assertThat(Postgres.query(shunt, comments).toString()).isEqualTo("[[Sums by shop, null]]");

        assertThat(cluster.shunt("revert", "--yes").exit()).isZero();
        assertThat(Postgres.query(shunt, comments)).isEqualTo(Postgres.query(postgres, comments));
    }

    private static String reflect(String url, String driver) {
        String programs = Optional.ofNullable(System.getenv("PYTHON_BIN"))
                .orElse(System.getProperty("user.home") + "/.cache/shunt/python/bin");
        return run(
                programs + "/python",
                Path.of("cli/src/test/python/reflect.py").toAbsolutePath().toString(),
                url.replaceFirst("^postgresql", "postgresql+" + driver));
    }

    /** Without views' words, and without operator classes, which it gives an index's columns in no set order. */
    private static List<String> pull(String url, String name) throws IOException {
        Path project = Files.createDirectory(folder.resolve(name));
        Files.createSymbolicLink(
                project.resolve("node_modules"),
                Path.of("cli/src/test/node/node_modules").toAbsolutePath());
        LocalCluster.Result result = LocalCluster.run(
                project,
                Map.of(),
                List.of(
                        "env",
                        "--chdir",
                        project.toString(),
                        "node_modules/.bin/drizzle-kit",
                        "pull",
                        "--dialect",
                        "postgresql",
                        "--url",
                        url));
        assertThat(result.exit()).as(result.out() + result.err()).isZero();
        return Files.readString(project.resolve("drizzle/schema.ts"))
                .replaceAll("(?s)\\.as\\(sql`.*?`\\)|\\.op\\(\"\\w+\"\\)|import .*?\n", "")
                .lines()
                .toList();
    }

    private static String dump(String url) {
        return run("pg_dump", "--schema-only", "--no-owner", url).replaceAll("(?m)^\\\\(un)?restrict .*$", "");
    }

    private static String urlOf(Connection database) throws SQLException {
        return database.getMetaData()
                .getURL()
                .replaceAll("^jdbc:|\\?.*", "")
                .replace("://", "://" + database.getMetaData().getUserName() + "@");
    }

    private static String run(String... command) {
        LocalCluster.Result result = LocalCluster.run(folder, Map.of(), List.of(command));
        assertThat(result.exit()).as(result.err()).isZero();
        return result.out();
    }
}
