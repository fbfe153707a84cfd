package dev.shunt.engine;

import java.nio.file.Files;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;

/** What DuckDB makes of SQL whose meaning a view must keep, and of a small memory limit. */
public class MeaningProbe {
    static final String[] QUERIES = {
        "SELECT 1.00 / 3", "SELECT avg(x) FROM (VALUES (0.10), (0.20), (0.40)) t (x)", "SELECT 1.23456::NUMERIC",
        "SELECT string_agg(x::TEXT, ' ') FROM (VALUES (1.0), (1.00)) t (x)", "SELECT CASE WHEN 1 = 1 THEN 1.5 ELSE 2.25 END",
        "SELECT 99999999999999999999 * 99999999999999999999.0", "SELECT 9999999.99::NUMERIC(9,2) * 9999999.99::NUMERIC(9,2) * 9999999.99::NUMERIC(9,2)",
        "SELECT 1 / x FROM (VALUES (0)) t (x)", "SELECT x + 1 FROM (VALUES (2147483647)) t (x)", "SELECT TRY(x + 1) FROM (VALUES (2147483647)) t (x)",
        "SELECT sum(x::FLOAT8) FROM (VALUES ('1e16'), ('1'), ('-1e16')) t (x)", "SELECT upper('é')", "SELECT round(2.5::FLOAT8)"};

    public static void main(String[] arguments) throws Exception {
        try (var duck = DriverManager.getConnection("jdbc:duckdb:")) {
            for (String query : QUERIES) show(duck.createStatement(), "SET integer_division = true; " + query);
        }
        for (String limit : new String[] {"16MB", "64MB", "256MB"}) {
            var folder = Files.createTempDirectory("duck");
            try (var duck = DriverManager.getConnection("jdbc:duckdb:")) {
                duck.createStatement().execute("SET threads = 1; SET memory_limit = '" + limit + "'; SET temp_directory = '" + folder + "'");
                String wide = java.util.stream.IntStream.range(0, 15).mapToObj(i -> "hash(range + " + i + ") AS c" + i).collect(java.util.stream.Collectors.joining(", "));
                String side = "(SELECT range AS k, " + wide + " FROM range(2000000))";
                System.out.print(limit + ", a join of 2M rows of 30 columns, sorted: ");
                try (var sql = duck.createStatement()) {
                    sql.execute("COPY (SELECT * FROM " + side + " a JOIN " + side + " b USING (k) ORDER BY a.c1) TO '/dev/null' (FORMAT csv, USE_TMP_FILE false)");
                    System.out.println("done");
                } catch (SQLException e) {
                    System.out.println(e.getMessage().lines().findFirst().orElseThrow());
                }
            }
            Files.deleteIfExists(folder);
        }
    }

    static void show(Statement sql, String query) {
        System.out.print(query.substring(query.indexOf("SELECT")) + "  =>  ");
        try (var rows = sql.executeQuery(query)) {
            rows.next();
            System.out.println(rows.getString(1) + " (" + rows.getMetaData().getColumnTypeName(1) + ")");
        } catch (SQLException e) {
            System.out.println(e.getMessage().lines().findFirst().orElseThrow());
        }
    }
}
