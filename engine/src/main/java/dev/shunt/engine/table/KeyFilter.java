package dev.shunt.engine.table;

import dev.shunt.dataflow.Partitioner;

/**
 * A Bloom filter of a block's keys, with a byte for each, that lets about one absent key in forty through. Without it,
 * every new row of a table with random keys would have a block read, only to find that there is no old row.
 */
final class KeyFilter {
    private static final int PROBES = 4;

    private KeyFilter() {}

    static byte[] of(Block block) {
        var filter = new byte[block.size()];
        for (int row = 0; row < block.size(); row++) {
            long hash = hash(block.key(row));
            for (int probe = 0; probe < PROBES; probe++) {
                int bit = bit(filter, hash, probe);
                filter[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
            }
        }
        return filter;
    }

    static boolean admits(byte[] filter, byte[] key) {
        long hash = hash(key);
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bit(filter, hash, probe);
            if ((filter[bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
                return false;
            }
        }
        return true;
    }

    /** Filters are stored, and this hash never changes. Its top bits are alike within a shard, so they are shifted out. */
    private static long hash(byte[] key) {
        return Partitioner.hash(key, key.length) << Short.SIZE;
    }

    private static int bit(byte[] filter, long hash, int probe) {
        long drawn = (hash >>> 40) + probe * (hash >>> Short.SIZE & 0xFFFFFF);
        return (int) (drawn % ((long) filter.length * Byte.SIZE));
    }
}
