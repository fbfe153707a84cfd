package dev.shunt.sources.connector;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.admin.Json;
import dev.shunt.sources.sink.Halt;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** A connector's configuration. It holds passwords, so no value of it, nor any text that was read for it, may reach a message. */
final class ConnectorSettings {
    private static final int PATIENCE_MILLIS = 2_000;
    private static final int MOST_BYTES = 4 << 20;

    /** They say where transactions end, and whether a snapshot is whole. */
    private static final List<String> FOR_READER = List.of(
            "connector.class",
            "topic.prefix",
            "snapshot.mode",
            "signal.data.collection",
            "signal.enabled.channels",
            "snapshot.select.statement.overrides",
            "snapshot.include.collection.list");

    private final Map<String, String> values;

    ConnectorSettings(Map<String, String> values) {
        this.values = values;
    }

    /**
     * @param connector its address in Kafka Connect, or a file as Connect takes it: properties, or JSON if it is named so
     * @throws Halt that is retrying, if they cannot be had
     */
    static ConnectorSettings of(String connector) {
        try {
            if (!connector.startsWith("/")) {
                return ofJson(ask(connector + "/config"), connector);
            }
            try (InputStream file = Files.newInputStream(Path.of(connector))) {
                return connector.endsWith(".properties") ? ofProperties(text(file)) : ofJson(text(file), connector);
            }
        } catch (IOException | IllegalArgumentException e) {
            throw Halt.retrying("connector %s cannot be checked: %s".formatted(connector, e));
        }
    }

    /** Empty if it is blank. */
    Optional<String> get(String name) {
        return Optional.ofNullable(values.get(name)).map(String::strip).filter(value -> !value.isEmpty());
    }

    /** These go into the log. */
    Map<String, String> forReader() {
        var some = new TreeMap<String, String>();
        FOR_READER.forEach(name -> get(name).ifPresent(value -> some.put(name, value)));
        return some;
    }

    SortedSet<String> names() {
        return new TreeSet<>(values.keySet());
    }

    private static String ask(String address) throws IOException {
        var connection = (HttpURLConnection) URI.create(address).toURL().openConnection();
        connection.setConnectTimeout(PATIENCE_MILLIS);
        connection.setReadTimeout(PATIENCE_MILLIS);
        connection.setInstanceFollowRedirects(false);
        connection.setRequestProperty("Accept", "application/json");
        try {
            int status = connection.getResponseCode();
            if (status != HttpURLConnection.HTTP_OK) {
                throw Halt.retrying(
                        status == HttpURLConnection.HTTP_NOT_FOUND
                                ? "Kafka Connect has no %s; create the connector".formatted(address)
                                : ("Kafka Connect answers %s with status %d; if it needs a login, set connector to a file"
                                                + " with the configuration")
                                        .formatted(address, status));
            }
            return text(connection.getInputStream());
        } finally {
            connection.disconnect();
        }
    }

    private static String text(InputStream bytes) throws IOException {
        return new String(bytes.readNBytes(MOST_BYTES), StandardCharsets.UTF_8).replaceFirst("^\uFEFF", "");
    }

    /** The settings alone, or under {@code config} as when a connector is created. */
    private static ConnectorSettings ofJson(String text, String connector) {
        JsonNode whole;
        try {
            whole = Json.read(text, JsonNode.class);
        } catch (SqlException _) {
            throw Halt.retrying(
                    "connector %s cannot be checked: it is not JSON, nor a file whose name ends in .properties"
                            .formatted(connector));
        }
        var values = new TreeMap<String, String>();
        (whole.has("config") ? whole.get("config") : whole)
                .properties().stream()
                        .filter(setting -> !setting.getValue().isNull())
                        .forEach(setting ->
                                values.put(setting.getKey(), setting.getValue().asText()));
        return new ConnectorSettings(values);
    }

    private static ConnectorSettings ofProperties(String text) throws IOException {
        var properties = new Properties();
        properties.load(new StringReader(text));
        var values = new TreeMap<String, String>();
        properties.stringPropertyNames().forEach(name -> values.put(name, properties.getProperty(name)));
        return new ConnectorSettings(values);
    }
}
