package dev.shunt.upgrade.released;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.EnumNamingStrategies;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import com.fasterxml.jackson.databind.module.SimpleDeserializers;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.MapType;
import com.fasterxml.jackson.dataformat.smile.SmileFactory;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import dev.shunt.dataflow.Partitioner;
import dev.shunt.value.RowCodec;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reads the old records, which are Smile, into the frozen ones, by the names of their components. Those that a frozen record lacks
 * are skipped. A map is a list of pairs, a case of a sealed type is its name and then its components, and a SQL value is a row of
 * one. An id such as {@code StoreId[number=7]} is read as its number.
 */
final class OldCodec {
    private static final int MAX_DEPTH = 20_000;

    private static final ObjectMapper SMILE = configured(new ObjectMapper(SmileFactory.builder()
            .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
            .enable(SmileGenerator.Feature.CHECK_SHARED_STRING_VALUES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_DEPTH)
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .streamWriteConstraints(
                    StreamWriteConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
            .build()));

    private static final ObjectMapper JSON = configured(JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
            .build());

    private OldCodec() {}

    static <T> T read(InputStream input, Class<T> type) throws IOException {
        return SMILE.readValue(input, type);
    }

    static <T> T read(JsonNode tree, Class<T> type) {
        return SMILE.convertValue(tree, type);
    }

    static <T> T readJson(String json, Class<T> type) throws IOException {
        return JSON.readValue(json, type);
    }

    /** A hash of the bytes that this part had when it was encoded alone. */
    static long fingerprint(JsonNode tree) {
        try {
            byte[] bytes = SMILE.writeValueAsBytes(tree);
            return Partitioner.hash(bytes, bytes.length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record Pair<K, V>(K key, V value) {}

    private interface Reader<T> {
        T read(JsonParser input, DeserializationContext context) throws IOException;
    }

    private static ObjectMapper configured(ObjectMapper mapper) {
        var module = new SimpleModule();
        module.setDeserializers(new SimpleDeserializers() {
            @Override
            public JsonDeserializer<?> findMapDeserializer(
                    MapType type,
                    DeserializationConfig config,
                    BeanDescription description,
                    KeyDeserializer keys,
                    TypeDeserializer valueTypes,
                    JsonDeserializer<?> values) {
                JavaType pair = config.getTypeFactory()
                        .constructParametricType(Pair.class, type.getKeyType(), type.getContentType());
                JavaType pairs = config.getTypeFactory().constructCollectionType(List.class, pair);
                return deserializer((input, context) -> {
                    var map = new LinkedHashMap<Object, Object>();
                    context.<List<Pair<?, ?>>>readValue(input, pairs).forEach(each -> map.put(each.key, each.value));
                    return map;
                });
            }
        });
        JsonDeserializer<Integer> ints = deserializer((input, _) -> Math.toIntExact(number(input)));
        JsonDeserializer<Long> longs = deserializer((input, _) -> number(input));
        module.addDeserializer(int.class, ints).addDeserializer(Integer.class, ints);
        module.addDeserializer(long.class, longs).addDeserializer(Long.class, longs);
        module.addDeserializer(OldStep.class, deserializer(OldCodec::step));
        module.addDeserializer(ReleasedTable.TypedValue.class, deserializer(OldCodec::constant));
        return mapper.disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .registerModules(new Jdk8Module(), module);
    }

    private static <T> JsonDeserializer<T> deserializer(Reader<T> reader) {
        return new JsonDeserializer<>() {
            @Override
            public T deserialize(JsonParser input, DeserializationContext context) throws IOException {
                return reader.read(input, context);
            }
        };
    }

    private static long number(JsonParser input) throws IOException {
        if (!input.hasToken(JsonToken.START_OBJECT)) {
            return input.getLongValue();
        }
        input.nextValue();
        long number = input.getLongValue();
        input.nextToken();
        return number;
    }

    private static OldStep step(JsonParser input, DeserializationContext context) throws IOException {
        String name = input.nextTextValue();
        Class<?> type = Stream.of(OldStep.class.getPermittedSubclasses())
                .filter(each -> ("Step$" + each.getSimpleName()).equals(name))
                .findAny()
                .orElseThrow(() -> new IOException("no released build logged a " + name));
        input.nextToken();
        var step = (OldStep) context.readValue(input, type);
        input.nextToken();
        return step;
    }

    private static ReleasedTable.TypedValue constant(JsonParser input, DeserializationContext context)
            throws IOException {
        JsonNode constant = context.readTree(input).get(1);
        JsonNode value = constant.get("value");
        return new ReleasedTable.TypedValue(
                value.isNull() ? null : RowCodec.decode(value.binaryValue())[0],
                read(constant.get("type"), ReleasedTable.SqlType.class));
    }
}
