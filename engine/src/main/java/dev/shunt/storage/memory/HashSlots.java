package dev.shunt.storage.memory;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds entries by key, with linear probing. A slot is a hash above an entry's address, or 0 if it is free. */
final class HashSlots {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long[] NONE = new long[1];
    private static final int FEWEST = 8;

    private final EntryPages pages;
    private final ShardCache cache;
    private long[] slots = NONE;
    private int size;

    HashSlots(EntryPages pages, ShardCache cache) {
        this.pages = pages;
        this.cache = cache;
    }

    /** The slot that holds the key, or else the free one that would. */
    int slotOf(byte[] key, int hash) {
        int mask = slots.length - 1;
        for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
            long content = slots[slot];
            if (content == 0 || (hashIn(content) == hash && pages.hasKey((int) content, key))) {
                return slot;
            }
        }
    }

    /** The slot of an entry, which must be here. */
    int slotOf(int address) {
        int mask = slots.length - 1;
        int keyFrom = EntryPages.keyFrom(address);
        int slot = hash(pages.page(address), keyFrom, pages.keyLength(address)) & mask;
        while ((int) slots[slot] != address) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    /** The address in the slot where the search for a hash begins, or 0. It need not belong to that hash. */
    int firstCandidate(int hash) {
        return (int) slots[hash & (slots.length - 1)];
    }

    /** The hash of the key in a slot that is not free. */
    int hash(int slot) {
        return hashIn(slots[slot]);
    }

    /** The address in a slot, or 0. */
    int address(int slot) {
        return (int) slots[slot];
    }

    void move(int slot, int address) {
        slots[slot] = content(hashIn(slots[slot]), address);
    }

    /** Adds an entry whose key is not here yet. */
    void add(int hash, int address) {
        if (++size > slots.length * 3L / 4) {
            resize(Math.max(FEWEST, 2 * slots.length));
        }
        place(content(hash, address));
    }

    /** Frees a slot, and pulls back the entries whose search would now stop short of them. */
    void remove(int slot) {
        int mask = slots.length - 1;
        int hole = slot;
        for (int next = (hole + 1) & mask; slots[next] != 0; next = (next + 1) & mask) {
            if (((next - hashIn(slots[next])) & mask) >= ((next - hole) & mask)) {
                slots[hole] = slots[next];
                hole = next;
            }
        }
        slots[hole] = 0;
        if (--size == 0) {
            resize(0);
        } else if (size < slots.length / 8) {
            resize(slots.length / 4);
        }
    }

    long heapBytes() {
        return slots == NONE ? 0 : (long) Long.BYTES * slots.length;
    }

    private void resize(int length) {
        long[] old = slots;
        cache.charge(-heapBytes());
        slots = length == 0 ? NONE : new long[length];
        cache.charge(heapBytes());
        for (long content : old) {
            if (content != 0) {
                place(content);
            }
        }
    }

    private void place(long content) {
        int mask = slots.length - 1;
        int slot = hashIn(content) & mask;
        while (slots[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        slots[slot] = content;
    }

    private static long content(int hash, int address) {
        return (long) hash << Integer.SIZE | address;
    }

    private static int hashIn(long content) {
        return (int) (content >>> Integer.SIZE);
    }

    static int hash(byte[] key) {
        return hash(key, 0, key.length);
    }

    private static int hash(byte[] bytes, int from, int length) {
        int to = from + length;
        long hash = length;
        long tail = 0;
        if (length >= Long.BYTES) {
            for (int at = from; at + Long.BYTES < to; at += Long.BYTES) {
                hash = mix(hash ^ (long) LONG.get(bytes, at));
            }
            tail = (long) LONG.get(bytes, to - Long.BYTES);
        } else {
            for (int at = from; at < to; at++) {
                tail = tail << Byte.SIZE | (bytes[at] & 0xFF);
            }
        }
        return (int) mix(mix(mix(hash) ^ tail));
    }

    private static long mix(long bits) {
        long folded = (bits ^ bits >>> 32) * MULTIPLIER;
        return folded ^ folded >>> 29;
    }
}
