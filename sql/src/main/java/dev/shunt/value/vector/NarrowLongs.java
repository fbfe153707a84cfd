package dev.shunt.value.vector;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** A growing list of longs. Each is held as its distance from the first, in as few bytes as the greatest distance needs. */
final class NarrowLongs {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Whole words are read and written, so one more follows the last value. */
    private byte[] bytes = new byte[Long.BYTES];

    private int capacity;
    private int size;
    private int width;

    /** A value's place is {@code offset + row * stride}. The stride is the width, until lists are interleaved. */
    private int stride;

    private int offset;
    private long first;

    NarrowLongs(int expectedSize) {
        capacity = expectedSize;
    }

    /** @param ignored the rows whose longs mean nothing, or null */
    void add(long[] values, boolean[] ignored, int count) {
        for (int row = count - 1; size == 0 && row >= 0; row--) {
            first = ignored != null && ignored[row] ? first : values[row];
        }
        long any = 0;
        long magnitudes = 0;
        for (int row = 0; row < count; row++) {
            long distance = (values[row] - first) & (ignored != null && ignored[row] ? 0 : -1);
            any |= distance;
            magnitudes |= distance ^ distance >> (Long.SIZE - 1);
        }
        reserve(count, any == 0 ? 0 : 1 + (Long.SIZE - Long.numberOfLeadingZeros(magnitudes)) / Byte.SIZE);
        for (int row = 0; width > 0 && row < count; row++) {
            LONG.set(bytes, (size + row) * width, values[row] - first);
        }
        size += count;
    }

    /** For a list of nothing but flags, in which one that was skipped is not set. */
    void addFlags(boolean[] flags, int count) {
        reserve(count, 1);
        for (int row = 0; row < count; row++) {
            bytes[size + row] = (byte) (flags[row] ? 1 : 0);
        }
        size += count;
    }

    /** Adds copies of the first value, which is 0 if there is none yet. */
    void skip(int count) {
        reserve(count, 0);
        Arrays.fill(bytes, size * width, (size + count) * width, (byte) 0);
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
        stride = wider;
    }

    private long distanceOf(int row) {
        return (long) LONG.get(bytes, offset + row * stride) << (-Byte.SIZE * width) >> (-Byte.SIZE * width);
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

    int[] selectCodes(int[] rows, int count) {
        var codes = new int[count];
        for (int index = 0; index < count; index++) {
            codes[index] = (int) (width == 0 ? first : first + distanceOf(rows[index]));
        }
        return codes;
    }

    /** Null if none is set. */
    boolean[] selectFlags(int[] rows, int count) {
        var flags = new boolean[count];
        int any = 0;
        for (int index = 0; index < count; index++) {
            int flag = bytes[offset + rows[index] * stride];
            flags[index] = flag != 0;
            any |= flag;
        }
        return any == 0 ? null : flags;
    }

    /** Moves lists of one size into one array, row by row. Nothing can be added to them afterwards. */
    static void interleave(List<NarrowLongs> all) {
        NarrowLongs[] lists = all.stream().filter(list -> list.width > 0).toArray(NarrowLongs[]::new);
        long length = Arrays.stream(lists)
                .mapToLong(list -> (long) list.size * list.width)
                .sum();
        if (lists.length < 2 || length > Integer.MAX_VALUE / 2) {
            return;
        }
        var rows = new byte[(int) length + Long.BYTES];
        for (int row = 0, at = 0; at < length; row++) {
            for (NarrowLongs list : lists) {
                LONG.set(rows, at, (long) LONG.get(list.bytes, row * list.width));
                at += list.width;
            }
        }
        int offset = 0;
        for (NarrowLongs list : lists) {
            list.bytes = rows;
            list.capacity = list.size;
            list.stride = (int) (length / list.size);
            list.offset = offset;
            offset += list.width;
        }
    }

    /** Whether it has no other value. */
    boolean isAll(long value) {
        return width == 0 && first == value;
    }

    long heapBytes() {
        return (long) capacity * width + Long.BYTES;
    }
}
