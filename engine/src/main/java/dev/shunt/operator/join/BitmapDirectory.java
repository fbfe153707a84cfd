package dev.shunt.operator.join;

import dev.shunt.value.vector.Vector;

/**
 * For keys that lie close together. A word has a bit for each of 32 neighbouring longs, and the number of keys before those. So a search
 * is one load.
 */
final class BitmapDirectory implements LongDirectory {
    private static final int SHIFT = 5;

    /** So many words stay in the processor's cache, however few keys they have. */
    private static final int FEW_WORDS = 1 << 13;

    private final long least;
    private final long span;

    /** The last has no key. */
    private final long[] words;

    private BitmapDirectory(long[] sorted, int size) {
        least = sorted[0];
        span = sorted[size - 1] - least;
        words = new long[(int) (span >>> SHIFT) + 2];
        for (int row = 0; row < size; row++) {
            long offset = sorted[row] - least;
            long word = words[(int) (offset >>> SHIFT)];
            words[(int) (offset >>> SHIFT)] = (word == 0 ? (long) row << Integer.SIZE : word) | 1L << (offset & 31);
        }
    }

    /** Null if some of the keys are equal, or if they lie so far apart that it would take over six bytes for each. */
    static BitmapDirectory ofDense(long[] sorted, int size) {
        long mostWords = Math.max(FEW_WORDS, 3L * size / 4);
        if ((sorted[size - 1] - sorted[0]) >>> SHIFT >= mostWords) {
            return null;
        }
        for (int row = 1; row < size; row++) {
            if (sorted[row] == sorted[row - 1]) {
                return null;
            }
        }
        return new BitmapDirectory(sorted, size);
    }

    @Override
    public long heapBytes() {
        return (long) Long.BYTES * words.length;
    }

    @Override
    public int[] find(Vector.Longs wanted, int count) {
        long[] values = wanted.values();
        var found = new int[count];
        for (int row = 0; row < count; row++) {
            long offset = values[row] - least;
            long word = words[Long.compareUnsigned(offset, span) <= 0 ? (int) (offset >>> SHIFT) : words.length - 1];
            // The key's own bit is then the highest.
            int upToKey = (int) word << (31 - (int) offset);
            found[row] = ((int) (word >>> Integer.SIZE) + Integer.bitCount(upToKey) - 1) | (~upToKey >> 31);
        }
        for (int row = 0; wanted.nulls() != null && row < count; row++) {
            found[row] |= wanted.nulls()[row] ? -1 : 0;
        }
        return found;
    }
}
