package dev.shunt.client;

import dev.shunt.topology.Format;
import java.net.URLDecoder;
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
    private static final Pattern FORM =
            Pattern.compile("postgres(?:ql)?://(?:([^:@/]+)(?::([^@]*))?@)?([^/?@]+)(?:/(?:shunt)?)?(?:\\?(.+))?");

    public static ClusterUrl parse(String url) {
        Matcher parts = FORM.matcher(url);
        if (!parts.matches()) {
            throw new IllegalArgumentException("expected postgresql://USER@HOST:PORT,HOST:PORT/shunt");
        }
        return new ClusterUrl(
                Optional.ofNullable(parts.group(1)).orElse("shunt"),
                Optional.ofNullable(parts.group(2))
                        .map(escaped -> URLDecoder.decode(escaped.replace("+", "%2B"), StandardCharsets.UTF_8)),
                List.of(parts.group(3).split(",")),
                Optional.ofNullable(parts.group(4)).map(TlsOptions::parse).orElse(TlsOptions.UNSTATED));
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
        return parse("postgresql://" + setting.apply("PGUSER", "shunt") + "@" + addresses + "/shunt");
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

    public Connection connect(int node, Duration timeout) throws SQLException {
        var properties = new Properties();
        properties.setProperty("user", user);
        password.or(() -> Optional.ofNullable(System.getenv("PGPASSWORD")))
                .ifPresent(secret -> properties.setProperty("password", secret));
        properties.setProperty("loginTimeout", Long.toString(timeout.toSeconds()));
        properties.setProperty("options", "-c " + Format.COMMANDS_SETTING + "=" + Format.COMMANDS.version());
        tls.addTo(properties);
        // No node asks for the password itself, so whoever does is not one.
        properties.setProperty("requireAuth", "none,scram-sha-256");
        properties.setProperty("assumeMinServerVersion", "15");
        return new Driver().connect("jdbc:postgresql://" + addresses.get(node) + "/shunt", properties);
    }

    @Override
    public String toString() {
        return "postgresql://" + user + "@" + String.join(",", addresses) + "/shunt" + tls.query();
    }
}
