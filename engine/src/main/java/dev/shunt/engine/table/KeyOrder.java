package dev.shunt.engine.table;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;

/** Sorts keys. Comparing them where they lie on the heap would take most of the time of a load with random keys. */
final class KeyOrder {
    private KeyOrder() {}

    /** The indexes of the keys in their order, and of equal keys in their own. */
    static int[] of(List<byte[]> keys) {
        int shared = keys.isEmpty() ? 0 : keys.getFirst().length;
        for (byte[] key : keys) {
            int mismatch = Arrays.mismatch(key, keys.getFirst());
            shared = mismatch < 0 ? shared : Math.min(shared, mismatch);
        }
        long indexMask = (1L << (Integer.SIZE - Integer.numberOfLeadingZeros(keys.size()))) - 1;
        var leading = new long[keys.size()];
        for (int index = 0; index < leading.length; index++) {
            leading[index] = ((wordAt(keys.get(index), shared) ^ Long.MIN_VALUE) & ~indexMask) | index;
        }
        Arrays.sort(leading);
        var order = new int[leading.length];
        Arrays.setAll(order, place -> (int) (leading[place] & indexMask));
        for (int from = 0, until = 1; from < order.length; from = until++) {
            while (until < order.length && ((leading[from] ^ leading[until]) & ~indexMask) == 0) {
                until++;
            }
            if (until - from > 1) {
                // The merge sort copies its array, so it is given only the ties.
                int[] ties = Arrays.copyOfRange(order, from, until);
                IntArrays.mergeSort(ties, (first, second) -> Arrays.compareUnsigned(keys.get(first), keys.get(second)));
                System.arraycopy(ties, 0, order, from, ties.length);
            }
        }
        return order;
    }

    private static long wordAt(byte[] key, int offset) {
        long word = 0;
        for (int index = offset; index < offset + Long.BYTES; index++) {
            word = word << Byte.SIZE | (index < key.length ? key[index] & 0xFF : 0);
        }
        return word;
    }
}
