package dev.shunt.trace;

import dev.shunt.value.ByteWriter;
import java.util.zip.CRC32C;

/** A part of a block, a filter or a piece of the index of a run: where it lies from the run's start, and its CRC32C. */
record Extent(long offset, int length, int checksum) {
    static final Extent NONE = new Extent(0, 0, 0);

    long end() {
        return offset + length;
    }

    void writeLengthAndChecksum(ByteWriter out) {
        out.writeVarLong(length);
        out.writeInt(checksum);
    }

    static int checksum(byte[] bytes, int from, int length) {
        var crc = new CRC32C();
        crc.update(bytes, from, length);
        return (int) crc.getValue();
    }
}
