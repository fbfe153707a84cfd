package dev.shunt.audit.clients;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.Properties;

/** A cluster as its clients know it. Nodes are numbered by their place in the URL. */
public record Target(String user, List<String> addresses) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int CALL_TIMEOUT_SECONDS = 2;

    public static Target parse(String url) {
        String[] authority = URI.create(url).getRawAuthority().split("@", -1);
        return new Target(
                authority.length > 1 ? authority[0] : "shunt", List.of(authority[authority.length - 1].split(",")));
    }

    public int size() {
        return addresses.size();
    }

    public String url() {
        return "postgresql://" + user + "@" + String.join(",", addresses) + "/shunt";
    }

    public Connection connect(int node, int timeoutSeconds) throws SQLException {
        var properties = new Properties();
        properties.setProperty("user", user);
        properties.setProperty("password", System.getenv().getOrDefault("PGPASSWORD", ""));
        properties.setProperty("connectTimeout", "2");
        properties.setProperty("socketTimeout", Integer.toString(timeoutSeconds));
        return DriverManager.getConnection("jdbc:postgresql://" + addresses.get(node) + "/shunt", properties);
    }

    /** What {@code shunt status --json} prints, but quickly enough to aim a fault at a short migration. */
    public Optional<JsonNode> status(int node) {
        return call(node, "status", "{}").filter(status -> status.has("coordinator"));
    }

    public boolean isMigrating(int node) {
        return status(node).filter(status -> status.hasNonNull("migration")).isPresent();
    }

    /** Sends what {@code shunt cancel} sends. */
    void cancel(int node) {
        status(node)
                .filter(status -> status.hasNonNull("migration"))
                .ifPresent(status -> call(node, "cancel", "{\"migration\": " + status.at("/migration/id") + "}"));
    }

    private Optional<JsonNode> call(int node, String command, String request) {
        try (Connection connection = connect(node, CALL_TIMEOUT_SECONDS);
                Statement statement = connection.createStatement();
                ResultSet reply = statement.executeQuery("CALL shunt." + command + "('" + request + "')")) {
            reply.next();
            return Optional.of(JSON.readTree(reply.getString(1)));
        } catch (SQLException | IOException _) {
            return Optional.empty();
        }
    }
}
