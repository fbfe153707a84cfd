package dev.shunt.engine.exchange;

import dev.shunt.value.ByteReader;

/** Packed tallies for one inlet. Each is its key and then its amounts, both after their length. */
@SuppressWarnings("ArrayRecordComponent") // Sections are never compared.
public record Section(byte[] bytes, int offset, int length, int tallies) {
    public ByteReader reader() {
        return new ByteReader(bytes, offset, length);
    }
}
