package dev.shunt.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.EnumNamingStrategies;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.UncheckedIOException;

/** The JSON of every {@link Procedure}, which is also what {@code --json} prints. */
public final class Json {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .addModule(new Jdk8Module())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
            .defaultPropertyInclusion(
                    JsonInclude.Value.construct(JsonInclude.Include.NON_ABSENT, JsonInclude.Include.NON_ABSENT))
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private Json() {}

    /** Does ahead of time the reflection that the first use of these types would need. */
    public static void prepare(Class<?>... types) {
        for (Class<?> type : types) {
            MAPPER.writerFor(type);
            MAPPER.readerFor(type);
        }
    }

    public static String write(Object value) {
        try {
            return MAPPER.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Equal values give the same text, whatever the order of their maps. */
    static String writeSorted(Object value) {
        try {
            return MAPPER.writer(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS).writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For a file that people will review. */
    public static String writeIndented(Object value) {
        return MAPPER.valueToTree(value).toPrettyString();
    }

    /** The same object, but with this text in that field. */
    public static String with(String json, String field, String text) {
        if (read(json, JsonNode.class) instanceof ObjectNode object) {
            return write(object.put(field, text));
        }
        throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "the request must be a JSON object");
    }

    public static <T> T read(String json, Class<T> type) {
        try {
            return MAPPER.readValue(json, type);
        } catch (JsonProcessingException e) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "not a valid " + type.getSimpleName() + ": " + e.getOriginalMessage());
        }
    }
}
