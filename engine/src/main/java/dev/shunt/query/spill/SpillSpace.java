package dev.shunt.query.spill;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** A node's disk, as far as queries may use it. Safe from any thread. */
public final class SpillSpace {
    private final Path folder;
    private final AtomicLong heldBytes = new AtomicLong();

    public SpillSpace(Path folder) {
        this.folder = folder;
    }

    public long heldBytes() {
        return heldBytes.get();
    }

    /** The file has no name once it is open, so that not even a crash leaves it behind. */
    FileChannel open() throws IOException {
        return FileChannel.open(
                folder.resolve("spill-" + UUID.randomUUID()),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** The shards share this disk, so at least half of what would be free stays so. */
    void take(long bytes) throws IOException {
        if (heldBytes.get() + bytes > Files.getFileStore(folder).getUsableSpace()) {
            throw new SqlException(SqlState.DISK_FULL, "its rows need more than half of this node's free disk");
        }
        heldBytes.addAndGet(bytes);
    }

    void release(long bytes) {
        heldBytes.addAndGet(-bytes);
    }
}
