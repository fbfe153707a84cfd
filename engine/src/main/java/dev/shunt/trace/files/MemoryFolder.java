package dev.shunt.trace.files;

import dev.shunt.value.ByteWriter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** A folder on the heap, in which all that is written counts as flushed. */
public final class MemoryFolder implements Folder {
    private final SortedMap<String, ByteWriter> files = new TreeMap<>();

    /** The two share the bytes of the files that are there now. */
    public synchronized MemoryFolder copy() {
        var copy = new MemoryFolder();
        copy.files.putAll(files);
        return copy;
    }

    @Override
    public synchronized SortedSet<String> names() {
        return new TreeSet<>(files.keySet());
    }

    @Override
    public synchronized Output create(String name) {
        var file = new ByteWriter();
        files.put(name, file);
        return new Output() {
            @Override
            public void append(byte[] bytes, int offset, int length) {
                file.writeBytes(bytes, offset, length);
            }

            @Override
            public void sync() {}

            @Override
            public void close() {}
        };
    }

    private synchronized ByteWriter file(String name) throws NoSuchFileException {
        if (!files.containsKey(name)) {
            throw new NoSuchFileException(name);
        }
        return files.get(name);
    }

    @Override
    public long size(String name) throws IOException {
        return file(name).size();
    }

    @Override
    public byte[] read(String name, long offset, int length) throws IOException {
        ByteWriter file = file(name);
        if (offset + length > file.size()) {
            throw new EOFException(name);
        }
        return Arrays.copyOfRange(file.array(), (int) offset, (int) offset + length);
    }

    @Override
    public synchronized void rename(String from, String to) throws IOException {
        files.put(to, file(from));
        files.remove(from);
    }

    @Override
    public synchronized void delete(String name) {
        files.remove(name);
    }

    @Override
    public void sync(String name) {}

    @Override
    public void sync() {}
}
