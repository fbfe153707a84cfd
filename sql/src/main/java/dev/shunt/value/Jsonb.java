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
    /** Never stored. */
    private static final int END = -1;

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

    /** Lists and maps would compare themselves by recursion. */
    @Override
    public boolean equals(Object other) {
        return other instanceof Jsonb json && (this == other || flattened().equals(json.flattened()));
    }

    @Override
    public int hashCode() {
        return flattened().hashCode();
    }

    /** The keys and scalars in order, with a tag for the start of each array and object, and one for its end. */
    private List<Object> flattened() {
        var parts = new ArrayList<>();
        JsonWalk.over(node, new JsonWalk() {
            @Override
            public void node(Object part) {
                parts.add(part instanceof List ? (Object) ARRAY : part instanceof Map ? (Object) OBJECT : part);
            }

            @Override
            public void part(String key, boolean first) {
                if (key != null) {
                    parts.add(key);
                }
            }

            @Override
            public void end(Object container) {
                parts.add(END);
            }
        });
        return parts;
    }

    private static void writeNode(ByteWriter out, Object root, BiConsumer<ByteWriter, Object> scalar) {
        JsonWalk.over(root, new JsonWalk() {
            @Override
            public void node(Object node) {
                switch (node) {
                    case null -> out.writeByte(NULL);
                    case List<?> elements -> write(ARRAY, (long) elements.size());
                    case Map<?, ?> members -> write(OBJECT, (long) members.size());
                    case Object value ->
                        write(value instanceof String ? STRING : value instanceof Boolean ? BOOLEAN : NUMBER, value);
                }
            }

            @Override
            public void part(String key, boolean first) {
                if (key != null) {
                    scalar.accept(out, key);
                }
            }

            private void write(int tag, Object value) {
                out.writeByte(tag);
                scalar.accept(out, value);
            }
        });
    }

    private static Object readNode(ByteReader in, Function<ByteReader, Object> scalar) {
        var tree = new JsonBuilder();
        do {
            String key = tree.isInObject() ? (String) scalar.apply(in) : null;
            int tag = in.readByte();
            if (tag == ARRAY || tag == OBJECT) {
                tree.begin(key, tag == OBJECT, (Long) scalar.apply(in));
            } else {
                tree.add(key, tag == NULL ? null : tag == WHOLE_AND_EMPTY ? List.of() : scalar.apply(in));
            }
            tree.endFull();
        } while (!tree.isDone());
        return tree.root();
    }
}
