package dev.shunt.log.disk;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Flushes a large file in small steps, as one great flush would hold up the log's own flushes on the same disk. */
final class FlushedAsItGrows extends OutputStream {
    private static final int STEP_BYTES = 2 << 20;

    private final FileChannel file;
    private int unflushed;

    FlushedAsItGrows(FileChannel file) {
        this.file = file;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            int written = file.write(ByteBuffer.wrap(bytes, offset + done, Math.min(length - done, STEP_BYTES)));
            done += written;
            unflushed += written;
            if (unflushed >= STEP_BYTES) {
                file.force(false);
                unflushed = 0;
            }
        }
    }
}
