package dev.shunt.log.disk;

import static java.nio.file.StandardOpenOption.APPEND;

import dev.shunt.log.trust.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** The folder of snapshots. It keeps two, so that the older and the log can stand in for a damaged newer one. */
public final class Snapshots {
    private static final String PREFIX = "snapshot-";
    private static final int KEPT = 2;

    private final Path folder;

    Snapshots(Path folder) {
        this.folder = folder;
    }

    public SnapshotFile write(LogPosition last, LogEntryProto voters, SnapshotFile.Content state) throws IOException {
        Durable.createFolder(folder);
        Path draft = folder.resolve("writing");
        try {
            SnapshotFile.write(draft, last, voters, state);
            return publish(new SnapshotFile(draft, last, voters));
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Adds to the snapshot that is arriving from the leader. Offset 0 starts anew. */
    public void receive(long offset, byte[] bytes) throws IOException {
        Durable.createFolder(folder);
        if (offset == 0) {
            Files.write(arriving(), bytes);
        } else if (Files.size(arriving()) == offset) {
            Files.write(arriving(), bytes, APPEND);
        } else {
            throw new IOException("A piece of a snapshot came out of turn");
        }
    }

    /** The snapshot that has arrived, which counts only once it is published. */
    public SnapshotFile received() throws IOException {
        Durable.sync(arriving());
        return SnapshotFile.verify(arriving()).orElseThrow(() -> new IOException("A snapshot arrived damaged"));
    }

    public SnapshotFile publish(SnapshotFile draft) throws IOException {
        Path path = folder.resolve(PREFIX + "%020d".formatted(draft.last().index()));
        Durable.publish(draft.path(), path);
        for (Path old : newestFirst().stream().skip(KEPT).toList()) {
            Files.delete(old);
        }
        return new SnapshotFile(path, draft.last(), draft.voters());
    }

    /** The newest that is sound. Newer ones are handed to {@code damaged}. */
    Optional<SnapshotFile> newestSound(List<Path> damaged) throws IOException {
        for (Path path : newestFirst()) {
            Optional<SnapshotFile> sound = SnapshotFile.verify(path);
            if (sound.isPresent()) {
                return sound;
            }
            damaged.add(path);
        }
        return Optional.empty();
    }

    static long lastIndexOf(Path snapshot) {
        return Long.parseLong(snapshot.getFileName().toString().substring(PREFIX.length()));
    }

    /** Release 0.4 named them in the digits of its locale. */
    private List<Path> newestFirst() throws IOException {
        return Durable.list(folder).stream()
                .filter(path -> path.getFileName().toString().matches(PREFIX + "\\p{Nd}+"))
                .sorted(Comparator.comparingLong(Snapshots::lastIndexOf).reversed())
                .toList();
    }

    private Path arriving() {
        return folder.resolve("arriving");
    }
}
