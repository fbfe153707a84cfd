package dev.shunt.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * Stands in the log for the rows of a load.
 *
 * @param slices in order; no two files of one slice share a shard
 */
public record LoadManifest(long load, KeysWritten keys, List<List<LoadFile>> slices) {
    public Stream<LoadFile> files() {
        return slices.stream().flatMap(List::stream);
    }

    public List<Portion> portions() {
        return slices.stream()
                .map(slice -> new Portion(ChangeBlock.EMPTY, slice))
                .toList();
    }

    public long rows() {
        return files().mapToLong(LoadFile::rows).sum();
    }

    /** The same, with other holders. {@code files} has them by their numbers. */
    public LoadManifest heldAs(List<LoadFile> files) {
        return new LoadManifest(
                load,
                keys,
                slices.stream()
                        .map(slice -> slice.stream()
                                .map(file -> files.get(file.name().number()))
                                .toList())
                        .toList());
    }
}
