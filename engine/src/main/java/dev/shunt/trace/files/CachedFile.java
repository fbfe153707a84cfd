package dev.shunt.trace.files;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** One file in the system's cache, for one thread. Offsets are multiples of the page size. Its mapping is only asked, and never touched. */
public final class CachedFile implements AutoCloseable {
    /** A disk may answer requests of this size in any order. */
    private static final int STEP_BYTES = 32 << 10;

    private final ByteBuffer oneByte = ByteBuffer.allocate(1);
    private final FileChannel channel;
    private final MemorySegment mapped;

    public CachedFile(Path path) throws IOException {
        mapped = Mappings.map(path);
        try {
            channel = FileChannel.open(path);
        } catch (IOException e) {
            Mappings.unmap(mapped);
            throw e;
        }
    }

    public long size() {
        return mapped.byteSize();
    }

    public long missingBytes(long offset, int length) {
        return Mappings.missingBytes(mapped.asSlice(offset, length));
    }

    /** Waits for these bytes, and reads no others. A plain read would queue megabytes more, behind which each lookup had to wait. */
    public void bringIn(long offset, int length) throws IOException {
        Mappings.readAhead(mapped.address() + offset, length);
        for (long page = offset; page < offset + length; page += STEP_BYTES) {
            channel.read(oneByte.clear(), Math.min(page + STEP_BYTES, offset + length) - 1);
        }
    }

    @Override
    public void close() throws IOException {
        Mappings.unmap(mapped);
        channel.close();
    }
}
