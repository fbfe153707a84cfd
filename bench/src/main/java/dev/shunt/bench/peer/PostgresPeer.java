package dev.shunt.bench.peer;

import dev.shunt.workload.Loader;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;

/** A new schema of unlogged tables. */
public final class PostgresPeer implements PeerDatabase {
    private final String url;
    private final String schema = "shunt_bench_" + Long.toHexString(System.nanoTime());

    public PostgresPeer(String url) throws SQLException {
        this.url = url;
        execute("CREATE SCHEMA " + schema);
    }

    @Override
    public String name() {
        return "PostgreSQL";
    }

    @Override
    public int repeats() {
        return 1;
    }

    @Override
    public Connection open(int number) throws SQLException {
        Connection connection = DriverManager.getConnection(url);
        connection.setSchema(schema);
        return connection;
    }

    @Override
    public void copy(Connection connection, String table, byte[] lines) throws SQLException, IOException {
        Loader.copy(connection, table, lines);
    }

    @Override
    public String createTable(String statement) {
        return statement.replaceFirst("(?i)\\bCREATE\\s+TABLE\\b", "CREATE UNLOGGED TABLE");
    }

    /** Without statistics, the views below would get bad plans. */
    @Override
    public String recompute(String view, String rest) {
        return "DROP TABLE IF EXISTS " + view + "; CREATE UNLOGGED TABLE " + rest + "\n; ANALYZE " + view;
    }

    @Override
    public void close() throws SQLException {
        execute("DROP SCHEMA " + schema + " CASCADE");
    }

    private void execute(String sql) throws SQLException {
        try (Connection connection = open(0);
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
