package dev.shunt.pgwire;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.security.Logins;
import dev.shunt.security.UserSource;
import dev.shunt.security.Users;
import dev.shunt.security.tls.Credentials;
import dev.shunt.session.FakeDatabase;
import dev.shunt.testing.Postgres;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Optional;
import java.util.stream.Collectors;

/** A server over a {@link FakeDatabase}. Closing it checks that every snapshot was released once. */
public final class ServerRig implements AutoCloseable {
    public static final String TABLES = """
            CREATE TABLE item (id BIGINT PRIMARY KEY, name TEXT, qty INT NOT NULL DEFAULT 7);
            CREATE TABLE pair (a INT, note TEXT, b VARCHAR(3), PRIMARY KEY (b, a));
            CREATE TABLE every (id INT PRIMARY KEY, yes BOOLEAN, small SMALLINT, big BIGINT, exact NUMERIC,
              price NUMERIC(6,2), approx DOUBLE PRECISION, body TEXT, code VARCHAR(4), due DATE, seen TIMESTAMP,
              wait INTERVAL);
            """;

    private final FakeDatabase database = new FakeDatabase(TABLES);
    private final SqlServer server;

    public ServerRig() {
        this(Users.AT_FIRST, Optional.empty(), 50);
    }

    ServerRig(Users users, Optional<Credentials> credentials, int maxConnections) {
        this(_ -> users, credentials, maxConnections);
    }

    ServerRig(UserSource users, Optional<Credentials> credentials, int maxConnections) {
        var logins = new Logins(users, credentials.map(Credentials::firstPassword));
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        server = new SqlServer(database, logins, credentials, address, maxConnections);
        server.start();
    }

    public FakeDatabase database() {
        return database;
    }

    public int port() {
        return server.port();
    }

    /** Takes the driver's options as {@code name=value}. */
    public Connection connect(String... options) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/shunt?user=shunt&%s".formatted(port(), String.join("&", options)));
    }

    /** The SQLSTATE with which the work fails, or "ok". */
    public static String outcome(Work work) {
        try {
            work.run();
            return "ok";
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    public static String outcome(Connection connection, String sql) {
        return outcome(() -> Postgres.execute(connection, sql));
    }

    /** Rows as "a,b;c,d". */
    public static String rows(Connection connection, String sql) throws SQLException {
        return Postgres.query(connection, sql).stream()
                .map(row -> String.join(",", row))
                .collect(Collectors.joining(";"));
    }

    @Override
    public void close() {
        server.close();
        eventually(
                () -> assertThat(database.openSnapshots()).as("open snapshots").isZero());
    }

    public interface Work {
        void run() throws SQLException;
    }
}
