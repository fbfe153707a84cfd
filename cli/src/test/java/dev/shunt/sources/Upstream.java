package dev.shunt.sources;

import dev.shunt.admin.SourceSpec;
import dev.shunt.testing.Postgres;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** A database on the tests' PostgreSQL server, which publishes all its tables. */
final class Upstream implements AutoCloseable {
    private static final String OWN_SLOTS = " FROM pg_replication_slots WHERE database = current_database()";

    private final String jdbcUrl;
    private Connection connection;

    Upstream() throws SQLException {
        this(Postgres.shared());
    }

    Upstream(Postgres server) throws SQLException {
        jdbcUrl = server.freshUrl();
        connection = connect();
        execute("SET TIME ZONE 'UTC'; CREATE PUBLICATION everything FOR ALL TABLES");
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection(jdbcUrl);
    }

    /** After the server has restarted. */
    void reconnect() throws SQLException {
        connection.close();
        connection = connect();
    }

    String url() {
        return jdbcUrl.substring("jdbc:".length(), jdbcUrl.indexOf('?'));
    }

    /** For a source that follows it through a connector. */
    Map<String, String> login() {
        return Map.of("url", url(), "user", "postgres");
    }

    /** Follows the tables of these names into tables of the same names. */
    SourceSpec source(Optional<String> rejects, String... tables) {
        Map<String, String> names = Arrays.stream(tables).collect(Collectors.toMap(name -> name, name -> name));
        var server = new SourceSpec.Postgres(
                url(),
                "postgres",
                "everything",
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
        return new SourceSpec(names, rejects, Optional.of(server), Optional.empty());
    }

    void execute(String sql) {
        try {
            Postgres.execute(connection, sql);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    List<List<String>> query(String sql) {
        try {
            return Postgres.query(connection, sql);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    String value(String sql) {
        return query(sql).getFirst().getFirst();
    }

    /** One row for each of this database's slots. */
    List<List<String>> slots(String columns) {
        return query("SELECT " + columns + OWN_SLOTS);
    }

    /** A slot that stayed would make the server keep the log of all later tests. */
    @Override
    public void close() throws SQLException {
        slots("pg_terminate_backend(active_pid, 5000)");
        slots("CASE WHEN NOT active THEN pg_drop_replication_slot(slot_name) END");
        connection.close();
    }
}
