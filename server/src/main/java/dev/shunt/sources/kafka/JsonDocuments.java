package dev.shunt.sources.kafka;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.shunt.sources.sink.LargeTrees;
import dev.shunt.sources.sink.LiteralNumbers;
import dev.shunt.sources.sink.Unreadable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Kafka Connect by default wraps each key or value as {@code {"schema": ..., "payload": ...}},
 * and the schema is most of the bytes, so one that is the same as the last is not parsed again.
 */
final class JsonDocuments implements Documents {
    private static final ObjectReader WHOLE = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build()
            .readerFor(JsonNode.class);

    /** The last wrapped document, up to where its payload begins. */
    private byte[] opening = new byte[0];

    private JsonNode schema = MissingNode.getInstance();

    @Override
    public boolean isLarge(byte[] bytes) {
        return LargeTrees.isOne(bytes);
    }

    @Override
    public String show(byte[] bytes) {
        return new String(bytes, StandardCharsets.UTF_8);
    }

    @Override
    public Document parse(byte[] bytes) {
        LargeTrees.requireRoomFor(bytes);
        try {
            return parseAfterOpening(bytes);
        } catch (JsonProcessingException e) {
            throw new Unreadable("it is not JSON: " + e.getOriginalMessage());
        } catch (IOException | NumberFormatException e) {
            throw new Unreadable("it is not JSON: " + e.getMessage());
        }
    }

    private Document parseAfterOpening(byte[] bytes) throws IOException {
        int start = opening.length;
        if (start > 0
                && bytes.length > start
                && bytes[bytes.length - 1] == '}'
                && Arrays.equals(opening, 0, start, bytes, 0, start)) {
            try {
                return new Document(schema, read(bytes, start, bytes.length - 1 - start));
            } catch (JsonProcessingException _) {
                // More may follow the payload. Parsing the whole will tell.
            }
        }
        JsonNode whole = read(bytes, 0, bytes.length);
        if (whole.size() != 2 || !isSchema(whole.path("schema")) || !whole.has("payload")) {
            return new Document(MissingNode.getInstance(), whole);
        }
        schema = whole.get("schema");
        opening = opening(bytes);
        return new Document(schema, whole.get("payload"));
    }

    private static JsonNode read(byte[] bytes, int start, int length) throws IOException {
        try (var parser = new LiteralNumbers(WHOLE.createParser(bytes, start, length))) {
            return WHOLE.readValue(parser);
        }
    }

    /** A row may have two columns of those names too. */
    private static boolean isSchema(JsonNode schema) {
        return schema.isNull()
                || (schema.isObject()
                        && (schema.isEmpty() || schema.path("type").isTextual()));
    }

    /** Empty unless the payload comes second and last, as it does from Kafka Connect. */
    private static byte[] opening(byte[] wrapped) throws IOException {
        try (JsonParser parser = WHOLE.createParser(wrapped)) {
            parser.nextToken();
            if (!"schema".equals(parser.nextFieldName())) {
                return new byte[0];
            }
            parser.nextToken();
            parser.skipChildren();
            boolean second = "payload".equals(parser.nextFieldName()) && parser.nextToken() == JsonToken.START_OBJECT;
            int start = (int) parser.currentTokenLocation().getByteOffset();
            boolean last = second && parser.skipChildren().nextToken() == JsonToken.END_OBJECT;
            return last && start > 0 ? Arrays.copyOf(wrapped, start) : new byte[0];
        }
    }
}
