package dev.shunt.session.write;

import dev.shunt.database.ScratchMap;
import dev.shunt.value.RowCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** What one statement has done to each key of its table: taken its old row away, given it a new one, or both. */
final class TouchedKeys implements AutoCloseable {
    private static final int VACATED = 1;
    private static final int OCCUPIED = 2;

    /** Each value is a byte of flags, and then the key's values if a row has moved to it. */
    private final ScratchMap keys;

    TouchedKeys(ScratchMap keys) {
        this.keys = keys;
    }

    boolean contains(byte[] key) {
        return keys.get(key) != null;
    }

    /** False if its old row was taken already. */
    boolean vacate(byte[] key) {
        return mark(key, VACATED, new byte[0]);
    }

    /** False if it has a new row already. */
    boolean occupy(byte[] key) {
        return mark(key, OCCUPIED, new byte[0]);
    }

    /** As {@link #occupy}, for a row that comes from another key. */
    boolean moveTo(byte[] key, List<Object> values) {
        return mark(key, OCCUPIED, RowCodec.encode(values.toArray()));
    }

    /** The values of the keys that rows have moved to, and that none has left. */
    Stream<List<Object>> newKeys() {
        return entries()
                .map(Map.Entry::getValue)
                .filter(value -> value[0] == OCCUPIED && value.length > 1)
                .map(value -> Arrays.asList(RowCodec.decode(Arrays.copyOfRange(value, 1, value.length))));
    }

    /** The keys that rows have left, and that none has come to. */
    Stream<byte[]> emptyKeys() {
        return entries().filter(entry -> entry.getValue()[0] == VACATED).map(Map.Entry::getKey);
    }

    @Override
    public void close() {
        keys.close();
    }

    private boolean mark(byte[] key, int flag, byte[] values) {
        byte[] before = keys.get(key);
        int flags = before == null ? 0 : before[0];
        if ((flags & flag) != 0) {
            return false;
        }
        keys.put(
                key,
                ByteBuffer.allocate(1 + values.length)
                        .put((byte) (flags | flag))
                        .put(values)
                        .array());
        return true;
    }

    private Stream<Map.Entry<byte[], byte[]>> entries() {
        return Stream.iterate(
                keys.ceiling(new byte[0]),
                Objects::nonNull,
                entry -> keys.ceiling(Arrays.copyOf(entry.getKey(), entry.getKey().length + 1)));
    }
}
