package dev.shunt.operator.join;

import dev.shunt.value.vector.Vector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * For any keys. A key's high bits name its bucket, and its next eight are its tag. One word holds
 * the tags of nearly any bucket, so they are compared at once. Among ids of which at least one in 512 is there, bucket and tag are the
 * whole key, and it takes two to nine bytes. Sparser keys are kept too, to be compared.
 */
final class TagDirectory implements LongDirectory {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    /** So many buckets stay in the processor's cache, however few keys they have. */
    private static final int FEW_BUCKETS = 1 << 14;

    private final long least;
    private final long greatest;
    private final int shift;
    private final int tagShift;

    /** The keys {@code k} for which {@code (k - least) >>> shift} is {@code b} lie from {@code starts[b]} up to the next start. One more bucket is empty. */
    private final int[] starts;

    private final byte[] tags;

    /** Null if bucket and tag tell a key. */
    private final long[] sparse;

    /** There must be at least one. */
    TagDirectory(long[] sorted, int size) {
        least = sorted[0];
        greatest = sorted[size - 1];
        shift = shiftFor(greatest - least, size);
        tagShift = Math.max(0, shift - Byte.SIZE);
        sparse = tagShift > 0 ? sorted : null;
        starts = new int[(int) ((greatest - least) >>> shift) + 3];
        tags = new byte[size + Long.BYTES];
        for (int row = 0; row < size; row++) {
            starts[(int) ((sorted[row] - least) >>> shift) + 1] = row + 1;
            tags[row] = (byte) ((sorted[row] - least) >>> tagShift);
        }
        for (int bucket = 1, start = 0; bucket < starts.length; bucket++) {
            start = Math.max(start, starts[bucket]);
            starts[bucket] = start;
        }
    }

    private static int shiftFor(long span, int size) {
        int shift = 0;
        while (Long.compareUnsigned(span >>> shift, FEW_BUCKETS + (shift == Byte.SIZE ? 2L * size : size / 2)) > 0) {
            shift++;
        }
        return shift;
    }

    @Override
    public long heapBytes() {
        return (long) Integer.BYTES * starts.length
                + tags.length
                + (sparse == null ? 0L : (long) Long.BYTES * sparse.length);
    }

    /**
     * The loads that miss the processor's cache have short loops to themselves, so that many are under way at once.
     */
    @Override
    public int[] find(Vector.Longs wanted, int count) {
        long[] values = wanted.values();
        var found = new int[count];
        int nowhere = starts.length - 2;
        for (int row = 0; row < count; row++) {
            boolean within = values[row] >= least && values[row] <= greatest && !wanted.isNull(row);
            found[row] = within ? (int) ((values[row] - least) >>> shift) : nowhere;
        }
        var ends = new int[count];
        for (int row = 0; row < count; row++) {
            ends[row] = starts[found[row] + 1];
        }
        for (int row = 0; row < count; row++) {
            found[row] = starts[found[row]];
        }
        var words = new long[count];
        for (int row = 0; row < count; row++) {
            words[row] = (long) LONG.get(tags, found[row]);
        }
        for (int row = 0; row < count; row++) {
            int offset = placeOfTag(values[row], words[row]);
            int place = found[row] + offset;
            if (ends[row] - found[row] > Long.BYTES && offset == Long.BYTES && sparse == null) {
                place = firstWithTag(values[row], place, ends[row]);
            }
            found[row] = place;
        }
        for (int row = 0; sparse != null && row < count; row++) {
            if (found[row] < ends[row] && sparse[found[row]] != values[row]) {
                found[row] = search(values[row], found[row], ends[row]);
            }
        }
        for (int row = 0; row < count; row++) {
            found[row] |= (ends[row] - 1 - found[row]) >> (Integer.SIZE - 1);
        }
        return found;
    }

    /** The first byte of a word that is the key's tag, or 8. */
    private int placeOfTag(long key, long word) {
        long differences = word ^ LOW_BITS * ((key - least) >>> tagShift & 0xFF);
        return Long.numberOfTrailingZeros((differences - LOW_BITS) & ~differences & HIGH_BITS) >>> 3;
    }

    /** At least {@code until} if there is none. It is not for sparse keys, whose bucket may have any length. */
    private int firstWithTag(long key, int from, int until) {
        int at = from;
        for (int offset = Long.BYTES; offset == Long.BYTES && at < until; at += offset) {
            offset = placeOfTag(key, (long) LONG.get(tags, at));
        }
        return at;
    }

    private int search(long key, int from, int until) {
        int place = Arrays.binarySearch(sparse, from, until, key);
        while (place > from && sparse[place - 1] == key) {
            place--;
        }
        return place < 0 ? until : place;
    }
}
