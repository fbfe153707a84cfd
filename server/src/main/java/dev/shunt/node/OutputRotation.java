package dev.shunt.node;

import dev.shunt.loop.EventLoop;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the file that {@code shunt up} has a node append its output to. The JVM writes there too, and cannot be given
 * another file, so a full one is copied aside and emptied.
 */
record OutputRotation(Path file, long mostBytes) {
    private static final Logger LOG = LoggerFactory.getLogger(OutputRotation.class);
    private static final Duration EVERY = Duration.ofSeconds(5);

    void repeatOn(EventLoop loop) {
        try {
            rotateIfFull();
        } catch (IOException e) {
            LOG.warn("could not rotate {}: {}", file, e.toString());
        }
        loop.schedule(EVERY, () -> repeatOn(loop));
    }

    /** The file is emptied even if there is no room for its copy. */
    void rotateIfFull() throws IOException {
        if (!Files.exists(file) || Files.size(file) <= mostBytes) {
            return;
        }
        // The logger holds this lock for each line, so none falls between the copy and the cut.
        synchronized (System.err) {
            try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                try {
                    Files.copy(
                            file, file.resolveSibling(file.getFileName() + ".1"), StandardCopyOption.REPLACE_EXISTING);
                } finally {
                    channel.truncate(0);
                }
            }
        }
    }
}
