package dev.shunt.trace.files;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file that any threads read with {@code pread}. */
final class OpenFile {
    private final FileChannel channel;

    OpenFile(Path path) throws IOException {
        channel = FileChannel.open(path);
    }

    /** Returns false if the file has to be opened again, as after another reader was interrupted. */
    boolean tryRead(long offset, byte[] into, int at, int length) throws IOException {
        if (BlockCache.tryRead(this, offset, into, at, length)) {
            return true;
        }
        ByteBuffer buffer = ByteBuffer.wrap(into, at, length);
        try {
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, offset + buffer.position() - at) < 0) {
                    throw new EOFException();
                }
            }
            BlockCache.put(this, offset, into, at, length);
            return true;
        } catch (ClosedByInterruptException e) {
            throw e;
        } catch (ClosedChannelException _) {
            return false;
        }
    }

    void close() {
        try {
            channel.close();
        } catch (IOException _) {
            // Nothing was written, so nothing is lost.
        }
    }
}
