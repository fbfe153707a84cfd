package dev.shunt.load;

import dev.shunt.replica.files.Scratch;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Any number of hashes, in a temporary file. They are first added, and then read through the page cache. */
public final class HashFile implements KeyHashes {
    private final Scratch.Place place;
    private final ByteBuffer buffer = ByteBuffer.allocate(64 << 10).order(ByteOrder.nativeOrder());
    private final Arena arena = Arena.ofShared();
    private MemorySegment hashes = MemorySegment.NULL;
    private int count;

    public HashFile(Scratch scratch) {
        place = scratch.newPlace();
    }

    @Override
    public void add(long hash) {
        if (!buffer.hasRemaining()) {
            flush();
        }
        buffer.putLong(hash);
        count = Math.incrementExact(count);
    }

    @Override
    public void sort() {
        map();
        it.unimi.dsi.fastutil.Arrays.quickSort(0, count, (i, j) -> Long.compare(get(i), get(j)), this::swap);
    }

    @Override
    public boolean contains(long hash) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (get(middle) < hash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < count && get(low) == hash;
    }

    /** Ends the adding. */
    public LongStream stream() {
        map();
        return IntStream.range(0, count).mapToLong(this::get);
    }

    @Override
    public void close() {
        arena.close();
        place.close();
    }

    private long get(int index) {
        return hashes.getAtIndex(ValueLayout.JAVA_LONG, index);
    }

    private void swap(int first, int second) {
        long former = get(first);
        hashes.setAtIndex(ValueLayout.JAVA_LONG, first, get(second));
        hashes.setAtIndex(ValueLayout.JAVA_LONG, second, former);
    }

    private void flush() {
        try (var output = new FileOutputStream(place.path().toFile(), true)) {
            output.write(buffer.array(), 0, buffer.position());
            buffer.clear();
        } catch (IOException e) {
            throw Scratch.noRoom(e);
        }
    }

    private void map() {
        flush();
        try (var file = FileChannel.open(place.path(), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            hashes = file.map(FileChannel.MapMode.READ_WRITE, 0, file.size(), arena);
        } catch (IOException e) {
            throw Scratch.noRoom(e);
        }
    }
}
