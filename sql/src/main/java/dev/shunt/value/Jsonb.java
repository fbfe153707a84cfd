package dev.shunt.value;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * A JSONB. A node is null for JSON's null, a {@code String}, a {@code BigDecimal}, a {@code Boolean}, a {@code List} of
 * nodes, or a map from {@link #newObject}. None is changed once it is part of a value.
 */
public record Jsonb(Object node) implements Datum {
    // The tags of nodes, in PostgreSQL's order. There, an empty array that is the whole value comes first of all.
    private static final int WHOLE_AND_EMPTY = 2;
    private static final int NULL = 3;
    private static final int STRING = 4;
    private static final int NUMBER = 5;
    private static final int BOOLEAN = 6;
    private static final int ARRAY = 7;
    private static final int OBJECT = 8;

    private static final Comparator<String> SHORTER_FIRST = Comparator.<String>comparingInt(
                    key -> key.getBytes(StandardCharsets.UTF_8).length)
            .thenComparing(Values::compare);

    /** An object without members, which keeps its keys in PostgreSQL's order. */
    public static Map<String, Object> newObject() {
        return new TreeMap<>(SHORTER_FIRST);
    }

    static Jsonb read(ByteReader in, Function<ByteReader, Object> scalar) {
        return new Jsonb(readNode(in, scalar));
    }

    @Override
    public DatumCodec codec() {
        return DatumCodec.JSONB;
    }

    @Override
    public String text(Zone zone) {
        return toString();
    }

    @Override
    public void write(ByteWriter out) {
        writeNode(out, node, RowCodec::write);
    }

    @Override
    public void writeKey(ByteWriter out) {
        if (List.of().equals(node)) {
            out.writeByte(WHOLE_AND_EMPTY);
        } else {
            writeNode(out, node, KeyCodec::write);
        }
    }

    @Override
    public String toString() {
        return JsonText.format(node);
    }

    private static void writeNode(ByteWriter out, Object node, BiConsumer<ByteWriter, Object> scalar) {
        switch (node) {
            case null -> out.writeByte(NULL);
            case List<?> elements -> {
                out.writeByte(ARRAY);
                scalar.accept(out, (long) elements.size());
                elements.forEach(element -> writeNode(out, element, scalar));
            }
            case Map<?, ?> members -> {
                out.writeByte(OBJECT);
                scalar.accept(out, (long) members.size());
                members.forEach((key, value) -> {
                    scalar.accept(out, key);
                    writeNode(out, value, scalar);
                });
            }
            case Object value -> {
                out.writeByte(value instanceof String ? STRING : value instanceof Boolean ? BOOLEAN : NUMBER);
                scalar.accept(out, value);
            }
        }
    }

    private static Object readNode(ByteReader in, Function<ByteReader, Object> scalar) {
        int tag = in.readByte();
        if (tag == ARRAY) {
            var elements = new ArrayList<>();
            for (long left = (Long) scalar.apply(in); left > 0; left--) {
                elements.add(readNode(in, scalar));
            }
            return elements;
        }
        if (tag == OBJECT) {
            Map<String, Object> members = newObject();
            for (long left = (Long) scalar.apply(in); left > 0; left--) {
                members.put((String) scalar.apply(in), readNode(in, scalar));
            }
            return members;
        }
        return tag == NULL ? null : tag == WHOLE_AND_EMPTY ? List.of() : scalar.apply(in);
    }
}
