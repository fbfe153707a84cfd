package dev.shunt.bench.peer;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import java.util.ServiceLoader;

/** DuckDB in this process's memory, from a driver that the user names. Nothing in it is durable. */
public final class DuckDbPeer implements PeerDatabase {
    private static final String URL = "jdbc:duckdb:memory:bench";

    /** Functions of PostgreSQL's that it lacks. Only its time counts, so the commonest patterns of to_char are enough. */
    private static final String MACROS = """
            CREATE MACRO date_bin(stride, source, origin) AS time_bucket(stride, source, origin);
            CREATE MACRO to_char(moment, pattern) AS strftime(moment,
              replace(replace(replace(replace(replace(replace(pattern,
                'YYYY', '%Y'), 'MM', '%m'), 'DD', '%d'), 'HH24', '%H'), 'MI', '%M'), 'SS', '%S'))""";

    private final int threads;
    private final Driver driver;
    /** The database lasts as long as any connection to it. */
    private final Connection keeper;

    public DuckDbPeer(Path jar, int threads) throws IOException, SQLException {
        this.threads = threads;
        var classes = new URLClassLoader(new URL[] {jar.toUri().toURL()}, ClassLoader.getPlatformClassLoader());
        driver = ServiceLoader.load(Driver.class, classes)
                .findFirst()
                .orElseThrow(() -> new IOException(jar + " holds no JDBC driver"));
        keeper = open(0);
        try (Statement statement = keeper.createStatement()) {
            statement.execute(MACROS);
        }
    }

    @Override
    public String name() {
        return "DuckDB";
    }

    @Override
    public int repeats() {
        return 3;
    }

    @Override
    public Connection open(int number) throws SQLException {
        Connection connection = driver.connect(URL, new Properties());
        try (Statement statement = connection.createStatement()) {
            statement.execute(
                    "SET threads = " + threads + "; SET integer_division = true; SET preserve_insertion_order = false");
        }
        return connection;
    }

    @Override
    public void copy(Connection connection, String table, byte[] lines) throws SQLException, IOException {
        Path file = Files.createTempFile("shunt-bench", ".tsv");
        try (Statement statement = connection.createStatement()) {
            Files.write(file, lines);
            statement.execute("COPY " + table + " FROM '" + file.toString().replace("'", "''")
                    + "' (FORMAT csv, HEADER false, DELIMITER '\t', NULL '\\N', AUTO_DETECT false)");
        } finally {
            Files.delete(file);
        }
    }

    /** It takes no writes, so an index would only slow its load. */
    @Override
    public String createTable(String statement) {
        return statement.replaceFirst("(?i)\\bPRIMARY\\s+KEY\\b(?!\\s*\\()", "");
    }

    @Override
    public String recompute(String view, String rest) {
        return "CREATE OR REPLACE TABLE " + inItsDialect(rest);
    }

    /** It has no substring by a pattern, and does not name a series' column after its alias. */
    private static String inItsDialect(String sql) {
        return sql.replaceAll(
                        "(?i)\\bsubstring\\(([\\w.]+)\\s+FROM\\s+('[^']*\\([^']*')\\)", "regexp_extract($1, $2, 1)")
                .replaceAll(
                        "(?i)\\b((?:FROM|JOIN)\\s+generate_series\\([^()]*\\)\\s+AS\\s+(\\w++))(?!\\s*\\()", "$1($2)");
    }

    @Override
    public void close() throws SQLException {
        keeper.close();
    }
}
