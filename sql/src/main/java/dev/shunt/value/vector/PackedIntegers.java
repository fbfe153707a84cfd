package dev.shunt.value.vector;

import dev.shunt.value.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Longs in a frame of reference: each is the least of them plus a bit-packed multiple of a stride, so any one can be read in place.
 * An instance is a reader, which is moved from one such list to another.
 *
 * <p>The bytes are the width in bits, the lengths of the least and of the stride in a nibble each, those two, and the multiples. All
 * is little-endian. Whole words are read, so eight bytes of anything must follow.
 */
final class PackedIntegers {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** A wider number might span nine bytes, so it takes eight whole ones. */
    private static final int MOST_UNALIGNED_BITS = Long.SIZE - Byte.SIZE;

    private final byte[] bytes;
    private long least;
    private long stride;
    private long mask;
    private int bits;
    private int start;

    PackedIntegers(byte[] bytes) {
        this.bytes = bytes;
    }

    PackedIntegers at(int position) {
        bits = bytes[position];
        int leastBytes = bytes[position + 1] & 0xF;
        int strideBytes = bytes[position + 1] >> 4 & 0xF;
        least = readSigned(bytes, position + 2, leastBytes);
        stride = 1 + readSigned(bytes, position + 2 + leastBytes, strideBytes);
        start = position + 2 + leastBytes + strideBytes;
        mask = maskOf(bits);
        return this;
    }

    private static long readSigned(byte[] bytes, int position, int length) {
        int spare = -Byte.SIZE * length;
        return (long) LONG.get(bytes, position) << spare >> spare & -length >> Integer.SIZE - 1;
    }

    /** Like {@link #at} and then {@link #read}. A lookup wants a row or two of each list, so setting a reader up would be most of its time. */
    static void readFew(byte[] bytes, int position, int[] rows, int from, int until, long[] into, int offset) {
        int bits = bytes[position];
        int leastBytes = bytes[position + 1] & 0xF;
        int strideBytes = bytes[position + 1] >> 4 & 0xF;
        long least = readSigned(bytes, position + 2, leastBytes);
        long stride = 1 + readSigned(bytes, position + 2 + leastBytes, strideBytes);
        long first = (long) Byte.SIZE * (position + 2 + leastBytes + strideBytes);
        long mask = maskOf(bits);
        for (int index = from; index < until; index++) {
            long row = rows == null ? index : rows[index];
            into[offset + index - from] = least + stride * (bitsAt(bytes, first + row * bits) & mask);
        }
    }

    private static long maskOf(int bits) {
        return (1L << bits) - 1 - bits / Long.SIZE;
    }

    private static long bitsAt(byte[] bytes, long bit) {
        return (long) LONG.get(bytes, (int) (bit >>> 3)) >>> (bit & 7);
    }

    /** Where a list of this length ends. */
    int end(int count) {
        return start + (int) (((long) count * bits + 7) >>> 3);
    }

    /** Nodes inline only very short methods, so this is cut into two. */
    long get(int index) {
        return least + stride * (bitsFrom((long) index * bits) & mask);
    }

    private long bitsFrom(long bit) {
        return (long) LONG.get(bytes, start + (int) (bit >>> 3)) >>> (bit & 7);
    }

    /** Reads some of them, given as to {@link VectorBuilder}, into an array from {@code offset} on. */
    void read(int[] rows, int from, int until, long[] into, int offset) {
        if (rows != null) {
            for (int index = from; index < until; index++) {
                into[offset + index - from] = get(rows[index]);
            }
        } else if (bits == 0) {
            Arrays.fill(into, offset, offset + until - from, least);
        } else {
            readRange(from, until, into, offset - from);
        }
    }

    /** The same for codes. */
    void read(int[] rows, int from, int until, int[] into, int offset) {
        int index = from;
        for (; rows == null && 4 * bits <= MOST_UNALIGNED_BITS && index + 3 < until; index += 4) {
            long word = bitsFrom((long) index * bits);
            for (int place = 0; place < 4; place++, word >>>= bits) {
                into[offset + index - from + place] = (int) (least + stride * (word & mask));
            }
        }
        for (; index < until; index++) {
            into[offset + index - from] = (int) get(rows == null ? index : rows[index]);
        }
    }

    /** A load and its bounds check cost more than the arithmetic, so it takes as many as it can from each word. */
    private void readRange(int from, int until, long[] into, int shift) {
        int index = from;
        if (4 * bits <= MOST_UNALIGNED_BITS) {
            index = readInFours(from, until, into, shift);
        } else if (2 * bits <= MOST_UNALIGNED_BITS) {
            index = readInPairs(from, until, into, shift);
        }
        for (; index < until; index++) {
            into[shift + index] = get(index);
        }
    }

    private int readInFours(int from, int until, long[] into, int shift) {
        int index = from;
        for (; index + 3 < until; index += 4) {
            long word = bitsFrom((long) index * bits);
            into[shift + index] = least + stride * (word & mask);
            word >>>= bits;
            into[shift + index + 1] = least + stride * (word & mask);
            word >>>= bits;
            into[shift + index + 2] = least + stride * (word & mask);
            into[shift + index + 3] = least + stride * (word >>> bits & mask);
        }
        return index;
    }

