package dev.shunt.trace.files;

import dev.shunt.trace.RunSummary;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;

/** Where a run lies, and all that is known of it without reading its file. */
public record SavedRun(RunFile file, long offset, RunSummary summary) {
    public static SavedRun read(RunFile file, ByteReader in) {
        return new SavedRun(
                file,
                in.readVarLong(),
                new RunSummary(in.readVarLong(), in.readVarLong(), in.readVarLong(), in.readVarInt(), in.readInt()));
    }

    /** All but its file. */
    public void write(ByteWriter out) {
        out.writeVarLong(offset);
        out.writeVarLong(summary.rows());
        out.writeVarLong(summary.retractions());
        out.writeVarLong(summary.bytes());
        out.writeVarLong(summary.indexBytes());
        out.writeInt(summary.indexChecksum());
    }

    /** How much of its file it takes. */
    public long bytes() {
        return summary.bytes();
    }
}
