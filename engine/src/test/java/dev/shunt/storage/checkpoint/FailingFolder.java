package dev.shunt.storage.checkpoint;

import dev.shunt.trace.files.Folder;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A folder on the heap that is as unkind as its interface allows: a power cut keeps any subset of what was not flushed. */
public final class FailingFolder implements Folder {
    private static final class File {
        private byte[] bytes = {};
        private int flushed;
    }

    private final TreeMap<String, File> files = new TreeMap<>();
    private final List<Consumer<Map<String, File>>> unflushed = new ArrayList<>();
    private Map<String, File> flushed = Map.of();
    private long changesLeft = Long.MAX_VALUE;

    /** So many more writes, flushes, renames and deletions succeed, and all later ones fail. */
    public void failAfter(long changes) {
        changesLeft = changes;
    }

    /** What is there when the power is back. A file's tail may be cut short, or have its length but not its bytes. */
    public FailingFolder afterPowerCut(Random random) {
        var names = new TreeMap<>(flushed);
        unflushed.stream().filter(_ -> random.nextBoolean()).forEach(change -> change.accept(names));
        var next = new FailingFolder();
        names.forEach((name, file) -> {
            var kept = new File();
            int length = random.nextInt(file.flushed, file.bytes.length + 1);
            kept.bytes = Arrays.copyOf(Arrays.copyOf(file.bytes, random.nextBoolean() ? file.flushed : length), length);
            kept.flushed = length;
            next.files.put(name, kept);
        });
        next.flushed = new TreeMap<>(next.files);
        return next;
    }

    public void damage(String name, UnaryOperator<byte[]> harm) {
        File file = files.get(name);
        file.bytes = harm.apply(file.bytes.clone());
        file.flushed = file.bytes.length;
    }

    private void countChange() throws IOException {
        if (changesLeft-- <= 0) {
            throw new IOException("The disk has failed");
        }
    }

    private void changeNames(Consumer<Map<String, File>> change) throws IOException {
        countChange();
        change.accept(files);
        unflushed.add(change);
    }

    private File file(String name) throws NoSuchFileException {
        if (!files.containsKey(name)) {
            throw new NoSuchFileException(name);
        }
        return files.get(name);
    }

    @Override
    public SortedSet<String> names() {
        return new TreeSet<>(files.keySet());
    }

    @Override
    public Output create(String name) throws IOException {
        var file = new File();
        changeNames(names -> names.put(name, file));
        return new Output() {
            @Override
            public void append(byte[] more, int offset, int length) throws IOException {
                countChange();
                file.bytes = Arrays.copyOf(file.bytes, file.bytes.length + length);
                System.arraycopy(more, offset, file.bytes, file.bytes.length - length, length);
            }

            @Override
            public void sync() throws IOException {
                countChange();
                file.flushed = file.bytes.length;
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void sync(String name) throws IOException {
        countChange();
        file(name).flushed = file(name).bytes.length;
    }

    @Override
    public long size(String name) throws IOException {
        return file(name).bytes.length;
    }

    @Override
    public byte[] read(String name, long offset, int length) throws IOException {
        if (offset + length > size(name)) {
            throw new EOFException(name);
        }
        return Arrays.copyOfRange(file(name).bytes, (int) offset, (int) offset + length);
    }

    @Override
    public void rename(String from, String to) throws IOException {
        File file = file(from);
        changeNames(names -> {
            names.remove(from);
            names.put(to, file);
        });
    }

    @Override
    public void delete(String name) throws IOException {
        changeNames(names -> names.remove(name));
    }

    @Override
    public void sync() throws IOException {
        countChange();
        flushed = new TreeMap<>(files);
        unflushed.clear();
    }
}
