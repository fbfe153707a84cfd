package dev.shunt.trace.files;

import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A folder that exists. It keeps no file open, as interrupting one reader of a shared channel would close that for all. */
public final class DiskFolder implements Folder {
    private final Path path;
    private volatile boolean closed;

    public DiskFolder(Path path) {
        this.path = path;
    }

    /** Once it is closed, another may have taken its place. */
    private Path path() throws IOException {
        if (closed) {
            throw new IOException(path + " is closed");
        }
        return path;
    }

    @Override
    public void close() {
        closed = true;
    }

    @Override
    public SortedSet<String> names() throws IOException {
        try (Stream<Path> files = Files.list(path())) {
            return files.map(file -> file.getFileName().toString()).collect(Collectors.toCollection(TreeSet::new));
        }
    }

    @Override
    public Output create(String name) throws IOException {
        var stream = new FileOutputStream(path().resolve(name).toFile());
        return new Output() {
            @Override
            public void append(byte[] bytes, int offset, int length) throws IOException {
                stream.write(bytes, offset, length);
            }

            @Override
            public void sync() throws IOException {
                stream.getFD().sync();
            }

            @Override
            public void close() throws IOException {
                stream.close();
            }
        };
    }

    @Override
    public long size(String name) throws IOException {
        return Files.size(path().resolve(name));
    }

    @Override
    public byte[] read(String name, long offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        try (FileChannel channel = FileChannel.open(path().resolve(name))) {
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, offset + buffer.position()) < 0) {
                    throw new EOFException(name);
                }
            }
        }
        return buffer.array();
    }

    @Override
    public void rename(String from, String to) throws IOException {
        Files.move(path().resolve(from), path().resolve(to), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(path().resolve(name));
    }

    @Override
    public void sync(String name) throws IOException {
        flush(path().resolve(name));
    }

    @Override
    public void sync() throws IOException {
        flush(path());
    }

    private static void flush(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