    private int readInPairs(int from, int until, long[] into, int shift) {
        int index = from;
        for (; index + 1 < until; index += 2) {
            long word = bitsFrom((long) index * bits);
            into[shift + index] = least + stride * (word & mask);
            into[shift + index + 1] = least + stride * (word >>> bits & mask);
        }
        return index;
    }

    /** As {@link PackedColumns#find}. */
    long find(int from, int until, long value) {
        int first = get(from) >= value ? from : firstAbove(from, until, value - 1);
        if (first == until || get(first) != value) {
            return SortedColumns.rows(first, first);
        }
        int end = first + 1;
        if (end < until && get(end) == value) {
            end = get(until - 1) == value ? until : firstAbove(end, until, value);
        }
        return SortedColumns.rows(first, end);
    }

    /** The value at {@code from} is not above. Each step tries three rows, as their loads need not wait for each other, and has no branch. */
    private int firstAbove(int from, int until, long value) {
        int below = from;
        int length = until - from;
        for (int quarter = length >>> 2; quarter > 0; quarter = length >>> 2) {
            int above = KeyOrder.lessMask(value, get(below + quarter))
                    + KeyOrder.lessMask(value, get(below + 2 * quarter))
                    + KeyOrder.lessMask(value, get(below + 3 * quarter));
            below += (3 + above) * quarter;
            length -= 3 * quarter;
        }
        for (; length > 1; length -= length >>> 1) {
            below += (length >>> 1) & ~KeyOrder.lessMask(value, get(below + (length >>> 1)));
        }
        return below + 1;
    }

    static void write(long[] values, int from, int until, ByteWriter out) {
        long least = from == until ? 0 : values[from];
        long greatest = least;
        for (int index = from; index < until; index++) {
            least = Math.min(least, values[index]);
            greatest = Math.max(greatest, values[index]);
        }
        long stride = greatest - least <= 1 ? 1 : strideOf(values, from, until, least, greatest);
        int needed = Long.SIZE - Long.numberOfLeadingZeros((greatest - least) / stride);
        int bits = needed > MOST_UNALIGNED_BITS ? Long.SIZE : needed;
        int leastBytes = signedLength(least);
        int strideBytes = signedLength(stride - 1);
        int header = out.size();
        int start = header + 2 + leastBytes + strideBytes;
        int end = Math.toIntExact(start + Math.ceilDiv((long) (until - from) * bits, Byte.SIZE));
        out.skip(end + Long.BYTES - header);
        byte[] bytes = out.array();
        bytes[header] = (byte) bits;
        bytes[header + 1] = (byte) (leastBytes | strideBytes << 4);
        LONG.set(bytes, header + 2, least);
        LONG.set(bytes, header + 2 + leastBytes, stride - 1);
        if (bits > 0) {
            writeMultiples(values, from, until, new PackedIntegers(bytes).at(header));
        }
        out.truncate(end);
    }

    /** The divisions are exact, so each is a shift and a multiplication by the inverse of the stride's odd part, modulo 2^64. */
    private static void writeMultiples(long[] values, int from, int until, PackedIntegers list) {
        int twos = Long.numberOfTrailingZeros(list.stride);
        long odd = list.stride >>> twos;
        long inverse = odd;
        while (odd * inverse != 1) {
            inverse *= 2 - odd * inverse;
        }
        byte[] bytes = list.bytes;
        long least = list.least;
        int bits = list.bits;
        int at = list.start;
        long word = 0;
        int used = 0;
        long carried = bits == Long.SIZE ? 0 : -1;
        int index = from;
        // Each store waits for the one before, so it takes two numbers where they fit.
        for (; 2 * bits <= MOST_UNALIGNED_BITS && index + 1 < until; index += 2) {
            long first = ((values[index] - least) >>> twos) * inverse;
            word |= (first | ((values[index + 1] - least) >>> twos) * inverse << bits) << used;
            used += 2 * bits;
            LONG.set(bytes, at, word);
            at += used >>> 3;
            word >>>= used & ~7;
            used &= 7;
        }
        for (; index < until; index++) {
            word |= (((values[index] - least) >>> twos) * inverse) << used;
            used += bits;
            LONG.set(bytes, at, word);
            at += used >>> 3;
            word = word >>> (used & ~7) & carried;
            used &= 7;
        }
    }

    private static int signedLength(long value) {
        return value == 0 ? 0 : (Long.SIZE + Byte.SIZE - Long.numberOfLeadingZeros(value ^ value >> 63)) / Byte.SIZE;
    }

    /** The greatest common divisor of the distances. It takes twenty bits off timestamps of whole seconds. */
    private static long strideOf(long[] values, int from, int until, long least, long greatest) {
        long stride = greatest - least;
        for (int index = from; index < until && stride != 1; index++) {
            long rest = (values[index] - least) % stride;
            stride = rest == 0 ? stride : greatestCommonDivisor(stride, rest);
        }
        return stride;
    }

    /** Stein's algorithm, for positive numbers. */
    private static long greatestCommonDivisor(long first, long second) {
        long odd = first >>> Long.numberOfTrailingZeros(first);
        for (long rest = second; rest != 0; ) {
            long other = rest >>> Long.numberOfTrailingZeros(rest);
            rest = Math.abs(odd - other);
            odd = Math.min(odd, other);
        }
        return odd << Long.numberOfTrailingZeros(first | second);
    }
}
