package dev.shunt.storage.checkpoint;

import dev.shunt.codec.Codec;
import dev.shunt.storage.CheckpointId;
import dev.shunt.trace.files.CheckedFiles;
import dev.shunt.trace.files.Folder;
import dev.shunt.trace.files.RunFile;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * All of one shard at one checkpoint.
 *
 * @param sections they describe the spaces; a later one counts over an earlier one
 */
public record Manifest(CheckpointId id, List<RunFile> files, List<Section> sections) {
    public static final Manifest ORIGIN = new Manifest(CheckpointId.ORIGIN, List.of(), List.of());

    /** A part of one of the files. */
    public record Section(String file, long offset, int bytes, int checksum) {}

    public static Set<RunFile> filesOf(Collection<Manifest> manifests) {
        var files = new LinkedHashSet<RunFile>();
        manifests.forEach(manifest -> files.addAll(manifest.files));
        return files;
    }

    static Manifest read(CheckedFiles files, String name) {
        Folder folder = files.folder();
        byte[] head = files.reading(name, () -> folder.read(name, 0, Integer.BYTES + 1));
        int length = Math.toIntExact(files.reading(name, () -> folder.size(name))) - Integer.BYTES;
        return Codec.decode(files.read(name, Integer.BYTES, length, new ByteReader(head).readInt()), Manifest.class);
    }

    byte[] toBytes() {
        byte[] record = Codec.encode(this);
        var out = new ByteWriter();
        out.writeInt(CheckedFiles.checksum(record, 0, record.length));
        out.writeBytes(record);
        return out.toByteArray();
    }
}
