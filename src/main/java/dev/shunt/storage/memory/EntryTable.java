package dev.shunt.storage.memory;

import dev.shunt.storage.run.Cursor;
import dev.shunt.storage.run.KeyRange;
import dev.shunt.storage.run.Run;
import dev.shunt.storage.run.RunBuilder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/**
 * One layer's newest values and known absences, by key. It holds every write since it last {@linkplain #evict evicted},
 * and whatever reads were {@linkplain #remember remembered}. For one thread.
 */
public final class EntryTable {
    /** What {@link #find} returns for a key that the table knows nothing of. */
    public static final int UNKNOWN = 0;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long[] NO_SLOTS = new long[1];

    // An entry's mark is two flags under the low bits of the epoch that last used it.
    private static final int WRITTEN = 1;
    private static final int REUSED = 2;
    private static final int FLAG_BITS = 2;

    private final CacheAccount account;
    private EntryPages pages;
    /** Linear probing. A slot is a hash above an address, or 0. */
    private long[] slots = NO_SLOTS;

    private int size;
    /** Null while the open epoch has written nothing. */
    private OpenWrites writes;

    public EntryTable(CacheAccount account) {
        this.account = account;
        this.pages = new EntryPages(account);
    }

    /** A handle for {@link #read} that is valid until the next change, or {@link #UNKNOWN}. */
    public int find(byte[] key) {
        return (int) slots[slotOf(key, hash(key))];
    }

    /** The value, or null if the key is known to be absent. */
    public byte[] read(int entry, long epoch) {
        touch(entry, epoch);
        return pages.value(entry);
    }

    /** Caches what was read from below, null for an absence. */
    public void remember(byte[] key, byte[] value, long epoch) {
        int hash = hash(key);
        int slot = slotOf(key, hash);
        if (slots[slot] == 0) {
            insert(slot, hash, key, value, epoch);
        }
    }

    /** Sets a value, or deletes it for null. */
    public void write(byte[] key, byte[] value, long epoch) {
        int hash = hash(key);
        int slot = slotOf(key, hash);
        int entry = (int) slots[slot];
        if (entry == UNKNOWN) {
            entry = insert(slot, hash, key, value, epoch);
        } else if (value == null && pages.isAbsent(entry)) {
            return;
        } else {
            entry = pages.setValue(entry, value);
            slots[slot] = (long) hash << Integer.SIZE | entry;
            touch(entry, epoch);
        }
        int mark = pages.mark(entry);
        if ((mark & WRITTEN) == 0) {
            pages.setMark(entry, mark | WRITTEN);
            if (writes == null) {
                writes = new OpenWrites(pages);
            }
            writes.add(entry);
        }
    }

    public boolean hasOpenWrites() {
        return writes != null;
    }

    /** Adds cursors over the open epoch's writes. */
    public void addCursors(KeyRange range, List<Cursor> cursors) {
        if (writes != null) {
            writes.addCursors(range, cursors);
        }
    }

    /** Returns the open epoch's writes, of which there must be some. They stay here as cached entries. */
    public Run seal(long epoch) {
        int[] addresses = writes.inOrder();
        long dataBytes = 0;
        for (int address : addresses) {
            int entry = pages.follow(address);
            pages.setMark(entry, pages.mark(entry) & ~WRITTEN);
            dataBytes += pages.keyLength(entry) + pages.valueLength(entry);
        }
        RunBuilder run = new RunBuilder(addresses.length, Math.toIntExact(dataBytes));
        Cursor cursor = writes.cursor(addresses);
        while (cursor.next()) {
            run.add(cursor);
        }
        writes = null;
        return run.build(epoch, epoch);
    }

    /**
     * Between epochs, keeps only the entries that have proved useful within the last {@code epochs}: those used in more
     * than one epoch, and those too young to tell. Returns whether any was let go.
     */
    public boolean evict(long epoch, long epochs) {
        if (writes != null) {
            throw new IllegalStateException("Open writes cannot be evicted");
        }
        EntryPages kept = new EntryPages(account);
        int sizeBefore = size;
        for (int slot = 0; slot < slots.length; slot++) {
            int entry = (int) slots[slot];
            if (entry == UNKNOWN) {
                continue;
            }
            int mark = pages.mark(entry);
            int age = (stamp(epoch) - (mark >>> FLAG_BITS << FLAG_BITS)) >>> FLAG_BITS;
            if (age < ((mark & REUSED) != 0 ? epochs : epochs / 4)) {
                int copy = kept.copy(pages, entry);
                kept.setMark(copy, mark);
                slots[slot] += (long) copy - entry;
            } else {
                slots[slot] = 0;
                size--;
            }
        }
        account.add(-pages.heapBytes());
        pages = kept;
        resize(size == 0 ? 0 : Integer.highestOneBit(size + size / 2) << 1);
        return size < sizeBefore;
    }

    public long heapBytes() {
        return pages.heapBytes() + slotBytes();
    }

    private long slotBytes() {
        return slots.length == 1 ? 0 : (long) Long.BYTES * slots.length;
    }

    private int insert(int freeSlot, int hash, byte[] key, byte[] value, long epoch) {
        int slot = freeSlot;
        if (++size > slots.length * 3L / 4) {
            resize(Math.max(8, 2 * slots.length));
            slot = slotOf(key, hash);
        }
        int entry = pages.setValue(pages.add(key, 0, key.length, value == null ? 0 : value.length), value);
        pages.setMark(entry, stamp(epoch));
        slots[slot] = (long) hash << Integer.SIZE | entry;
        return entry;
    }

    private void resize(int length) {
        long[] old = slots;
        long bytesBefore = slotBytes();
        slots = length == 0 ? NO_SLOTS : new long[length];
        for (long content : old) {
            if (content != 0) {
                int slot = (int) (content >>> Integer.SIZE) & (length - 1);
                while (slots[slot] != 0) {
                    slot = (slot + 1) & (length - 1);
                }
                slots[slot] = content;
            }
        }
        account.add(slotBytes() - bytesBefore);
    }

    private void touch(int entry, long epoch) {
        int mark = pages.mark(entry);
        if ((mark ^ stamp(epoch)) >>> FLAG_BITS != 0) {
            pages.setMark(entry, stamp(epoch) | REUSED | (mark & WRITTEN));
        }
    }

    private static int stamp(long epoch) {
        return (int) epoch << FLAG_BITS;
    }

    /** The slot that holds the key, or else the free one that would. */
    private int slotOf(byte[] key, int hash) {
        int mask = slots.length - 1;
        for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
            long content = slots[slot];
            if (content == 0 || ((int) (content >>> Integer.SIZE) == hash && pages.hasKey((int) content, key))) {
                return slot;
            }
        }
    }

    private static int hash(byte[] key) {
        long hash = key.length;
        long tail = 0;
        if (key.length >= Long.BYTES) {
            for (int at = 0; at + Long.BYTES < key.length; at += Long.BYTES) {
                hash = mix(hash ^ (long) LONG.get(key, at));
            }
            tail = (long) LONG.get(key, key.length - Long.BYTES);
        } else {
            for (byte part : key) {
                tail = tail << Byte.SIZE | (part & 0xFF);
            }
        }
        return (int) mix(mix(hash) ^ tail);
    }

    private static long mix(long bits) {
        long folded = (bits ^ bits >>> 32) * MULTIPLIER;
        return folded ^ folded >>> 32;
    }
}
