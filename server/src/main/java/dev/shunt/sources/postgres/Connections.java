package dev.shunt.sources.postgres;

import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.sink.Passwords;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/** Opens connections to PostgreSQL that print values the way that Shunt reads them. */
public final class Connections {
    /** The SQLSTATEs of connections, conflicts, resources, a slot in use and a server that stops or starts. */
    private static final Pattern PASSING = Pattern.compile("null|(08|40|53|57)...|55006");

    private static final String SETTINGS = "SET timezone = 'UTC'; SET intervalstyle = postgres;"
            + " SET extra_float_digits = 3; SET row_security = off; SET jit = off;"
            // Older servers lack some of these.
            + " SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('statement_timeout', 'lock_timeout',"
            + " 'transaction_timeout', 'idle_in_transaction_session_timeout', 'idle_session_timeout')";

    private Connections() {}

    /** Whether it is worth trying again soon. */
    public static boolean mayPass(SQLException trouble) {
        return PASSING.matcher(String.valueOf(trouble.getSQLState())).matches();
    }

    public static Connection open(SourceSpec.Login login, Properties properties, int timeoutSeconds)
            throws SQLException {
        PGProperty.USER.set(properties, login.user());
        Passwords.from(login.passwordEnv(), login.passwordFile())
                .ifPresent(password -> PGProperty.PASSWORD.set(properties, password));
        login.sslMode().ifPresent(mode -> PGProperty.SSL_MODE.set(properties, mode));
        login.sslRootCert().ifPresent(file -> PGProperty.SSL_ROOT_CERT.set(properties, file));
        PGProperty.APPLICATION_NAME.set(properties, "shunt");
        PGProperty.BINARY_TRANSFER.set(properties, false);
        // MessageLimit can work above TLS, but not above this.
        PGProperty.GSS_ENC_MODE.set(properties, "disable");
        PGProperty.TCP_KEEP_ALIVE.set(properties, true);
        PGProperty.SOCKET_TIMEOUT.set(properties, timeoutSeconds);
        Connection connection = new Driver().connect("jdbc:" + login.url(), properties);
        try (Statement statement = connection.createStatement()) {
            statement.execute(SETTINGS);
        } catch (SQLException e) {
            connection.close();
            throw e;
        }
        return connection;
    }

    /** With null for NULL. */
    public static String[] texts(ResultSet row) throws SQLException {
        var texts = new String[row.getMetaData().getColumnCount()];
        for (int i = 0; i < texts.length; i++) {
            texts[i] = row.getString(i + 1);
        }
        return texts;
    }

    public static String quote(String identifier) {
        return '"' + identifier.replace("\"", "\"\"") + '"';
    }
}
