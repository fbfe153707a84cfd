package dev.shunt.storage.memory;

import dev.shunt.storage.run.Cursor;
import dev.shunt.storage.run.KeyRange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The addresses of the entries that the open epoch wrote. They are sorted only when a scan asks, and into a few lists
 * of very different sizes, so that writes and scans can take turns without a quadratic cost.
 */
final class OpenWrites {
    private static final int SIZE_RATIO = 32;

    private final EntryPages pages;
    private final IntArrayList unsorted = new IntArrayList();
    /** Largest first. No key is in two of them. */
    private final List<int[]> sorted = new ArrayList<>(2);

    OpenWrites(EntryPages pages) {
        this.pages = pages;
    }

    void add(int address) {
        unsorted.add(address);
    }

    void addCursors(KeyRange range, List<Cursor> cursors) {
        sortPending();
        for (int[] list : sorted) {
            int first = lowerBound(list, range.start());
            if (within(range, list, first)) {
                cursors.add(new ListCursor(range, list, first));
            }
        }
    }

    /** All the addresses, in the order of their keys. */
    int[] inOrder() {
        sortPending();
        int[] all = sorted.removeLast();
        while (!sorted.isEmpty()) {
            all = merge(sorted.removeLast(), all);
        }
        sorted.add(all);
        return all;
    }

    Cursor cursor(int[] addresses) {
        return new ListCursor(KeyRange.ALL, addresses, 0);
    }

    private void sortPending() {
        if (unsorted.isEmpty()) {
            return;
        }
        int[] list = unsorted.toIntArray();
        unsorted.clear();
        KeySorter.sort(pages, list);
        while (!sorted.isEmpty() && sorted.getLast().length / SIZE_RATIO <= list.length) {
            list = merge(sorted.removeLast(), list);
        }
        sorted.add(list);
    }

    /** Gallops through the longer list, so that few of its keys are visited. */
    private int[] merge(int[] left, int[] right) {
        int[] longer = left.length >= right.length ? left : right;
        int[] shorter = left.length >= right.length ? right : left;
        int[] merged = new int[left.length + right.length];
        int stride = longer.length / shorter.length;
        int taken = 0;
        for (int i = 0; i < shorter.length; i++) {
            int end = gallop(longer, taken, stride, shorter[i]);
            System.arraycopy(longer, taken, merged, taken + i, end - taken);
            merged[end + i] = shorter[i];
            taken = end;
        }
        System.arraycopy(longer, taken, merged, taken + shorter.length, longer.length - taken);
        return merged;
    }

    private int gallop(int[] list, int from, int firstStride, int address) {
        int low = from;
        int high = from + firstStride - 1;
        for (int stride = firstStride; high < list.length && pages.compareKeys(list[high], address) < 0; stride *= 2) {
            low = high + 1;
            high += stride;
        }
        high = Math.min(high, list.length);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (pages.compareKeys(list[middle], address) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int lowerBound(int[] list, byte[] key) {
        int low = 0;
        int high = list.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (pages.compareKey(list[middle], key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean within(KeyRange range, int[] list, int index) {
        if (index == list.length) {
            return false;
        }
        int keyFrom = EntryPages.keyFrom(list[index]);
        return range.reaches(pages.page(list[index]), keyFrom, keyFrom + pages.keyLength(list[index]));
    }

    private final class ListCursor extends Cursor {
        private final KeyRange range;
        private final int[] list;
        private int index;

        ListCursor(KeyRange range, int[] list, int first) {
            this.range = range;
            this.list = list;
            this.index = first;
        }

        @Override
        public boolean next() {
            if (!within(range, list, index)) {
                return false;
            }
            int address = pages.follow(list[index++]);
            int keyFrom = EntryPages.keyFrom(address);
            int keyTo = keyFrom + pages.keyLength(address);
            show(pages.page(address), keyFrom, keyTo, keyTo + pages.valueLength(address), pages.isAbsent(address));
            return true;
        }
    }
}
