package dev.shunt.trace.files;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;

/** A run's blocks lie from {@code offset} up to {@code indexOffset}, where the list of them follows. */
public record SavedRun(RunFile file, long offset, long indexOffset, int indexBytes, int indexChecksum) {
    public static SavedRun read(RunFile file, ByteReader in) {
        return new SavedRun(file, in.readVarLong(), in.readVarLong(), in.readVarInt(), in.readInt());
    }

    /** All but its file. */
    public void write(ByteWriter out) {
        out.writeVarLong(offset);
        out.writeVarLong(indexOffset);
        out.writeVarLong(indexBytes);
        out.writeInt(indexChecksum);
    }

    /** How much of its file it takes. */
    public long bytes() {
        return indexOffset + indexBytes - offset;
    }
}
