package dev.shunt.sources.postgres;

import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.sink.Halt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.replication.LogSequenceNumber;

/** Connections to the PostgreSQL server, all of which print values the way that Shunt reads them. */
final class Server implements AutoCloseable {
    /** Making a slot waits for the server's open transactions, and a filtered copy may long find no row. */
    private static final int SLOW_SECONDS = 600;

    private static final int QUICK_SECONDS = 10;
    private static final String SETTINGS = "SET timezone = 'UTC'; SET intervalstyle = postgres;"
            + " SET extra_float_digits = 3; SET row_security = off; SET jit = off;"
            // Older servers lack some of these.
            + " SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('statement_timeout', 'lock_timeout',"
            + " 'transaction_timeout', 'idle_in_transaction_session_timeout', 'idle_session_timeout')";

    /** The names in the setting may be quoted, and their case does not count. */
    private static final String MAY_BE_AWAITED =
            "SELECT current_setting('synchronous_standby_names') ~* '(^|[\\s,(\"])([*]|shunt)($|[\\s,)\"])'";

    private final SourceSpec.Postgres spec;
    private Connection control;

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
                    rows.add(texts(result, result.getMetaData().getColumnCount()));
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

    private static String[] texts(ResultSet row, int width) throws SQLException {
        var texts = new String[width];
        for (int i = 0; i < width; i++) {
            texts[i] = row.getString(i + 1);
        }
        return texts;
    }

    /** The one row that a command of the replication protocol gives. */
    static String[] ask(Connection replication, String command) throws SQLException {
        try (Statement statement = replication.createStatement();
                ResultSet result = statement.executeQuery(command)) {
            if (!result.next()) {
                throw new SQLException(command + " gave no row");
            }
            return texts(result, result.getMetaData().getColumnCount());
        }
    }

    static String quote(String identifier) {
        return '"' + identifier.replace("\"", "\"\"") + '"';
    }

    static String show(long lsn) {
        return LogSequenceNumber.valueOf(lsn).asString();
    }

    private Connection connect(Properties properties, int timeoutSeconds) throws SQLException {
        PGProperty.USER.set(properties, spec.user());
        password().ifPresent(password -> PGProperty.PASSWORD.set(properties, password));
        spec.sslMode().ifPresent(mode -> PGProperty.SSL_MODE.set(properties, mode));
        spec.sslRootCert().ifPresent(file -> PGProperty.SSL_ROOT_CERT.set(properties, file));
        PGProperty.APPLICATION_NAME.set(properties, "shunt");
        PGProperty.BINARY_TRANSFER.set(properties, false);
        // MessageLimit can work above TLS, but not above this.
        PGProperty.GSS_ENC_MODE.set(properties, "disable");
        PGProperty.TCP_KEEP_ALIVE.set(properties, true);
        PGProperty.SOCKET_TIMEOUT.set(properties, timeoutSeconds);
        Connection connection = new Driver().connect("jdbc:" + spec.url(), properties);
        try (Statement statement = connection.createStatement()) {
            statement.execute(SETTINGS);
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
        return connection;
    }

    /** Read for each connection, so that a new password in the file needs no restart. */
    private Optional<String> password() {
        return spec.passwordEnv()
                .map(name -> Optional.ofNullable(System.getenv(name))
                        .orElseThrow(() -> Halt.stopped("the coordinator's environment has no variable " + name)))
                .or(() -> spec.passwordFile().map(Server::firstLine));
    }

    private static String firstLine(String file) {
        try (var lines = Files.newBufferedReader(Path.of(file))) {
            return Optional.ofNullable(lines.readLine()).orElse("");
        } catch (IOException e) {
            throw Halt.stopped("the coordinator cannot read the password file: " + e);
        }
    }
}
