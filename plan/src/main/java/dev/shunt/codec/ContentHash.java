package dev.shunt.codec;

import dev.shunt.value.Datum;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Since;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * Hashes whatever the {@link Codec} can store, to the same number in every process. Its bytes will not do for that, as the order of
 * a set or a map can differ between processes. Nor will {@code hashCode}, which for enums and arrays is an address.
 */
public final class ContentHash {
    private static final ClassValue<Shape> SHAPES = new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
            List<Field> fields = Arrays.stream(type.getRecordComponents())
                    .map(component -> fieldOf(type, component.getName()))
                    .toList();
            return new Shape(of(type.getSimpleName()), fields);
        }
    };

    private record Shape(long name, List<Field> fields) {}

    private ContentHash() {}

    public static long of(Object value) {
        return switch (value) {
            case null -> 0;
            case Long number -> number;
            case Integer number -> number;
            case byte[] bytes -> ofBytes(bytes);
            case long[] numbers -> Arrays.stream(numbers).reduce(numbers.length, ContentHash::mix);
            case String text -> ofBytes(text.getBytes(StandardCharsets.UTF_8));
            case Enum<?> constant -> of(constant.name());
            case Optional<?> optional -> optional.isEmpty() ? 0 : mix(1, of(optional.get()));
            case List<?> list -> ofList(list);
            case Set<?> set -> set.stream().mapToLong(each -> mix(1, of(each))).sum();
            case Map<?, ?> map ->
                map.entrySet().stream()
                        .mapToLong(entry -> mix(mix(1, of(entry.getKey())), of(entry.getValue())))
                        .sum();
            case Number _, Boolean _, Character _ -> of(value.toString());
            case Datum datum -> ofBytes(RowCodec.encode(new Object[] {datum}));
            case Record record -> ofRecord(record);
            default -> value.getClass().isArray() ? ofArray(value) : ofBytes(Codec.encode(value));
        };
    }

    private static long ofRecord(Record record) {
        Shape shape = SHAPES.get(record.getClass());
        long hash = shape.name;
        try {
            for (Field field : shape.fields) {
                Object value = field.get(record);
                // A release that lacks the component must come to the same hash.
                if (!Optional.empty().equals(value) || !field.isAnnotationPresent(Since.class)) {
                    hash = mix(hash, of(value));
                }
            }
        } catch (IllegalAccessException e) {
            throw new LinkageError("The field was made accessible", e);
        }
        return hash;
    }

    private static long ofList(List<?> list) {
        long hash = list.size();
        for (Object each : list) {
            hash = mix(hash, of(each));
        }
        return hash;
    }

    private static long ofArray(Object array) {
        int length = Array.getLength(array);
        long hash = length;
        for (int i = 0; i < length; i++) {
            hash = mix(hash, of(Array.get(array, i)));
        }
        return hash;
    }

    private static long ofBytes(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes);
        return (long) bytes.length << Integer.SIZE | checksum.getValue();
    }

    private static long mix(long hash, long next) {
        long mixed = (Long.rotateLeft(hash, 23) * 0x9E3779B97F4A7C15L + next + 1) * 0xBF58476D1CE4E5B9L;
        return mixed ^ mixed >>> Integer.SIZE;
    }

    private static Field fieldOf(Class<?> type, String name) {
        try {
            Field field = type.getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException e) {
            throw new LinkageError("A record has a field for each component", e);
        }
    }
}
