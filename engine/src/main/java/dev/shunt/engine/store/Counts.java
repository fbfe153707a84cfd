package dev.shunt.engine.store;

import dev.shunt.storage.ShardState;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;

/** Spaces that map keys to signed counts. */
final class Counts {
    /** Nearly every count is one, so that is stored as no bytes at all. */
    private static final byte[] ONE = {};

    private Counts() {}

    /** The count in a stored value, which is null if the key is absent. */
    static long of(byte[] value) {
        if (value == null) {
            return 0;
        }
        return value.length == 0 ? 1 : new ByteReader(value).readSignedVarLong();
    }

    static void store(ShardState state, int space, byte[] key, long count) {
        if (count == 0) {
            state.delete(space, key);
        } else {
            state.put(space, key, encode(count));
        }
    }

    static byte[] encode(long count) {
        if (count == 1) {
            return ONE;
        }
        ByteWriter writer = new ByteWriter();
        writer.writeSignedVarLong(count);
        return writer.toByteArray();
    }
}
