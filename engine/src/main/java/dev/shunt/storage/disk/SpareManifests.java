package dev.shunt.storage.disk;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.shunt.storage.CheckpointId;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Second copies of the two things without which no row of a replica can be used: RocksDB's list of its files, and the
 * checkpoint that they hold. The files do not show which of them count, or that none is missing.
 *
 * <p>The copies are read only for a {@link DamagedDatabase}, and may be out of date, so they are never flushed. RocksDB only
 * appends to its list, so any start of that describes an earlier state in full.
 */
final class SpareManifests {
    private static final Logger LOG = LoggerFactory.getLogger(SpareManifests.class);
    private static final String PREFIX = "spare-";
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final Path folder;

    SpareManifests(Path folder) {
        this.folder = folder;
    }

    /** {@code sequence} is RocksDB's last sequence number, which each later checkpoint raises. */
    void keep(CheckpointManifest checkpoint, long sequence) {
        try {
            keepList();
            keepCheckpoint(checkpoint, sequence);
        } catch (IOException e) {
            LOG.debug("Cannot write the spare manifests in {}", folder, e);
        }
    }

    private void keepList() throws IOException {
        String name = RocksManifest.nameIn(folder).orElseThrow(() -> new IOException("It names no MANIFEST"));
        Path spare = folder.resolve(PREFIX + name);
        if (!Files.exists(spare)) {
            for (Path earlier : spareLists()) {
                Files.delete(earlier);
            }
        }
        try (InputStream input = Files.newInputStream(folder.resolve(name));
                OutputStream output = Files.newOutputStream(spare, CREATE, APPEND)) {
            input.skipNBytes(Files.size(spare));
            input.transferTo(output);
        }
    }

    private void keepCheckpoint(CheckpointManifest checkpoint, long sequence) throws IOException {
        byte[] encoded = checkpoint.encode();
        ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + Long.BYTES + encoded.length);
        bytes.putInt(0).putInt(bytes.capacity()).putLong(sequence).put(encoded);
        bytes.putInt(0, checksum(bytes.array(), bytes.capacity()));
        // The first checkpoint does not raise the sequence number.
        if (!checkpoint.id().equals(CheckpointId.ORIGIN)) {
            Files.write(spareCheckpoint(), bytes.array(), CREATE, WRITE);
        }
    }

    /** The checkpoint of a database with this last sequence number, if it was kept. */
    Optional<CheckpointManifest> checkpointAt(long sequence) throws IOException {
        byte[] bytes = readIfThere(spareCheckpoint());
        int start = HEADER_BYTES + Long.BYTES;
        if (bytes.length < start) {
            return Optional.empty();
        }
        ByteBuffer input = ByteBuffer.wrap(bytes);
        int checksum = input.getInt();
        int end = input.getInt();
        return end >= start && end <= bytes.length && checksum == checksum(bytes, end) && input.getLong() == sequence
                ? Optional.of(CheckpointManifest.decode(Arrays.copyOfRange(bytes, start, end)))
                : Optional.empty();
    }

    /** The lists of files that are worth trying: the one in use, the spare with what was appended since, and the spare alone. */
    List<FileList> lists() throws IOException {
        var lists = new ArrayList<FileList>();
        Optional<String> inUse = RocksManifest.nameIn(folder);
        if (inUse.isPresent()) {
            lists.add(new FileList(inUse.get(), readIfThere(folder.resolve(inUse.get()))));
        }
        for (Path path : spareLists()) {
            String name = path.getFileName().toString().substring(PREFIX.length());
            byte[] spare = Files.readAllBytes(path);
            byte[] mended = readIfThere(folder.resolve(name));
            if (mended.length > spare.length) {
                System.arraycopy(spare, 0, mended, 0, spare.length);
                lists.add(new FileList(name, mended));
            }
            lists.add(new FileList(name, spare));
        }
        return lists;
    }

    /** Only for a copy of a replica. */
    void use(FileList list) throws IOException {
        Files.write(folder.resolve(list.name), list.bytes);
        Files.writeString(folder.resolve("CURRENT"), list.name + "\n");
    }

    record FileList(String name, byte[] bytes) {}

    private List<Path> spareLists() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().matches(PREFIX + "MANIFEST-\\d+"))
                    .toList();
        }
    }

    private Path spareCheckpoint() {
        return folder.resolve(PREFIX + "checkpoint");
    }

    private static byte[] readIfThere(Path file) throws IOException {
        return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    }

    private static int checksum(byte[] bytes, int end) {
        var checksum = new CRC32C();
        checksum.update(bytes, Integer.BYTES, end - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
