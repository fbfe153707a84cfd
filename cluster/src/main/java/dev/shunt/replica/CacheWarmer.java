package dev.shunt.replica;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads files into the system's cache, which is empty after a reboot. A node's first epochs would otherwise fetch them a page fault at
 * a time, while all views wait. See journal/planned-handovers.md.
 */
final class CacheWarmer {
    private static final Logger LOG = LoggerFactory.getLogger(CacheWarmer.class);

    private final ByteBuffer buffer = ByteBuffer.allocateDirect(256 << 10);
    private final long mostBytes;
    private final long deadline;
    private long bytesRead;

    CacheWarmer(long mostBytes, Duration longest) {
        this.mostBytes = mostBytes;
        deadline = System.nanoTime() + longest.toNanos();
    }

    /** Small files go first, as every lookup passes through the newest runs. An interrupt ends it. Returns how many bytes it read. */
    long read(Map<Path, Long> sizes) {
        sizes.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .takeWhile(_ -> mayGoOn())
                .forEach(file -> read(file.getKey()));
        return bytesRead;
    }

    private void read(Path file) {
        try (var channel = FileChannel.open(file)) {
            while (mayGoOn() && channel.read(buffer.clear()) >= 0) {
                bytesRead += buffer.position();
            }
        } catch (IOException e) {
            // A checkpoint may have deleted it. Damage is left to those who use or scrub the file.
            LOG.debug("could not read {} ahead", file, e);
        }
    }

    private boolean mayGoOn() {
        return bytesRead < mostBytes
                && System.nanoTime() - deadline < 0
                && !Thread.currentThread().isInterrupted();
    }
}
