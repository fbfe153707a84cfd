package dev.shunt.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.Base64;
import java.util.List;
import java.util.UUID;

/** What Debezium sends for a large value that an update left alone, as PostgreSQL's log does not have it. */
final class Placeholders {
    private static final String TEXT = "__debezium_unavailable_value";
    private static final List<JsonNode> ALL = forEachType();

    private Placeholders() {}

    static boolean isOne(JsonNode value) {
        return (value.isTextual() || value.isContainerNode()) && ALL.contains(value);
    }

    /** Whether a field with this schema has none, and is null instead: an array of any other type than those below. */
    static boolean isNullFor(JsonNode schema) {
        JsonNode items = schema.path("items");
        String name = items.path("name").asText();
        return items.isObject()
                && !(List.of("string", "bytes", "int32", "int64")
                                .contains(items.path("type").asText())
                        && (name.isEmpty() || name.endsWith(".Uuid") || name.endsWith(".Json")));
    }

    /** For text, bytes, a map as such and as text, and arrays of text, of bytes, of UUIDs and of numbers. */
    private static List<JsonNode> forEachType() {
        JsonNodeFactory json = JsonNodeFactory.instance;
        byte[] bytes = TEXT.getBytes(UTF_8);
        String base64 = Base64.getEncoder().encodeToString(bytes);
        JsonNode map = json.objectNode().put(TEXT, TEXT);
        ArrayNode numbers = json.arrayNode();
        // Avro's longs stay longs however small, and no such node equals an int's.
        ArrayNode longs = json.arrayNode();
        for (int letter : bytes) {
            numbers.add(letter);
            longs.add((long) letter);
        }
        return List.of(
                json.textNode(TEXT),
                json.textNode(base64),
                map,
                json.textNode(map.toString()),
                json.arrayNode().add(TEXT),
                json.arrayNode().add(base64),
                json.arrayNode().add(UUID.nameUUIDFromBytes(bytes).toString()),
                numbers,
                longs);
    }
}
