package dev.shunt.client;

import dev.shunt.topology.Format;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.Driver;

/**
 * {@code postgresql://USER[:PASSWORD]@HOST:PORT,HOST:PORT/shunt[?sslmode=...]}. Without a password, PGPASSWORD is used,
 * and without that the driver looks in PGPASSFILE or ~/.pgpass.
 */
public record ClusterUrl(String user, Optional<String> password, List<String> addresses, TlsOptions tls) {
    private static final String REJECTED_BY_THE_DRIVER = "08004";
    private static final Pattern LOOPBACK = Pattern.compile("(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?");
    private static final Pattern FORM =
            Pattern.compile("postgres(?:ql)?://(?:([^:/?]+)(?::([^@]*))?@)?([^/?@]+)(?:/(?:shunt)?)?(?:\\?(.+))?");

    public static ClusterUrl parse(String url) {
        Matcher parts = FORM.matcher(url);
        if (!parts.matches()) {
            throw new IllegalArgumentException("expected postgresql://USER@HOST:PORT,HOST:PORT/shunt");
        }
        return new ClusterUrl(
                Optional.ofNullable(parts.group(1)).map(ClusterUrl::decode).orElse("shunt"),
                Optional.ofNullable(parts.group(2)).map(ClusterUrl::decode),
                List.of(parts.group(3).split(",")),
                Optional.ofNullable(parts.group(4)).map(TlsOptions::parse).orElse(TlsOptions.UNSTATED));
    }

    private static String decode(String escaped) {
        return URLDecoder.decode(escaped.replace("+", "%2B"), StandardCharsets.UTF_8);
    }

    private static String encode(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    /** SHUNT_URL, or else what psql would make of PGHOST, PGPORT and PGUSER. The first two may be lists. */
    public static ClusterUrl ofEnvironment(Map<String, String> variables, int defaultPort) {
        BinaryOperator<String> setting =
                (name, otherwise) -> variables.getOrDefault(name, "").isEmpty() ? otherwise : variables.get(name);
        if (!setting.apply("SHUNT_URL", "").isEmpty()) {
            return parse(variables.get("SHUNT_URL"));
        }
        String[] hosts = setting.apply("PGHOST", "127.0.0.1").split(",", -1);
        String[] ports = setting.apply("PGPORT", Integer.toString(defaultPort)).split(",", -1);
        if (hosts.length != ports.length && hosts.length > 1 && ports.length > 1) {
            throw new IllegalArgumentException("PGPORT must have one port, or one for each host in PGHOST.");
        }
        var addresses = new StringJoiner(",");
        for (int node = 0; node < Math.max(hosts.length, ports.length); node++) {
            addresses.add(reachable(hosts[node % hosts.length]) + ":" + ports[node % ports.length]);
        }
        return parse("postgresql://" + encode(setting.apply("PGUSER", "shunt")) + "@" + addresses + "/shunt");
    }

    /** A path names the folder of a Unix socket, and so this machine. */
    private static String reachable(String host) {
        if (host.isEmpty() || host.startsWith("/")) {
            return "127.0.0.1";
        }
        return host.contains(":") ? "[" + host + "]" : host;
    }

    ClusterUrl only(String address) {
        return new ClusterUrl(user, password, List.of(address), tls);
    }

    ClusterUrl startingWith(String address) {
        return new ClusterUrl(
                user,
                password,
                Stream.concat(Stream.of(address), addresses.stream()).distinct().toList(),
                tls);
    }

    /**
     * Unless an sslmode is stated, a password is used only with TLS and channel binding, and beyond this machine only once the node's
     * certificate has been checked: even a SCRAM proof lets an impostor guess at it offline.
     */
    public Connection connect(int node, Duration timeout) throws SQLException {
        Properties properties = driverProperties(timeout);
        tls.addTo(properties, "prefer");
        // No node asks for the password itself, so whoever does is not one.
        properties.setProperty("requireAuth", tls.statesMode() ? "none,scram-sha-256" : "none");
        try {
            return connect(node, properties);
        } catch (SQLException failure) {
            if (tls.statesMode() || !REJECTED_BY_THE_DRIVER.equals(failure.getSQLState())) {
                throw failure;
            }
        }
        boolean isLocal = LOOPBACK.matcher(addresses.get(node)).matches();
        tls.addTo(properties, isLocal && !tls.statesAuthority() ? "require" : "verify-full");
        properties.setProperty("requireAuth", "scram-sha-256");
        properties.setProperty("channelBinding", "require");
        try {
            return connect(node, properties);
        } catch (SQLException failure) {
            if (AdminClient.isPassing(failure) || !failure.getSQLState().startsWith("08")) {
                throw failure;
            }
            throw new SQLException(
                    ("%s asks for a password, which goes only to a node that proves who it is. Set PGSSLROOTCERT to the cluster's ca.crt, and PGPASSWORD."
                                    + " For a cluster without credentials, set PGSSLMODE=disable. (%s)")
                            .formatted(addresses.get(node), failure.getMessage()),
                    REJECTED_BY_THE_DRIVER,
                    failure);
        }
    }

    private Connection connect(int node, Properties properties) throws SQLException {
        return new Driver().connect("jdbc:postgresql://" + addresses.get(node) + "/shunt", properties);
    }

    private Properties driverProperties(Duration timeout) {
        var properties = new Properties();
        properties.setProperty("user", user);
        password.or(() -> Optional.ofNullable(System.getenv("PGPASSWORD")))
                .ifPresent(secret -> properties.setProperty("password", secret));
        properties.setProperty("loginTimeout", Long.toString(timeout.toSeconds()));
        properties.setProperty("options", "-c " + Format.COMMANDS_SETTING + "=" + Format.COMMANDS.version());
        properties.setProperty("assumeMinServerVersion", "15");
        return properties;
    }

    @Override
    public String toString() {
        return "postgresql://" + encode(user) + "@" + String.join(",", addresses) + "/shunt" + tls.query();
    }
}
