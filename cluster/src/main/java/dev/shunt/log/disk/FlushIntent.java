package dev.shunt.log.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.shunt.trace.files.DiskQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notes on the disk which entries are about to be flushed together. A power cut can leave a hole in one and keep the next.
 * Without the note, that looks just like the later loss of an entry that was acknowledged.
 */
public final class FlushIntent {
    private static final Logger LOG = LoggerFactory.getLogger(FlushIntent.class);
    private static final int BYTES = 2 * Long.BYTES + Integer.BYTES;

    private final Path file;
    /** The last entry of the flush before, or a later one. */
    private long flushed = Long.MAX_VALUE;

    private volatile Span noted = Span.NONE;

    /** The indexes of entries, both included. */
    record Span(long first, long last) {
        static final Span NONE = new Span(0, -1);

        boolean holds(long index) {
            return first <= index && index <= last;
        }
    }

    FlushIntent(Path file) {
        this.file = file;
    }

    /** For just before the log is flushed up to this entry. */
    public synchronized void begin(long last) {
        if (last > flushed && last - flushed > 1) {
            write(new Span(flushed + 1, last), true);
        } else if (last < flushed && !noted.equals(Span.NONE)) {
            // The note is of entries that were flushed after their truncation was announced.
            write(Span.NONE, true);
        }
        flushed = last;
    }

    /** Whether there is a note of a flush that is over once this entry is flushed. */
    public boolean hasEndedAt(long index) {
        Span span = noted;
        return !span.equals(Span.NONE) && index >= span.last;
    }

    /** Takes the note back if its flush has ended. That need not be flushed: later entries void it too. */
    public synchronized void endedUpTo(long index) {
        if (hasEndedAt(index)) {
            write(Span.NONE, false);
        }
    }

    /** Other entries will take the indexes after this one, and the note must not pass for theirs. */
    synchronized void restartAfter(long index) {
        flushed = index;
        if (Files.exists(file)) {
            write(Span.NONE, true);
        }
    }

    synchronized void truncatedFrom(long index) {
        restartAfter(Math.min(flushed, index - 1));
    }

    /** What a crash left. */
    Span read() throws IOException {
        byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        if (bytes.length != BYTES) {
            return Span.NONE;
        }
        ByteBuffer input = ByteBuffer.wrap(bytes);
        var span = new Span(input.getLong(), input.getLong());
        return encode(span).equals(input.rewind()) ? span : Span.NONE;
    }

    /** The log goes on without a note, as when the disk is full. A tear then counts as damage. */
    private void write(Span span, boolean flush) {
        boolean isNew = !Files.exists(file);
        noted = span;
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
            channel.write(encode(span));
            if (flush) {
                DiskQueue.OF_NODE.flushUrgently(() -> channel.force(false));
            }
            if (isNew) {
                Durable.sync(file.getParent());
            }
        } catch (IOException e) {
            LOG.debug("Cannot write {}", file, e);
        }
    }

    private static ByteBuffer encode(Span span) {
        ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(span.first).putLong(span.last);
        var checksum = new CRC32C();
        checksum.update(bytes.array(), 0, bytes.position());
        return bytes.putInt((int) checksum.getValue()).flip();
    }
}
