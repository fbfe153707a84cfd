package dev.shunt.value.vector;

import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Longs as multiples of a common stride above their least, in as many bits as the greatest needs. Any one can be read
 * without the others. Eight more bytes must follow them in their array, as they are read a word at a time.
 */
final class PackedLongs {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** A wider number might span nine bytes, so it takes eight whole ones. */
    private static final int MOST_UNALIGNED_BITS = Long.SIZE - Byte.SIZE + 1;

    private final byte[] bytes;
    private final long least;
    private final long stride;
    private final int bits;
    private final int start;

    /** Leaves the reader, which reads {@code bytes}, after the numbers. */
    PackedLongs(byte[] bytes, ByteReader in, int count) {
        this.bytes = bytes;
        least = in.readSignedVarLong();
        bits = in.readByte();
        stride = bits == 0 ? 0 : in.readVarLong();
        start = in.position();
        in.skip(Math.ceilDiv(count * bits, Byte.SIZE));
    }

    /** Whether all are zero. */
    boolean isBlank() {
        return bits == 0 && least == 0;
    }

    /** With no bits the shift does nothing, but then the stride is zero. */
    long get(int index) {
        int bit = index * bits;
        long word = (long) WORD.get(bytes, start + (bit >>> 3));
        return least + stride * (word << (bit & 7) >>> (Long.SIZE - bits));
    }

    long[] select(int[] indexes, int count) {
        var selected = new long[count];
        for (int index = 0; index < count; index++) {
            selected[index] = get(indexes[index]);
        }
        return selected;
    }

    static void write(ByteWriter out, long[] values, int count) {
        long least = count == 0 ? 0 : values[0];
        long greatest = least;
        for (int index = 1; index < count; index++) {
            least = Math.min(least, values[index]);
            greatest = Math.max(greatest, values[index]);
        }
        out.writeSignedVarLong(least);
        if (least == greatest) {
            out.writeByte(0);
            return;
        }
        long stride = greatest - least < 0 ? 1 : strideOf(values, count, least);
        int needed = Long.SIZE - Long.numberOfLeadingZeros((greatest - least) / stride);
        int bits = needed > MOST_UNALIGNED_BITS ? Long.SIZE : needed;
        out.writeByte(bits);
        out.writeVarLong(stride);
        int end = out.size() + Math.ceilDiv(count * bits, Byte.SIZE);
        long word = 0;
        int free = Long.SIZE;
        for (int index = 0; index < count; index++) {
            long code = stride == 1 ? values[index] - least : (values[index] - least) / stride;
            free -= bits;
            if (free > 0) {
                word |= code << free;
            } else {
                out.writeLong(word | code >>> -free);
                word = free == 0 ? 0 : code << (Long.SIZE + free);
                free += Long.SIZE;
            }
        }
        out.writeLong(word);
        out.truncate(end);
    }

    /** The greatest common divisor of the distances. It takes twenty bits off timestamps of whole seconds. */
    private static long strideOf(long[] values, int count, long least) {
        long stride = 0;
        for (int index = 0; index < count && stride != 1; index++) {
            long rest = values[index] - least;
            while (stride != 0 && (rest %= stride) != 0) {
                long smaller = rest;
                rest = stride;
                stride = smaller;
            }
            stride = stride == 0 ? rest : stride;
        }
        return stride;
    }
}
