package dev.shunt.trace;

import dev.shunt.batch.Keys;

/** Those of a lookup's keys that one run may have, in ascending order, and the block in which to look for each. */
final class Candidates {
    final Keys keys;
    final int[] indexes;
    final int[] blocks;
    int count;

    /** A long for each, which lasts for one call. */
    final long[] scratch;

    Candidates(Keys keys, int capacity) {
        this.keys = keys;
        indexes = new int[capacity];
        blocks = new int[capacity];
        scratch = new long[capacity];
    }

    /** Moves those from one place up to another that pass a filter to {@code target}, and returns where they end. */
    int filter(BloomFilter filter, int keyWidth, int from, int until, int target) {
        long[] hashes = keys.hashes(keyWidth);
        long[] lacking = scratch;
        // Two loops, as the filter's cache misses overlap only while no store's address depends on them.
        for (int place = from; place < until; place++) {
            lacking[place] = filter.lackingBits(hashes[indexes[place]]);
        }
        int kept = target;
        for (int place = from; place < until; place++) {
            indexes[kept] = indexes[place];
            blocks[kept] = blocks[place];
            // It is 1 if no bit is lacking. A comparison would be compiled to a branch.
            kept += Long.numberOfLeadingZeros(lacking[place]) / Long.SIZE;
        }
        return kept;
    }

    /** Likewise with no filter. */
    int move(int from, int until, int target) {
        System.arraycopy(indexes, from, indexes, target, until - from);
        System.arraycopy(blocks, from, blocks, target, until - from);
        return target + until - from;
    }
}
