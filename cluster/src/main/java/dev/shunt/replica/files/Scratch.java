package dev.shunt.replica.files;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A folder for whatever is not yet whole or is half deleted. It is emptied at every start, so crashes leave nothing. */
public final class Scratch {
    private static final Logger LOG = LoggerFactory.getLogger(Scratch.class);

    private final Path folder;
    private final AtomicLong names = new AtomicLong();

    public Scratch(Path folder) throws IOException {
        this.folder = folder;
        Disk.createFolder(folder);
        for (Path leftOver : Disk.list(folder)) {
            // Earlier releases also took folders that others use.
            if (leftOver.getFileName().toString().matches("\\d+")) {
                Disk.delete(leftOver);
            }
        }
    }

    /** A path at which nothing exists. Closing it deletes whatever is there by then. */
    public Place newPlace() {
        return new Place(folder.resolve(Long.toString(names.incrementAndGet())));
    }

    /** Deletes a folder elsewhere so that a crash leaves all of it or nothing. */
    public void discard(Path path) throws IOException {
        try (Place place = newPlace()) {
            Disk.move(path, place.path());
            Disk.flush(path.getParent());
        }
    }

    public static SqlException noRoom(Exception cause) {
        return new SqlException(
                SqlState.DISK_FULL,
                "the write was not committed: its node cannot keep its keys on disk: " + cause.getMessage());
    }

    public record Place(Path path) implements AutoCloseable {
        @Override
        public void close() {
            try {
                Disk.delete(path);
            } catch (IOException e) {
                LOG.warn("Cannot delete {}, which stays until the next start", path, e);
            }
        }
    }
}
