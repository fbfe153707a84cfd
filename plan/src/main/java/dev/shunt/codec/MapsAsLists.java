package dev.shunt.codec;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.deser.Deserializers;
import com.fasterxml.jackson.databind.deser.std.StdDelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.StdKeyDeserializer;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.Serializers;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.type.MapType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import com.fasterxml.jackson.databind.util.Converter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Writes a map as a list of pairs, as Jackson's own form allows only keys that can be spelled as strings. */
final class MapsAsLists extends SimpleModule {
    @Override
    public void setupModule(SetupContext context) {
        context.addSerializers(new Serializers.Base() {
            @Override
            public JsonSerializer<?> findMapSerializer(
                    SerializationConfig config,
                    MapType type,
                    BeanDescription description,
                    JsonSerializer<Object> keys,
                    TypeSerializer valueTypes,
                    JsonSerializer<Object> values) {
                return new StdDelegatingSerializer(new ToPairs(type));
            }
        });
        context.addDeserializers(new Deserializers.Base() {
            @Override
            public JsonDeserializer<?> findMapDeserializer(
                    MapType type,
                    DeserializationConfig config,
                    BeanDescription description,
                    KeyDeserializer keys,
                    TypeDeserializer valueTypes,
                    JsonDeserializer<?> values) {
                return new StdDelegatingDeserializer<>(new FromPairs(type));
            }
        });
        // Never used, but Jackson looks one up for every map.
        context.addKeyDeserializers((_, _, _) -> StdKeyDeserializer.forType(String.class));
    }

    private static JavaType pairsOf(MapType map, TypeFactory types) {
        return types.constructCollectionType(
                List.class, types.constructParametricType(Pair.class, map.getKeyType(), map.getContentType()));
    }

    private record Pair<K, V>(K key, V value) {}

    private record ToPairs(MapType type) implements Converter<Map<?, ?>, List<?>> {
        @Override
        public List<?> convert(Map<?, ?> map) {
            return map.entrySet().stream()
                    .map(entry -> new Pair<>(entry.getKey(), entry.getValue()))
                    .toList();
        }

        @Override
        public JavaType getInputType(TypeFactory types) {
            return type;
        }

        @Override
        public JavaType getOutputType(TypeFactory types) {
            return pairsOf(type, types);
        }
    }

    private record FromPairs(MapType type) implements Converter<List<Pair<?, ?>>, Map<?, ?>> {
        @Override
        public Map<?, ?> convert(List<Pair<?, ?>> pairs) {
            Map<Object, Object> map = type.isTypeOrSubTypeOf(SortedMap.class) ? new TreeMap<>() : new LinkedHashMap<>();
            pairs.forEach(pair -> map.put(pair.key(), pair.value()));
            return map;
        }

        @Override
        public JavaType getInputType(TypeFactory types) {
            return pairsOf(type, types);
        }

        @Override
        public JavaType getOutputType(TypeFactory types) {
            return type;
        }
    }
}
