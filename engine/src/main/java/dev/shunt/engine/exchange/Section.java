package dev.shunt.engine.exchange;

import dev.shunt.engine.store.PartialAggregate;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;

/** Packed partial aggregates for one inlet. Each is its key and then its amounts, both after their length. */
public record Section(byte[] bytes, int offset, int length, int partials) {
    /** {@code partial} holds an entry's key, and after it the amounts. */
    static void write(ByteWriter out, ByteWriter partial, int keyLength) {
        out.writeVarLong(keyLength);
        out.writeBytes(partial.array(), 0, keyLength);
        out.writeVarLong(partial.size() - (long) keyLength);
        out.writeBytes(partial.array(), keyLength, partial.size() - keyLength);
    }

    /** Makes a buffer hold a partial aggregate as {@link #write} takes it. */
    static ByteWriter spell(PartialAggregate partial, ByteWriter buffer) {
        buffer.reset();
        buffer.writeBytes(partial.key());
        partial.writeTo(buffer);
        return buffer;
    }

    public ByteReader reader() {
        return new ByteReader(bytes, offset, length);
    }
}
