package dev.shunt.trace.files;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Flushes a large file in small steps, as one great flush would hold up the log's own flushes on the same disk. */
public final class FlushedAsItGrows extends OutputStream {
    private final FileOutputStream file;
    private final DiskQueue disk;
    private int unflushed;

    public FlushedAsItGrows(FileOutputStream file, DiskQueue disk) {
        this.disk = disk;
        this.file = file;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            int step = Math.min(length - done, DiskQueue.STEP_BYTES - unflushed);
            file.write(bytes, offset + done, step);
            done += step;
            unflushed += step;
            if (unflushed == DiskQueue.STEP_BYTES) {
                sync();
            }
        }
    }

    void sync() throws IOException {
        disk.flush(unflushed, file.getFD()::sync);
        unflushed = 0;
    }
}
