package dev.shunt.engine.table;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The directory's entry for one block, which covers the keys after the fence of the one before, up to its own.
 *
 * @param fence null for the last block, which covers all further keys
 * @param rows how many the block has; with none, there is no block
 * @param pending at least as many as there are pending changes
 * @param filtered whether the block has a {@link KeyFilter}
 * @param greatest no key in the block or pending for it is greater, so new keys at a table's end need no reading
 */
record Listing(byte[] fence, long number, int rows, int pending, boolean filtered, byte[] greatest) {
    /** All the directory's keys start with this. Storage takes a scan with no prefix to be long, and caches none of it. */
    static final byte[] PREFIX = {0};

    /** Stands in for the last block while there is none. */
    static final Listing NONE = new Listing(null, 0, 0, 0, false, new byte[0]);

    private static final byte[] LAST = {0, 1};

    /** The listing that covers a key is the first from here on. */
    static byte[] positionOf(byte[] key) {
        var position = new byte[LAST.length + key.length];
        System.arraycopy(key, 0, position, LAST.length, key.length);
        return position;
    }

    static Listing decode(byte[] position, byte[] value) {
        var in = new ByteReader(value);
        return new Listing(
                Arrays.equals(position, LAST) ? null : Arrays.copyOfRange(position, LAST.length, position.length),
                in.readVarLong(),
                in.readVarInt(),
                in.readVarInt(),
                in.readByte() != 0,
                in.readBytes(in.remaining()));
    }

    byte[] position() {
        return fence == null ? LAST.clone() : positionOf(fence);
    }

    byte[] encode() {
        var out = new ByteWriter();
        out.writeVarLong(number);
        out.writeVarLong(rows);
        out.writeVarLong(pending);
        out.writeByte(filtered ? 1 : 0);
        out.writeBytes(greatest);
        return out.toByteArray();
    }

    boolean endsBefore(byte[] key) {
        return fence != null && Arrays.compareUnsigned(fence, key) < 0;
    }

    boolean mayHold(byte[] key) {
        return rows > 0 && Arrays.compareUnsigned(key, greatest) <= 0;
    }

    byte[] blockKey() {
        return pendingKey(new byte[0]);
    }

    byte[] pendingKey(byte[] key) {
        return ByteBuffer.allocate(Long.BYTES + key.length)
                .putLong(number)
                .put(key)
                .array();
    }

    static byte[] primaryKey(byte[] pendingKey) {
        return Arrays.copyOfRange(pendingKey, Long.BYTES, pendingKey.length);
    }
}
