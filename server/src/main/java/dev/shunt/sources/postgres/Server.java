package dev.shunt.sources.postgres;

import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.sink.Halt;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.postgresql.PGProperty;
import org.postgresql.replication.LogSequenceNumber;

/** Connections to the PostgreSQL server. */
final class Server implements AutoCloseable {
    /** Making a slot waits for the server's open transactions, and a filtered copy may long find no row. */
    private static final int SLOW_SECONDS = 600;

    static final int QUICK_SECONDS = 10;
    /** The names in the setting may be quoted, and their case does not count. */
    private static final String MAY_BE_AWAITED =
            "SELECT current_setting('synchronous_standby_names') ~* '(^|[\\s,(\"])([*]|shunt)($|[\\s,)\"])'";

    private final SourceSpec.Postgres spec;
    private Connection control;
    private Optional<String> byteaOutput = Optional.empty();

    Server(SourceSpec.Postgres spec) throws SQLException {
        this.spec = spec;
        control = connect(new Properties(), QUICK_SECONDS);
    }

    String publication() {
        return spec.publication();
    }

    OriginCatalog catalog() {
        return new OriginCatalog(control, publication());
    }

    /** For after a copy, during which the connection for queries is idle. A proxy or a firewall may have dropped it, and this is then true. */
    boolean reconnectIfDropped() throws SQLException {
        if (control.isValid(QUICK_SECONDS)) {
            return false;
        }
        control.close();
        control = connect(new Properties(), QUICK_SECONDS);
        return true;
    }

    /** All later connections print bytes in this style, or else as the server does now. It gives the one that counts. */
    String fixByteaOutput(Optional<String> style) throws SQLException {
        byteaOutput = Optional.of(style.orElse(query("SHOW bytea_output").getFirst()[0]));
        return byteaOutput.get();
    }

    Connection connectToCopy() throws SQLException {
        return connect(new Properties(), SLOW_SECONDS);
    }

    Connection connectToReplicate() throws SQLException {
        var properties = new Properties();
        PGProperty.REPLICATION.set(properties, "database");
        PGProperty.ASSUME_MIN_SERVER_VERSION.set(properties, "10");
        PGProperty.PREFER_QUERY_MODE.set(properties, "simple");
        return connect(properties, SLOW_SECONDS);
    }

    /** The rows as text, with null for NULL. */
    List<String[]> query(String sql, String... parameters) throws SQLException {
        return query(control, sql, parameters);
    }

    static List<String[]> query(Connection connection, String sql, String... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int i = 0; i < parameters.length; i++) {
                statement.setString(i + 1, parameters[i]);
            }
            try (ResultSet result = statement.executeQuery()) {
                var rows = new ArrayList<String[]>();
                while (result.next()) {
                    rows.add(Connections.texts(result));
                }
                return rows;
            }
        }
    }

    /** A commit that waited for the source could not be seen before it was confirmed, and a copy could wait for it in turn. */
    void requireNotToBeAwaited() throws SQLException {
        if (query(MAY_BE_AWAITED).getFirst()[0].equals("t")) {
            throw Halt.stopped(
                    "the server's synchronous_standby_names can choose this source, which is named shunt, and"
                            + " its commits would then wait for it; list the real standbys there by name, without *");
        }
    }

    long endOfLog() throws SQLException {
        String sql = "SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_lsn() END";
        return LogSequenceNumber.valueOf(query(sql).getFirst()[0]).asLong();
    }

    /**
     * A place after all that queries can see: an asynchronous commit is seen before it is written. This takes a transaction
     * number, whose commit has the server write its log beyond that place, so that the stream reaches it.
     */
    long endOfUnwrittenLog() throws SQLException {
        String sql = """
                SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn()
                    WHEN set_config('synchronous_commit', 'off', true) || txid_current() <> '' THEN pg_current_wal_insert_lsn() END""";
        return LogSequenceNumber.valueOf(query(sql).getFirst()[0]).asLong();
    }

    @Override
    public void close() throws SQLException {
        control.close();
    }

    /** The one row that a command of the replication protocol gives. */
    static String[] ask(Connection replication, String command) throws SQLException {
        try (Statement statement = replication.createStatement();
                ResultSet result = statement.executeQuery(command)) {
            if (!result.next()) {
                throw new SQLException(command + " gave no row");
            }
            return Connections.texts(result);
        }
    }

    static String show(long lsn) {
        return LogSequenceNumber.valueOf(lsn).asString();
    }

    private Connection connect(Properties properties, int timeoutSeconds) throws SQLException {
        Connection connection = Connections.open(spec.login(), properties, timeoutSeconds);
        try {
            if (byteaOutput.isPresent()) {
                var _ = query(connection, "SELECT set_config('bytea_output', ?, false)", byteaOutput.get());
            }
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
        return connection;
    }
}
