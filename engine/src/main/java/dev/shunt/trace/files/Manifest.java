package dev.shunt.trace.files;

import dev.shunt.batch.BatchShape;
import dev.shunt.storage.CheckpointId;
import dev.shunt.trace.TraceId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** All of one shard at one checkpoint. Every byte of its files is under a checksum that it holds, or that leads back to it. */
public record Manifest(CheckpointId id, Map<TraceId, SavedTrace> traces) {
    public static final Manifest ORIGIN = new Manifest(CheckpointId.ORIGIN, Map.of());

    /** A file never changes, and its name is never used for other bytes of the same shard. */
    public record File(String name, long bytes, int checksum) {}

    /** @param runs the oldest first */
    public record SavedTrace(BatchShape shape, List<SavedRun> runs) {}

    /** A run's blocks lie from {@code offset} up to {@code indexOffset}, where the list of them follows. */
    public record SavedRun(File file, long offset, long indexOffset, int indexBytes, int indexChecksum) {}

    public Set<File> files() {
        return traces.values().stream()
                .flatMap(trace -> trace.runs.stream())
                .map(SavedRun::file)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }
}
