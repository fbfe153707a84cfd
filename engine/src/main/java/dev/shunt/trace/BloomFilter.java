package dev.shunt.trace;

import dev.shunt.value.ByteWriter;
import java.nio.ByteBuffer;

/** Sets five bits of one word for each key, so a test misses the cache at most once. About 1 in 100 absent keys passes. */
final class BloomFilter {
    private static final int KEYS_PER_WORD = 5;

    private final long[] words;

    /** Equal hashes must be neighbours. */
    BloomFilter(long[] hashes, int count) {
        int keys = 0;
        for (int index = 1; index < count; index++) {
            keys += hashes[index] == hashes[index - 1] ? 0 : 1;
        }
        words = new long[keys / KEYS_PER_WORD + 1];
        for (int index = 0; index < count; index++) {
            words[wordOf(hashes[index])] |= bitsOf(hashes[index]);
        }
    }

    BloomFilter(byte[] written) {
        words = new long[written.length / Long.BYTES];
        ByteBuffer.wrap(written).asLongBuffer().get(words);
    }

    void write(ByteWriter out) {
        for (long word : words) {
            out.writeLong(word);
        }
    }

    /** None if the key may be there. */
    long lackingBits(long hash) {
        return bitsOf(hash) & ~words[wordOf(hash)];
    }

    private int wordOf(long hash) {
        return (int) (((hash >>> 32) * words.length) >>> 32);
    }

    private static long bitsOf(long hash) {
        int low = (int) hash;
        return 1L << low | 1L << (low >>> 6) | 1L << (low >>> 12) | 1L << (low >>> 18) | 1L << (low >>> 24);
    }
}
