package dev.shunt.protocol;

import dev.shunt.dataflow.StoreId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The least and the greatest of some keys of one table. Long keys are cut short, which keeps their order and so can only
 * make more bounds overlap.
 */
public record KeyBounds(StoreId table, byte[] least, byte[] greatest) {
    private static final int LONGEST_KEY = 48;

    public static KeyBounds ofWholeTable(StoreId table) {
        var greatest = new byte[LONGEST_KEY];
        Arrays.fill(greatest, (byte) 0xFF);
        return new KeyBounds(table, new byte[0], greatest);
    }

    public boolean overlaps(KeyBounds other) {
        return table.equals(other.table)
                && Arrays.compareUnsigned(least, other.greatest) <= 0
                && Arrays.compareUnsigned(other.least, greatest) <= 0;
    }

    public boolean contains(StoreId other, byte[] key) {
        int length = Math.min(key.length, LONGEST_KEY);
        return table.equals(other)
                && Arrays.compareUnsigned(least, 0, least.length, key, 0, length) <= 0
                && Arrays.compareUnsigned(key, 0, length, greatest, 0, greatest.length) <= 0;
    }

    /** Finds the bounds of the keys of each table. */
    public static final class Builder {
        private final Map<StoreId, byte[][]> byTable = new LinkedHashMap<>();

        /** The key must not be changed afterwards. */
        public void add(StoreId table, byte[] key) {
            byte[][] bounds = byTable.get(table);
            if (bounds == null) {
                byTable.put(table, new byte[][] {key, key});
            } else if (Arrays.compareUnsigned(key, bounds[1]) > 0) {
                bounds[1] = key;
            } else if (Arrays.compareUnsigned(key, bounds[0]) < 0) {
                bounds[0] = key;
            }
        }

        public void add(KeyBounds bounds) {
            add(bounds.table, bounds.least);
            add(bounds.table, bounds.greatest);
        }

        public List<KeyBounds> build() {
            var all = new ArrayList<KeyBounds>(byTable.size());
            byTable.forEach((table, bounds) -> all.add(new KeyBounds(table, cut(bounds[0]), cut(bounds[1]))));
            return all;
        }

        private static byte[] cut(byte[] key) {
            return key.length > LONGEST_KEY ? Arrays.copyOf(key, LONGEST_KEY) : key;
        }
    }
}
