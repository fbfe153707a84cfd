package dev.shunt.protocol;

import java.util.List;

/** A run of committed writes: first those that came through the log, and then those in the files. */
public record Portion(ChangeBlock changes, List<LoadFile> files) {
    public static final Portion EMPTY = new Portion(ChangeBlock.EMPTY, List.of());

    public long rows() {
        return changes.rows() + files.stream().mapToLong(LoadFile::rows).sum();
    }

    /** What it takes in the ledger. */
    public long bytes() {
        return changes.bytes().length + (long) files.size() * LoadFile.RECORD_BYTES;
    }
}
