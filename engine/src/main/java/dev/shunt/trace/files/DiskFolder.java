package dev.shunt.trace.files;

import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A folder that exists. A file whose blocks have been read stays open until it is deleted or replaced. */
public final class DiskFolder implements Folder {
    private final Path path;
    private final Map<String, OpenFile> open = new ConcurrentHashMap<>();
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
    public synchronized void close() {
        closed = true;
        open.keySet().forEach(this::forget);
    }

    @Override
    public SortedSet<String> names() throws IOException {
        try (Stream<Path> files = Files.list(path())) {
            return files.map(file -> file.getFileName().toString()).collect(Collectors.toCollection(TreeSet::new));
        }
    }

    @Override
    public Output create(String name) throws IOException {
        forget(name);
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
    public void readBlock(String name, long offset, byte[] into, int at, int length) throws IOException {
        OpenFile file = open.get(name);
        while (file == null || !file.tryRead(offset, into, at, length)) {
            file = reopen(name, file);
        }
    }

    private synchronized OpenFile reopen(String name, OpenFile stale) throws IOException {
        if (open.get(name) == stale) {
            forget(name);
        }
        if (!open.containsKey(name)) {
            open.put(name, new OpenFile(path().resolve(name)));
        }
        return open.get(name);
    }

    private synchronized void forget(String name) {
        OpenFile file = open.remove(name);
        if (file != null) {
            file.close();
        }
    }

    @Override
    public void rename(String from, String to) throws IOException {
        Files.move(path().resolve(from), path().resolve(to), StandardCopyOption.ATOMIC_MOVE);
        forget(from);
        forget(to);
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(path().resolve(name));
        forget(name);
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
