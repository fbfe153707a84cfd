package dev.shunt.codec;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.AnnotationIntrospectorPair;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.smile.SmileFactory;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Turns records into bytes and back, with no annotations on them. They may hold primitives, strings, enums, arrays,
 * optionals, lists, sets, maps with any keys, other records and sealed interfaces. Collections keep their order.
 * Whatever is declared as {@code Object} must be a SQL value.
 */
public final class Codec {
    /** Long chains of AND or of joins nest deeper than Jackson's default allows. */
    private static final int MAX_DEPTH = 20_000;

    private static final int BUFFER_BYTES = 16 << 10;
    private static final ObjectMapper MAPPER = mapper();

    private Codec() {}

    public static byte[] encode(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw cannotEncode(value, e);
        }
    }

    public static <T> T decode(byte[] bytes, Class<T> type) {
        try {
            return MAPPER.readValue(bytes, type);
        } catch (IOException e) {
            throw cannotDecode(type, e);
        }
    }

    /** For large values. Only {@link #decodeCompressed} reads the result. */
    public static byte[] encodeCompressed(Object value) {
        var bytes = new ByteArrayOutputStream();
        try (var deflater = new Deflater(Deflater.BEST_SPEED);
                var output = new DeflaterOutputStream(bytes, deflater, BUFFER_BYTES)) {
            MAPPER.writeValue(output, value);
        } catch (IOException e) {
            throw cannotEncode(value, e);
        }
        return bytes.toByteArray();
    }

    public static <T> T decodeCompressed(byte[] bytes, Class<T> type) {
        try (var input = new InflaterInputStream(new ByteArrayInputStream(bytes))) {
            return MAPPER.readValue(input, type);
        } catch (IOException e) {
            throw cannotDecode(type, e);
        }
    }

    /** Leaves the stream open. */
    public static void write(Object value, OutputStream output) throws IOException {
        MAPPER.writer().without(StreamWriteFeature.AUTO_CLOSE_TARGET).writeValue(output, value);
    }

    /** Leaves the stream open. */
    public static <T> T read(InputStream input, Class<T> type) throws IOException {
        return MAPPER.reader().without(StreamReadFeature.AUTO_CLOSE_SOURCE).readValue(input, type);
    }

    private static UncheckedIOException cannotEncode(Object value, IOException cause) {
        return new UncheckedIOException("Cannot encode a " + value.getClass().getName(), cause);
    }

    private static UncheckedIOException cannotDecode(Class<?> type, IOException cause) {
        return new UncheckedIOException("Cannot decode a " + type.getName(), cause);
    }

    private static ObjectMapper mapper() {
        SmileFactory format = SmileFactory.builder()
                .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
                .enable(SmileGenerator.Feature.CHECK_SHARED_STRING_VALUES)
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxNestingDepth(MAX_DEPTH)
                        .maxStringLength(Integer.MAX_VALUE)
                        .build())
                .streamWriteConstraints(StreamWriteConstraints.builder()
                        .maxNestingDepth(MAX_DEPTH)
                        .build())
                .build();
        return SmileMapper.builder(format)
                .annotationIntrospector(AnnotationIntrospectorPair.create(
                        new SealedTypes(), AnnotationIntrospectorPair.create(new SqlValues(), new Additions())))
                // Going by fields keeps a record's helper methods from being taken for properties.
                .visibility(PropertyAccessor.ALL, Visibility.NONE)
                .visibility(PropertyAccessor.FIELD, Visibility.ANY)
                .visibility(PropertyAccessor.CREATOR, Visibility.ANY)
                .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
                .addModule(new Jdk8Module())
                .addModule(new MapsAsLists())
                .addModule(new SimpleModule("abbreviations").addSerializer(Abbreviated.class, new JsonSerializer<>() {
                    @Override
                    public void serialize(Abbreviated value, JsonGenerator output, SerializerProvider others)
                            throws IOException {
                        others.defaultSerializeValue(value.abbreviation(), output);
                    }
                }))
                .addModule(new SimpleModule("ordered sets").addAbstractTypeMapping(Set.class, LinkedHashSet.class))
                .build();
    }
}
