package dev.shunt.trace.files;

import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A folder that exists. A file whose blocks have been read stays mapped until it is deleted or replaced. */
public final class DiskFolder implements Folder {
    private final Path path;
    private final Map<String, MappedFile> open = new ConcurrentHashMap<>();
    private final AtomicInteger readersAround = new AtomicInteger();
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
        return create(name, stream -> new FlushedAsItGrows(stream, DiskQueue.OF_NODE));
    }

    @Override
    public Output createTemporary(String name) throws IOException {
        return create(name, stream -> stream);
    }

    private Output create(String name, Function<FileOutputStream, OutputStream> pacing) throws IOException {
        forget(name);
        var stream = new FileOutputStream(path().resolve(name).toFile());
        OutputStream paced = pacing.apply(stream);
        return new Output() {
            @Override
            public void append(byte[] bytes, int offset, int length) throws IOException {
                paced.write(bytes, offset, length);
            }

            @Override
            public void sync() throws IOException {
                if (paced instanceof FlushedAsItGrows steps) {
                    steps.sync();
                } else {
                    stream.getFD().sync();
                }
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
    public void readBlocks(String name, long[] offsets, int[] lengths, int count, byte[] into, int at)
            throws IOException {
        long end = MappedFile.endOf(offsets, lengths, count);
        MappedFile file = open.get(name);
        if (file == null || end > file.size()) {
            file = map(name, end);
        }
        while (!file.tryRead(offsets, lengths, count, into, at)) {
            file = map(name, end);
        }
    }

    @Override
    public void willRead(String name, long[] offsets, int[] lengths, int count) {
        MappedFile file = open.get(name);
        if (file != null) {
            file.willRead(offsets, lengths, count);
        }
    }

    @Override
    public boolean isCold(String name) {
        MappedFile file = open.get(name);
        return file != null && file.isCold();
    }

    @Override
    public byte[] readInPassing(String name, long offset, int length, IntConsumer beforeTheDisk) throws IOException {
        Path file = path().resolve(name);
        try (var cached = new CachedFile(file)) {
            int missing = offset + length > cached.size() ? 0 : (int) cached.missingBytes(offset, length);
            if (missing == 0) {
                return read(name, offset, length);
            }
            beforeTheDisk.accept(missing);
            cached.bringIn(offset, length);
            byte[] bytes = read(name, offset, length);
            Mappings.dropFromCache(file, offset, length);
            return bytes;
        }
    }

    @Override
    public void dropFromCache(String name) {
        Mappings.dropFromCache(path.resolve(name), 0, 0);
    }

    @Override
    public ColdReads.Period readAround() {
        ColdReads.Period ofNode = ColdReads.OF_NODE.begin();
        readersAround.incrementAndGet();
        return () -> {
            readersAround.decrementAndGet();
            ofNode.close();
        };
    }

    @Override
    public Map<String, Long> lookups() {
        var lookups = new TreeMap<String, Long>();
        open.forEach((name, file) -> lookups.put(name, file.lookups()));
        return lookups;
    }

    /** A file that was too short when it was last mapped is mapped again. */
    private synchronized MappedFile map(String name, long neededBytes) throws IOException {
        MappedFile file = open.get(name);
        if (file == null || file.size() < neededBytes) {
            forget(name);
            file = new MappedFile(path().resolve(name), () -> readersAround.get() > 0);
            open.put(name, file);
        }
        return file;
    }

    private synchronized void forget(String name) {
        MappedFile file = open.remove(name);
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
        Path file = path().resolve(name);
        DiskQueue.OF_NODE.delete(file.toFile().length(), () -> {
            Files.deleteIfExists(file);
            forget(name);
        });
    }

    @Override
    public void sync(String name) throws IOException {
        Path file = path().resolve(name);
        DiskQueue.OF_NODE.flush(Files.size(file), () -> flush(file));
    }

    @Override
    public void sync() throws IOException {
        flush(path());
    }

    @Override
    public Runnable deferral() {
        return DiskQueue.OF_NODE.deferral();
    }

    private static void flush(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
