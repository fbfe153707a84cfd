package dev.shunt.value;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A JSONB. A node is null for JSON's null, a {@code String}, a {@code BigDecimal}, a {@code Boolean}, a {@code List} of
 * nodes, or a map from {@link #newObject}. None is changed once it is part of a value.
 */
public final class Jsonb implements Datum {
    // The tags of nodes, in PostgreSQL's order. There, an empty array that is the whole value comes first of all.
    private static final int WHOLE_AND_EMPTY = 2;
    private static final int NULL = 3;
    private static final int STRING = 4;
    private static final int NUMBER = 5;
    private static final int BOOLEAN = 6;
    private static final int ARRAY = 7;
    private static final int OBJECT = 8;

    private static final int BYTES_OF_AN_EMPTY_ARRAY = new Jsonb(List.of()).storedLength();

    private static final Comparator<String> SHORTER_FIRST =
            Comparator.<String>comparingInt(Jsonb::bytesOf).thenComparing(Values::compare);

    /** The root node, or a {@link Packed} one. */
    private final Object held;

    public Jsonb(Object node) {
        held = node;
    }

    /** An object without members, which keeps its keys in PostgreSQL's order. */
    public static Map<String, Object> newObject() {
        return new TreeMap<>(SHORTER_FIRST);
    }

    private static int bytesOf(String key) {
        for (int at = 0; at < key.length(); at++) {
            if (key.charAt(at) > Byte.MAX_VALUE) {
                return key.getBytes(StandardCharsets.UTF_8).length;
            }
        }
        return key.length();
    }

    /** An array or an object stays in its bytes, as most are only carried along, or asked for a few members. */
    static Jsonb read(ByteReader in) {
        return new Jsonb(
                switch (in.peekByte()) {
                    case ARRAY, OBJECT -> new Packed<>(in, bytes -> readNode(bytes, RowCodec::read));
                    case NULL -> null;
                    default -> {
                        in.skip(1);
                        yield RowCodec.read(in);
                    }
                });
    }

    /** An array that stays in its bytes. No element that is in its own is unpacked for it. There must be one at least. */
    public static Jsonb packedArrayOf(int size, Stream<Jsonb> elements) {
        var out = new ByteWriter();
        out.writeByte(ARRAY);
        RowCodec.write(out, (long) size);
        elements.forEach(element -> element.write(out));
        return read(new ByteReader(out.toByteArray()));
    }

    static Jsonb readKey(ByteReader in) {
        return new Jsonb(readNode(in, KeyCodec::read));
    }

    public Object node() {
        return held instanceof Packed<?> packed ? packed.unpacked() : held;
    }

    /** Null unless this is an object that has the key. Unpacks nothing. */
    public Jsonb member(String key) {
        if (!(held instanceof Packed<?> packed)) {
            return held instanceof Map<?, ?> members && members.containsKey(key) ? new Jsonb(members.get(key)) : null;
        }
        byte[] bytes = packed.bytes();
        byte[] sought = key.getBytes(StandardCharsets.UTF_8);
        var in = new ByteReader(bytes);
        for (long left = in.readByte() == OBJECT ? RowCodec.readLong(in) : 0; left > 0; left--) {
            int keyStart = RowCodec.startOfUtf8(bytes, in.position());
            RowCodec.skip(in);
            int start = in.position();
            skipNode(in);
            if (Arrays.equals(bytes, keyStart, start, sought, 0, sought.length)) {
                return read(new ByteReader(bytes, start, in.position() - start));
            }
        }
        return null;
    }

    /** A key has no tag, and comes before each node of an object. So each open container needs its own count. */
    private static void skipNode(ByteReader in) {
        int tag = in.readByte();
        if (tag != ARRAY && tag != OBJECT) {
            skipScalar(tag, in);
            return;
        }
        var open = new LongArrayList();
        long left = tag == OBJECT ? -RowCodec.readLong(in) : RowCodec.readLong(in);
        while (left != 0 || !open.isEmpty()) {
            if (left == 0) {
                left = open.popLong();
                continue;
            }
            // The members of an object are counted up to 0, and the elements of an array down.
            if (left < 0) {
                RowCodec.skip(in);
            }
            left -= Long.signum(left);
            tag = in.readByte();
            if (tag == ARRAY || tag == OBJECT) {
                open.push(left);
                left = tag == OBJECT ? -RowCodec.readLong(in) : RowCodec.readLong(in);
            } else {
                skipScalar(tag, in);
            }
        }
    }

    private static void skipScalar(int tag, ByteReader in) {
        if (tag != NULL) {
            RowCodec.skip(in);
        }
    }

    /** Unpacks nothing, so the visitor may be given an empty array or object for each real one. */
    void walk(JsonWalk visitor) {
        if (held instanceof Packed<?> packed) {
            walkStored(new ByteReader(packed.bytes()), RowCodec::read, visitor);
        } else {
            JsonWalk.over(held, visitor);
        }
    }

    /** How many bytes it is stored in. */
    public int storedLength() {
        return storedBytes().length;
    }

    long heapBytes() {
        return held instanceof Packed<?> packed ? packed.bytes().length : LongValues.heapBytes(held);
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
        if (held instanceof Packed<?> packed) {
            out.writeBytes(packed.bytes());
        } else {
            writeNode(out, held, RowCodec::write);
        }
    }

    @Override
    public void writeKey(ByteWriter out) {
        if (held instanceof Packed<?> packed && packed.bytes().length > BYTES_OF_AN_EMPTY_ARRAY) {
            writeKeyOfStored(out, packed.bytes());
        } else if (List.of().equals(node())) {
            out.writeByte(WHOLE_AND_EMPTY);
        } else {
            writeNode(out, node(), KeyCodec::write);
        }
    }

    /** Unpacks nothing. The two forms have the same tags, and differ only in the scalars between those. */
    private static void writeKeyOfStored(ByteWriter out, byte[] stored) {
        int[] copied = {0};
        walkStored(
                new ByteReader(stored),
                in -> {
                    out.writeBytes(stored, copied[0], in.position() - copied[0]);
                    Object scalar = RowCodec.read(in);
                    KeyCodec.write(out, scalar);
                    copied[0] = in.position();
                    return scalar;
                },
                _ -> {});
        out.writeBytes(stored, copied[0], stored.length - copied[0]);
    }

    @Override
    public String toString() {
        return JsonText.format(this);
    }

    /** A value has only one stored form. Lists and maps would compare themselves by recursion. */
    @Override
    public boolean equals(Object other) {
        return other instanceof Jsonb json && (this == other || Arrays.equals(storedBytes(), json.storedBytes()));
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(storedBytes());
    }

    private byte[] storedBytes() {
        if (held instanceof Packed<?> packed) {
            return packed.bytes();
        }
        var out = new ByteWriter();
        write(out);
        return out.toByteArray();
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
        walkStored(in, scalar, new JsonWalk() {
            private String nextKey;

            @Override
            public void node(Object node) {
                if (node instanceof List || node instanceof Map) {
                    tree.begin(nextKey, node instanceof Map);
                } else {
                    tree.add(nextKey, node);
                }
            }

            @Override
            public void part(String key, boolean first) {
                nextKey = key;
            }

            @Override
            public void end(Object container) {
                tree.end();
            }
        });
        return tree.root();
    }

    private static void walkStored(ByteReader in, Function<ByteReader, Object> scalar, JsonWalk visitor) {
        final class Open {
            final Object container;
            long partsLeft;

            Open(Object container, long parts) {
                this.container = container;
                partsLeft = parts;
            }
        }

        var open = new ArrayDeque<Open>();
        while (true) {
            int tag = in.readByte();
            boolean first = tag == ARRAY || tag == OBJECT || tag == WHOLE_AND_EMPTY;
            if (first) {
                open.push(new Open(
                        tag == OBJECT ? Map.of() : List.of(), tag == WHOLE_AND_EMPTY ? 0 : (Long) scalar.apply(in)));
                visitor.node(open.peek().container);
            } else {
                visitor.node(tag == NULL ? null : scalar.apply(in));
            }
            for (; !open.isEmpty() && open.peek().partsLeft <= 0; first = false) {
                visitor.end(open.pop().container);
            }
            if (open.isEmpty()) {
                return;
            }
            open.peek().partsLeft--;
            visitor.part(open.peek().container instanceof Map ? (String) scalar.apply(in) : null, first);
        }
    }
}
