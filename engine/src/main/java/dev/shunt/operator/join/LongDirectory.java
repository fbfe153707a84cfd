package dev.shunt.operator.join;

import dev.shunt.value.vector.Vector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Finds longs that come in any order among sorted ones. A key's high bits name its bucket, and its next eight are its tag. One word holds
 * the tags of nearly any bucket, so they are compared at once. Among ids of which at least one in 512 is there, bucket and tag are the
 * whole key, and it takes two to nine bytes. Sparser keys are kept too, to be compared. Any threads may search it.
 */
final class LongDirectory {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    /** In a span of so few keys, each has a bucket to itself. */
    private static final int FEW_BUCKETS = 1 << 14;

    private final long least;
    private final long greatest;
    private final int shift;
    private final int tagShift;

    /** The keys {@code k} for which {@code (k - least) >>> shift} is {@code b} lie from {@code starts[b]} up to the next start. */
    private final int[] starts;

    private final byte[] tags;

    /** Null if bucket and tag tell a key. */
    private final long[] sparse;

    /** There must be at least one. */
    LongDirectory(long[] sorted, int size) {
        least = sorted[0];
        greatest = sorted[size - 1];
        shift = shiftFor(greatest - least, size);
        tagShift = Math.max(0, shift - Byte.SIZE);
        sparse = tagShift > 0 ? sorted : null;
        starts = new int[(int) ((greatest - least) >>> shift) + 2];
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

    long heapBytes() {
        return (long) Integer.BYTES * starts.length
                + tags.length
                + (sparse == null ? 0L : (long) Long.BYTES * sparse.length);
    }

    /** For each wanted key, the first row that has it, or -1. No loop's loads wait for one another, so their cache misses overlap. */
    int[] find(Vector.Longs wanted, int count) {
        long[] values = wanted.values();
        var found = new int[count];
        if (shift == 0) {
            findInOwnBuckets(wanted, found);
            return found;
        }
        var ends = new int[count];
        for (int row = 0; row < count; row++) {
            if (values[row] >= least && values[row] <= greatest && !wanted.isNull(row)) {
                int bucket = (int) ((values[row] - least) >>> shift);
                found[row] = starts[bucket];
                ends[row] = starts[bucket + 1];
            }
        }
        for (int row = 0; row < count; row++) {
            found[row] = firstWithTag(values[row], found[row], ends[row]);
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

    private void findInOwnBuckets(Vector.Longs wanted, int[] found) {
        long[] values = wanted.values();
        for (int row = 0; row < found.length; row++) {
            if (values[row] >= least && values[row] <= greatest && !wanted.isNull(row)) {
                int bucket = (int) (values[row] - least);
                found[row] = starts[bucket] | (starts[bucket + 1] - 1 - starts[bucket]) >> (Integer.SIZE - 1);
            } else {
                found[row] = -1;
            }
        }
    }

    /** At least {@code until} if there is none. Among sparse keys it gives up after one word, as their bucket may have any length. */
    private int firstWithTag(long key, int from, int until) {
        long pattern = LOW_BITS * ((key - least) >>> tagShift & 0xFF);
        for (int at = from; ; at += Long.BYTES) {
            long differences = (long) LONG.get(tags, at) ^ pattern;
            int offset = Long.numberOfTrailingZeros((differences - LOW_BITS) & ~differences & HIGH_BITS) / Byte.SIZE;
            if (at + Long.BYTES >= until || offset < Long.BYTES || sparse != null) {
                return at + offset;
            }
        }
    }

    private int search(long key, int from, int until) {
        int place = Arrays.binarySearch(sparse, from, until, key);
        while (place > from && sparse[place - 1] == key) {
            place--;
        }
        return place < 0 ? until : place;
    }
}
