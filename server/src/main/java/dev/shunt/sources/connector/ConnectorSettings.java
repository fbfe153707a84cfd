package dev.shunt.sources.connector;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.admin.Json;
import dev.shunt.sources.sink.Halt;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.io.StringReader;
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
    /** They say where transactions end, whether a snapshot is whole, and how changes are sent. */
    private static final List<String> FOR_READER = List.of(
            "connector.class",
            "topic.prefix",
            "notification.sink.topic.name",
            "signal.data.collection",
            "signal.enabled.channels",
            "topic.heartbeat.prefix",
            "skip.messages.without.change",
            "binary.handling.mode");

    private final Map<String, String> values;

    ConnectorSettings(Map<String, String> values) {
        this.values = values;
    }

    /**
     * @param connector its address in Kafka Connect, or a file as Connect takes it: JSON, or properties if it is named so
     * @throws Halt that is retrying, if they cannot be had
     */
    static ConnectorSettings of(String connector) {
        return KafkaConnectApi.of(connector).map(api -> ofJson(api.config())).orElseGet(() -> ofFile(connector));
    }

    /** Empty if it is blank. */
    Optional<String> get(String name) {
        return Optional.ofNullable(values.get(name)).map(String::strip).filter(value -> !value.isEmpty());
    }

    /** These go into the log. */
    Map<String, String> forReader() {
        var some = new TreeMap<String, String>();
        FOR_READER.forEach(name -> get(name).ifPresent(value -> some.put(name, value)));
        get(Converters.SETTING)
                .filter(Converters.APICURIO::equals)
                .ifPresent(name -> some.put(Converters.SETTING, name));
        some.put("publication.name", publication());
        return some;
    }

    String publication() {
        return get("publication.name").orElse("dbz_publication");
    }

    SortedSet<String> names() {
        return new TreeSet<>(values.keySet());
    }

    private static ConnectorSettings ofFile(String file) {
        try {
            String text =
                    new String(Files.readAllBytes(Path.of(file)), StandardCharsets.UTF_8).replaceFirst("^\uFEFF", "");
            return file.endsWith(".properties") ? ofProperties(text) : ofJson(Json.read(text, JsonNode.class));
        } catch (IOException | IllegalArgumentException e) {
            throw Halt.retrying("the coordinator cannot read the connector's file: " + e);
        } catch (SqlException _) {
            throw Halt.retrying(
                    "the connector's file %s is not JSON, and its name does not end in .properties".formatted(file));
        }
    }

    /** The settings alone, or under {@code config} as when a connector is created. */
    private static ConnectorSettings ofJson(JsonNode whole) {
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
