package dev.shunt.sources.kafka;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.sources.sink.Unreadable;
import java.io.IOException;

/**
 * Parses a topic's keys or its values. Kafka Connect by default wraps each as {@code {"schema": ..., "payload": ...}}.
 */
final class Documents {
    /** {@code schema} is a missing node if there is none. */
    record Document(JsonNode schema, JsonNode payload) {}

    private static final ObjectReader WHOLE = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build()
            .readerFor(JsonNode.class);

    Document parse(byte[] bytes) {
        try {
            JsonNode whole = WHOLE.readValue(bytes);
            return whole.size() == 2 && whole.has("schema") && whole.has("payload")
                    ? new Document(whole.get("schema"), whole.get("payload"))
                    : new Document(MissingNode.getInstance(), whole);
        } catch (JsonProcessingException e) {
            throw new Unreadable("it is not JSON: " + e.getOriginalMessage());
        } catch (IOException | NumberFormatException e) {
            throw new Unreadable("it is not JSON: " + e.getMessage());
        }
    }
}
