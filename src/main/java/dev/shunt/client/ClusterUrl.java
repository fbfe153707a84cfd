package dev.shunt.client;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;

/** {@code postgresql://USER[:PASSWORD]@HOST:PORT,HOST:PORT/shunt}. Without a password, PGPASSWORD is used. */
public record ClusterUrl(String user, Optional<String> password, List<String> addresses) {
    private static final Pattern FORM =
            Pattern.compile("postgres(?:ql)?://(?:([^:@/]+)(?::([^@]*))?@)?([^/?@]+)(?:/(?:shunt)?)?");

    public static ClusterUrl parse(String url) {
        Matcher parts = FORM.matcher(url);
        if (!parts.matches()) {
            throw new IllegalArgumentException("expected postgresql://USER@HOST:PORT,HOST:PORT/shunt");
        }
        return new ClusterUrl(
                Optional.ofNullable(parts.group(1)).orElse("shunt"),
                Optional.ofNullable(parts.group(2))
                        .map(escaped -> URLDecoder.decode(escaped.replace("+", "%2B"), StandardCharsets.UTF_8))
                        .or(() -> Optional.ofNullable(System.getenv("PGPASSWORD"))),
                List.of(parts.group(3).split(",")));
    }

    public Connection connect(int node, Duration timeout) throws SQLException {
        var properties = new Properties();
        properties.setProperty("user", user);
        password.ifPresent(secret -> properties.setProperty("password", secret));
        properties.setProperty("loginTimeout", Long.toString(timeout.toSeconds()));
        properties.setProperty("sslmode", "disable");
        properties.setProperty("assumeMinServerVersion", "15");
        return new Driver().connect("jdbc:postgresql://" + addresses.get(node) + "/shunt", properties);
    }

    @Override
    public String toString() {
        return "postgresql://" + user + "@" + String.join(",", addresses) + "/shunt";
    }
}
