package dev.shunt.trace;

import dev.shunt.batch.Keys;

/** Those of a lookup's keys that one run may have, in ascending order, and the block in which to look for each. */
final class Candidates {
    final Keys keys;
    final int[] indexes;
    final int[] blocks;
    int count;

    /** A long for each, which lasts for one step of a search. */
    final long[] scratch;

    Candidates(Keys keys, int capacity) {
        this.keys = keys;
        indexes = new int[capacity];
        blocks = new int[capacity];
        scratch = new long[capacity];
    }

    /** Keeps those that pass a filter. */
    void filter(BloomFilter filter, int keyWidth) {
        long[] hashes = keys.hashes(keyWidth);
        for (int place = 0; place < count; place++) {
            scratch[place] = filter.lackingBits(hashes[indexes[place]]);
        }
        keepPassed();
    }

    /** Tests so many from one on, each against its own filter. Null passes all. */
    void test(BloomFilter[] filters, int keyWidth, int from, int size) {
        long[] hashes = keys.hashes(keyWidth);
        for (int place = 0; place < size; place++) {
            scratch[from + place] =
                    filters[place] == null ? 0 : filters[place].lackingBits(hashes[indexes[from + place]]);
        }
    }

    /** Once all have been tested. It is a loop of its own, as the filters' cache misses overlap only while no store's address depends on them. */
    void keepPassed() {
        int kept = 0;
        for (int place = 0; place < count; place++) {
            indexes[kept] = indexes[place];
            blocks[kept] = blocks[place];
            // It is 1 if no bit is lacking. A comparison would be compiled to a branch.
            kept += Long.numberOfLeadingZeros(scratch[place]) / Long.SIZE;
        }
        count = kept;
    }

    /** Keeps those from one place up to another. */
    void keep(int from, int until) {
        System.arraycopy(indexes, from, indexes, 0, until - from);
        count = until - from;
    }
}
