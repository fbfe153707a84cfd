package dev.shunt.storage.memory;

import dev.shunt.batch.Positions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Sorts the addresses of entries with distinct keys. It skips the bytes that all keys share, packs the next few into a
 * long with the entry's position, sorts the longs, and does the same for each group of ties. So each key is visited a
 * few times, and not once for each comparison.
 */
final class KeySorter {
    private static final int LENGTH_BITS = 3;
    private static final int FEW = 8;

    private final EntryPages pages;
    private final int[] addresses;
    private final int positionBits;
    private final int digitBytes;

    private KeySorter(EntryPages pages, int[] addresses) {
        this.pages = pages;
        this.addresses = addresses;
        this.positionBits = Integer.SIZE - Integer.numberOfLeadingZeros(addresses.length);
        this.digitBytes = (Long.SIZE - 1 - positionBits - LENGTH_BITS) / Byte.SIZE;
    }

    static void sort(EntryPages pages, int[] addresses) {
        KeySorter sorter = new KeySorter(pages, addresses);
        if (addresses.length <= FEW) {
            sorter.insertionSort(0, addresses.length);
        } else {
            sorter.digitSort();
        }
    }

    private void digitSort() {
        long[] digits = new long[addresses.length];
        int[] unsorted = new int[addresses.length];
        // Each group is its start, its end and the number of bytes that its keys are known to share.
        IntArrayList groups = IntArrayList.of(0, addresses.length, 0);
        while (!groups.isEmpty()) {
            int known = groups.popInt();
            int to = groups.popInt();
            int from = groups.popInt();
            int depth = sharedBytes(from, to, known);
            for (int i = from; i < to; i++) {
                unsorted[i] = addresses[i];
                digits[i] = digit(addresses[i], depth) << positionBits | i;
            }
            Arrays.sort(digits, from, to);
            for (int i = from; i < to; i++) {
                addresses[i] = unsorted[(int) digits[i] & ((1 << positionBits) - 1)];
            }
            splitTies(digits, from, to, depth + digitBytes, groups);
        }
    }

    private void splitTies(long[] digits, int from, int to, int depth, IntArrayList groups) {
        int start = from;
        while (start < to) {
            int end = start + 1;
            while (end < to && digits[end] >>> positionBits == digits[start] >>> positionBits) {
                end++;
            }
            if (end - start <= FEW) {
                insertionSort(start, end);
            } else {
                groups.add(start);
                groups.add(end);
                groups.add(depth);
            }
            start = end;
        }
    }

    private int sharedBytes(int from, int to, int known) {
        byte[] first = pages.page(addresses[from]);
        int firstFrom = EntryPages.keyFrom(addresses[from]);
        int shared = pages.keyLength(addresses[from]);
        for (int i = from + 1; i < to && shared > known; i++) {
            byte[] page = pages.page(addresses[i]);
            int keyFrom = EntryPages.keyFrom(addresses[i]);
            int keyTo = keyFrom + Math.min(shared, pages.keyLength(addresses[i]));
            int mismatch = Arrays.mismatch(first, firstFrom + known, firstFrom + shared, page, keyFrom + known, keyTo);
            if (mismatch >= 0) {
                shared = known + mismatch;
            }
        }
        return shared;
    }

    /** The next bytes padded with zeros, then how many there were, so that a key precedes its extensions. */
    private long digit(int address, int depth) {
        byte[] page = pages.page(address);
        int from = EntryPages.keyFrom(address) + depth;
        int length = Math.min(digitBytes, pages.keyLength(address) - depth);
        long digit = Positions.leadingBytes(page, from, from + length) >>> (Long.SIZE - Byte.SIZE * digitBytes);
        return digit << LENGTH_BITS | length;
    }

    private void insertionSort(int from, int to) {
        for (int i = from + 1; i < to; i++) {
            int address = addresses[i];
            int place = i;
            for (; place > from && pages.compareKeys(address, addresses[place - 1]) < 0; place--) {
                addresses[place] = addresses[place - 1];
            }
            addresses[place] = address;
        }
    }
}
