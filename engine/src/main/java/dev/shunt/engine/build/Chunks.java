package dev.shunt.engine.build;

import dev.shunt.storage.StorageException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/** One backfill's packed rows on one node: on the heap while the node's share lasts, and then in a file. Safe from any thread. */
final class Chunks implements AutoCloseable {
    /** It is taken once. */
    static final class Chunk {
        final int length;
        private byte[] bytes;
        private long start;
        private long checksum;

        private Chunk(int length) {
            this.length = length;
        }
    }

    private final BuildResources resources;
    private final AtomicLong heldByNode;
    private long held;
    private SpillFile file;
    private boolean closed;

    Chunks(BuildResources resources, AtomicLong heldByNode) {
        this.resources = resources;
        this.heldByNode = heldByNode;
    }

    Chunk put(byte[] bytes) {
        var chunk = new Chunk(bytes.length);
        if (heldByNode.get() + bytes.length <= resources.chunkBytes()) {
            chunk.bytes = bytes;
            charge(bytes.length);
        } else {
            chunk.checksum = checksumOf(bytes);
            chunk.start = file().append(bytes);
        }
        return chunk;
    }

    byte[] take(Chunk chunk) {
        byte[] bytes = read(chunk);
        if (chunk.bytes != null) {
            chunk.bytes = null;
            charge(-bytes.length);
        }
        return bytes;
    }

    /** Leaves it to be taken later. */
    byte[] read(Chunk chunk) {
        if (chunk.bytes != null) {
            return chunk.bytes;
        }
        byte[] bytes = file().read(chunk.start, chunk.length);
        if (checksumOf(bytes) != chunk.checksum) {
            throw new StorageException("A backfill's rows were damaged on the disk to which they were spilled");
        }
        return bytes;
    }

    private synchronized void charge(long bytes) {
        if (!closed) {
            held += bytes;
            heldByNode.addAndGet(bytes);
        }
    }

    private synchronized SpillFile file() {
        if (closed) {
            throw new CancellationException("The backfill has ended");
        }
        file = file == null ? resources.spillFiles().get() : file;
        return file;
    }

    private static long checksumOf(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes);
        return checksum.getValue();
    }

    @Override
    public synchronized void close() {
        charge(-held);
        closed = true;
        if (file != null) {
            file.close();
        }
    }
}
