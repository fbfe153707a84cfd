package dev.shunt.engine.build;

import dev.shunt.storage.DiskShortage;
import dev.shunt.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** It has no name once it is open, so that not even a crash leaves it behind. */
public final class DiskSpillFile implements SpillFile {

    /** A node that cannot write its log exits. */
    private static final long BYTES_LEFT_TO_THE_LOG = 32 << 20;

    private final Path folder;
    private final FileChannel channel;
    private final AtomicLong size = new AtomicLong();

    public DiskSpillFile(Path folder) {
        this.folder = folder;
        try {
            channel = FileChannel.open(
                    folder.resolve("build-" + UUID.randomUUID()),
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    @Override
    public long append(byte[] bytes) {
        long start = size.getAndAdd(bytes.length);
        try {
            if (folder.toFile().getUsableSpace() < bytes.length + BYTES_LEFT_TO_THE_LOG) {
                throw new ReserveReachedException();
            }
            for (var buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
                channel.write(buffer, start + buffer.position());
            }
        } catch (IOException e) {
            throw failure(e);
        }
        return start;
    }

    @Override
    public byte[] read(long start, int length) {
        var buffer = ByteBuffer.allocate(length);
        try {
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, start + buffer.position()) < 0) {
                    throw new IOException("the file is cut short");
                }
            }
        } catch (IOException e) {
            throw failure(e);
        }
        return buffer.array();
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private StorageException failure(IOException cause) {
        return new StorageException("Cannot spill a backfill into " + folder + ": " + cause.getMessage(), cause, false);
    }

    /** Thrown in place of a write that would take the log's room. */
    public static final class ReserveReachedException extends IOException implements DiskShortage.Carrier {
        private static final long serialVersionUID = 1;

        public ReserveReachedException() {
            super("the disk is too full to spill to");
        }

        @Override
        public Optional<DiskShortage> diskShortage() {
            return Optional.of(DiskShortage.RESERVE_REACHED);
        }
    }
}
