package dev.shunt.engine.exchange;

import dev.shunt.engine.store.Tally;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;

/** Packed tallies for one inlet. Each is its key and then its amounts, both after their length. */
public record Section(byte[] bytes, int offset, int length, int tallies) {
    /** {@code tally} holds an entry's key, and after it the amounts. */
    static void write(ByteWriter out, ByteWriter tally, int keyLength) {
        out.writeVarLong(keyLength);
        out.writeBytes(tally.array(), 0, keyLength);
        out.writeVarLong(tally.size() - (long) keyLength);
        out.writeBytes(tally.array(), keyLength, tally.size() - keyLength);
    }

    /** Makes a buffer hold a tally as {@link #write} takes it. */
    static ByteWriter spell(Tally tally, ByteWriter buffer) {
        buffer.reset();
        buffer.writeBytes(tally.key());
        tally.writeTo(buffer);
        return buffer;
    }

    public ByteReader reader() {
        return new ByteReader(bytes, offset, length);
    }
}
