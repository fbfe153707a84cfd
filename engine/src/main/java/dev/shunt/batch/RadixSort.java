package dev.shunt.batch;

/** Sorts ranges of unsigned keys, and moves an index along with each. It passes over the bits in which no keys differ. */
final class RadixSort {
    private static final int FEW = 40;

    private final long[] keys;
    private final int[] indexes;
    private long[] spareKeys = {};
    private int[] spareIndexes = {};

    RadixSort(long[] keys, int[] indexes) {
        this.keys = keys;
        this.indexes = indexes;
    }

    void sort(int from, int until) {
        if (until - from <= FEW) {
            insertionSort(from, until);
            return;
        }
        long differing = 0;
        boolean sorted = true;
        for (int place = from + 1; place < until; place++) {
            differing |= keys[place] ^ keys[from];
            sorted &= Long.compareUnsigned(keys[place - 1], keys[place]) <= 0;
        }
        int digitBits = until - from < 4096 ? 8 : 11;
        while (!sorted && differing != 0) {
            int shift = Long.numberOfTrailingZeros(differing);
            sortByDigit(from, until, shift, (1 << digitBits) - 1);
            differing &= ~(((1L << digitBits) - 1) << shift);
        }
    }

    private void sortByDigit(int from, int until, int shift, int mask) {
        int size = until - from;
        if (spareKeys.length < size) {
            spareKeys = new long[size];
            spareIndexes = new int[size];
        }
        var starts = new int[mask + 2];
        for (int place = from; place < until; place++) {
            starts[1 + ((int) (keys[place] >>> shift) & mask)]++;
        }
        for (int digit = 1; digit <= mask; digit++) {
            starts[digit] += starts[digit - 1];
        }
        for (int place = from; place < until; place++) {
            int target = starts[(int) (keys[place] >>> shift) & mask]++;
            spareKeys[target] = keys[place];
            spareIndexes[target] = indexes[place];
        }
        System.arraycopy(spareKeys, 0, keys, from, size);
        System.arraycopy(spareIndexes, 0, indexes, from, size);
    }

    private void insertionSort(int from, int until) {
        for (int next = from + 1; next < until; next++) {
            long key = keys[next];
            int index = indexes[next];
            int place = next;
            for (; place > from && Long.compareUnsigned(keys[place - 1], key) > 0; place--) {
                keys[place] = keys[place - 1];
                indexes[place] = indexes[place - 1];
            }
            keys[place] = key;
            indexes[place] = index;
        }
    }
}
