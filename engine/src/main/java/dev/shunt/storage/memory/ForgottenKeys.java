package dev.shunt.storage.memory;

import java.util.ArrayList;
import java.util.List;

/**
 * A Bloom filter of the keys that a table has evicted. A store's own space has only the rows that changed since it was
 * built, so most reads of it find nothing, and without this each would ask the disk. It grows by levels.
 */
final class ForgottenKeys {
    private static final int KEYS_IN_A_WORD = 4;
    private static final int FIRST_WORDS = 1 << 10;
    private static final int GROWTH = 8;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final List<long[]> levels = new ArrayList<>();
    private long room;

    /** The bytes by which the next {@link #add} would make it grow. */
    long nextGrowth() {
        return room > 0 ? 0 : (long) Long.BYTES * (levels.isEmpty() ? FIRST_WORDS : GROWTH * levels.getLast().length);
    }

    void add(int hash) {
        if (room == 0) {
            levels.add(new long[(int) (nextGrowth() / Long.BYTES)]);
            room = (long) KEYS_IN_A_WORD * levels.getLast().length;
        }
        room--;
        levels.getLast()[hash & (levels.getLast().length - 1)] |= bitsOf(hash);
    }

    boolean mayHave(int hash) {
        long bits = bitsOf(hash);
        for (int level = levels.size() - 1; level >= 0; level--) {
            long[] words = levels.get(level);
            if ((words[hash & (words.length - 1)] & bits) == bits) {
                return true;
            }
        }
        return false;
    }

    private static long bitsOf(int hash) {
        long mixed = hash * GOLDEN_RATIO;
        return 1L << (mixed >>> 58) | 1L << (mixed >>> 52) | 1L << (mixed >>> 46) | 1L << (mixed >>> 40);
    }

    long heapBytes() {
        return levels.stream()
                .mapToLong(words -> (long) Long.BYTES * words.length)
                .sum();
    }
}
