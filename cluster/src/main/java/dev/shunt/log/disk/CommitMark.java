package dev.shunt.log.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Records, outside the log, an index up to which the log has been flushed and committed. The log cannot show that it has lost
 * its end, as a power cut leaves the same bytes. The mark only rises, unless the log is known to give up such entries.
 */
public final class CommitMark {
    private static final long NONE = -1;
    private static final int BYTES = Long.BYTES + Integer.BYTES;

    private final Path file;
    private volatile long written = NONE;
    private boolean nameIsFlushed;

    CommitMark(Path file) {
        this.file = file;
    }

    public boolean covers(long index) {
        return index <= written;
    }

    /** Returns once it is flushed. It is written in place, so it needs no room after the first time. */
    public synchronized void raiseTo(long committed) throws IOException {
        if (!covers(committed)) {
            write(committed);
        }
    }

    /** Writes a mark that covers nothing, unless there is a sound one. */
    synchronized void create() throws IOException {
        if (!load()) {
            write(NONE);
        }
    }

    private void write(long committed) throws IOException {
        try (var output = new RandomAccessFile(file.toFile(), "rwd")) {
            output.write(encode(committed));
            if (!nameIsFlushed) {
                output.setLength(BYTES);
                Durable.sync(file.getParent());
                nameIsFlushed = true;
            }
        }
        written = committed;
    }

    /** False if the mark is missing or damaged. It then covers nothing, and is written anew once the voter runs. */
    synchronized boolean load() throws IOException {
        byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        long index = bytes.length == BYTES ? ByteBuffer.wrap(bytes).getLong() : NONE;
        boolean sound = Arrays.equals(bytes, encode(index));
        written = sound ? index : NONE;
        nameIsFlushed &= sound;
        return sound;
    }

    /** For a log that is to end there: after a loss that has been recorded, or a vouch that gave up its history. */
    void clearIfBeyond(long last) throws IOException {
        if (covers(last + 1)) {
            synchronized (this) {
                write(NONE);
            }
        }
    }

    private static byte[] encode(long index) {
        ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(index);
        var checksum = new CRC32C();
        checksum.update(bytes.array(), 0, Long.BYTES);
        return bytes.putInt((int) checksum.getValue()).array();
    }
}
