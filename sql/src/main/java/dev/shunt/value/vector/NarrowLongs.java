package dev.shunt.value.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing list of longs. Each is held as its distance from the first, in as few bytes as the greatest distance needs. */
final class NarrowLongs {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Whole words are read and written, so one more follows the last value. */
    private byte[] bytes = new byte[Long.BYTES];

    private int capacity;
    private int size;
    private int width;
    private long first;

    NarrowLongs(int expectedSize) {
        capacity = expectedSize;
    }

    /** @param ignored the rows whose longs mean nothing, or null */
    void add(long[] values, boolean[] ignored, int count) {
        for (int row = count - 1; size == 0 && row >= 0; row--) {
            first = ignored != null && ignored[row] ? first : values[row];
        }
        var distances = new long[count];
        long any = 0;
        long magnitudes = 0;
        for (int row = 0; row < count; row++) {
            long distance = ignored != null && ignored[row] ? 0 : values[row] - first;
            distances[row] = distance;
            any |= distance;
            magnitudes |= distance ^ distance >> (Long.SIZE - 1);
        }
        reserve(count, any == 0 ? 0 : 1 + (Long.SIZE - Long.numberOfLeadingZeros(magnitudes)) / Byte.SIZE);
        for (int row = 0; width > 0 && row < count; row++) {
            LONG.set(bytes, (size + row) * width, distances[row]);
        }
        size += count;
    }

    /** Adds longs that mean nothing. */
    void skip(int count) {
        reserve(count, 0);
        size += count;
    }

    private void reserve(int count, int leastWidth) {
        if (size + count <= capacity && leastWidth <= width) {
            return;
        }
        capacity = size + count <= capacity ? capacity : Math.max(size + count, size + size / 2);
        int wider = Math.max(width, leastWidth);
        var grown = new byte[Math.multiplyExact(capacity, wider) + Long.BYTES];
        for (int row = 0; width > 0 && row < size; row++) {
            LONG.set(grown, row * wider, distanceOf(row));
        }
        bytes = grown;
        width = wider;
    }

    private long distanceOf(int row) {
        return (long) LONG.get(bytes, row * width) << (-Byte.SIZE * width) >> (-Byte.SIZE * width);
    }

    long[] select(int[] rows, int count) {
        var values = new long[count];
        if (width == 0) {
            Arrays.fill(values, first);
            return values;
        }
        for (int index = 0; index < count; index++) {
            values[index] = first + distanceOf(rows[index]);
        }
        return values;
    }

    /** Whether it has no other value. */
    boolean isAll(long value) {
        return width == 0 && first == value;
    }

    long heapBytes() {
        return bytes.length;
    }
}
