package dev.shunt.trace;

import dev.shunt.value.ByteWriter;
import java.util.zip.CRC32C;

/** A block, a filter or a part of the index of a run: where it lies from the run's start, and its CRC32C. */
record Extent(long offset, int length, int checksum) {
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
