package dev.shunt.storage.memory;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Entries packed into pages, and known by their positive addresses. An entry is four integers, its key, and room for its
 * value. Pages are freed whole. An entry that outgrows its room moves, and leaves behind its key and its new address.
 */
final class EntryPages {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

    private static final int KEY_LENGTH = 0;
    private static final int ROOM = 4;
    /** A length, or {@link #ABSENT}, or the negated address that the entry moved to. */
    private static final int VALUE_LENGTH = 8;

    private static final int MARK = 12;
    private static final int HEADER_BYTES = 16;
    private static final int ABSENT = -1;

    /** Pages grow up to 256 KiB, which no collector treats as huge. An address counts in units of four bytes. */
    private static final int OFFSET_BITS = 16;

    private static final int LARGEST_PAGE_BYTES = Integer.BYTES << OFFSET_BITS;
    private static final int FIRST_PAGE_BYTES = 256;
    private static final int MOST_PAGES = 1 << (Integer.SIZE - 1 - OFFSET_BITS);

    private final ShardCache cache;
    private final EntryTable owner;
    private final IntArrayList freeNumbers = new IntArrayList();
    /** Page 0 has no room, so that no address is 0 or 1. */
    private byte[][] pages = {new byte[0]};
    /** How much of each page is filled. */
    private int[] used = {0};

    private int highestPage;
    /** The page that is being filled. */
    private int lastPage;

    private long heapBytes;

    EntryPages(ShardCache cache, EntryTable owner) {
        this.cache = cache;
        this.owner = owner;
    }

    long heapBytes() {
        return heapBytes;
    }

    /** Adds an entry that has no value yet. */
    int add(byte[] key, int keyFrom, int keyLength, int leastRoom) {
        int size = (HEADER_BYTES + keyLength + leastRoom + 3) & ~3;
        if (size > pages[lastPage].length - used[lastPage]) {
            addPage(size);
        }
        int address = lastPage << OFFSET_BITS | used[lastPage] >> 2;
        used[lastPage] += size;
        setField(address, KEY_LENGTH, keyLength);
        setField(address, ROOM, size - HEADER_BYTES - keyLength);
        setField(address, VALUE_LENGTH, ABSENT);
        System.arraycopy(key, keyFrom, pages[lastPage], keyFrom(address), keyLength);
        return address;
    }

    /** Adds a copy of an entry, without its mark. */
    int copy(int address) {
        int keyLength = keyLength(address);
        int room = valueLength(address);
        int copy = add(page(address), keyFrom(address), keyLength, room);
        System.arraycopy(page(address), keyFrom(address) + keyLength, page(copy), keyFrom(copy) + keyLength, room);
        setField(copy, VALUE_LENGTH, field(address, VALUE_LENGTH));
        return copy;
    }

    private void addPage(int leastBytes) {
        lastPage = freeNumbers.isEmpty() ? ++highestPage : freeNumbers.popInt();
        if (lastPage == MOST_PAGES) {
            throw new IllegalStateException("One space has more in memory than a table can hold");
        }
        if (lastPage == pages.length) {
            pages = Arrays.copyOf(pages, 2 * lastPage);
            used = Arrays.copyOf(used, 2 * lastPage);
        }
        int size = Math.max(leastBytes, Math.clamp(heapBytes / 4, FIRST_PAGE_BYTES, LARGEST_PAGE_BYTES));
        pages[lastPage] = new byte[size];
        used[lastPage] = 0;
        heapBytes += size;
        cache.charge(size);
        cache.pageAdded(owner, lastPage, size);
    }

    /** Adds nothing more to a page, and returns those of its entries that have not moved. */
    int[] closePage(int number) {
        if (number == lastPage) {
            lastPage = 0;
        }
        IntArrayList entries = new IntArrayList();
        int offset = 0;
        while (offset < used[number]) {
            int address = number << OFFSET_BITS | offset >> 2;
            if (field(address, VALUE_LENGTH) >= ABSENT) {
                entries.add(address);
            }
            offset += size(address);
        }
        return entries.toIntArray();
    }

    void freePage(int number) {
        heapBytes -= pages[number].length;
        cache.charge(-pages[number].length);
        pages[number] = null;
        freeNumbers.add(number);
    }

    int size(int address) {
        return HEADER_BYTES + keyLength(address) + field(address, ROOM);
    }

    /** Sets the value, or an absence for null, and returns the address that the entry has afterwards. */
    int setValue(int address, byte[] value) {
        if (value == null) {
            setField(address, VALUE_LENGTH, ABSENT);
            return address;
        }
        int target = address;
        int room = field(address, ROOM);
        if (value.length > room) {
            target = add(page(address), keyFrom(address), keyLength(address), value.length + room / 4);
            setMark(target, mark(address));
            setField(address, VALUE_LENGTH, -target);
        }
        setField(target, VALUE_LENGTH, value.length);
        System.arraycopy(value, 0, page(target), keyFrom(target) + keyLength(target), value.length);
        return target;
    }

    /** Where the entry that was once at this address is now. */
    int follow(int address) {
        int current = address;
        for (int length = field(current, VALUE_LENGTH); length < ABSENT; length = field(current, VALUE_LENGTH)) {
            current = -length;
        }
        return current;
    }

    byte[] value(int address) {
        int length = field(address, VALUE_LENGTH);
        int from = keyFrom(address) + keyLength(address);
        return length == ABSENT ? null : Arrays.copyOfRange(page(address), from, from + length);
    }

    boolean isAbsent(int address) {
        return field(address, VALUE_LENGTH) == ABSENT;
    }

    int valueLength(int address) {
        return Math.max(0, field(address, VALUE_LENGTH));
    }

    /** An integer that the table keeps with each entry. */
    int mark(int address) {
        return field(address, MARK);
    }

    void setMark(int address, int mark) {
        setField(address, MARK, mark);
    }

    boolean hasKey(int address, byte[] key) {
        int from = keyFrom(address);
        return Arrays.equals(page(address), from, from + keyLength(address), key, 0, key.length);
    }

    int compareKey(int address, byte[] key) {
        int from = keyFrom(address);
        return Arrays.compareUnsigned(page(address), from, from + keyLength(address), key, 0, key.length);
    }

    int compareKeys(int left, int right) {
        int leftFrom = keyFrom(left);
        int rightFrom = keyFrom(right);
        return Arrays.compareUnsigned(
                page(left), leftFrom, leftFrom + keyLength(left), page(right), rightFrom, rightFrom + keyLength(right));
    }

    byte[] page(int address) {
        return pages[address >>> OFFSET_BITS];
    }

    /** Where the key starts in its page. The value follows it. */
    static int keyFrom(int address) {
        return offset(address) + HEADER_BYTES;
    }

    int keyLength(int address) {
        return field(address, KEY_LENGTH);
    }

    private static int offset(int address) {
        return (address & ((1 << OFFSET_BITS) - 1)) << 2;
    }

    private int field(int address, int field) {
        return (int) INT.get(page(address), offset(address) + field);
    }

    private void setField(int address, int field, int value) {
        INT.set(page(address), offset(address) + field, value);
    }
}
