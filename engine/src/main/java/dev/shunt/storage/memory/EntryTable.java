package dev.shunt.storage.memory;

import dev.shunt.storage.run.Cursor;
import dev.shunt.storage.run.KeyRange;
import dev.shunt.storage.run.Run;
import dev.shunt.storage.run.RunBuilder;
import java.util.List;

/**
 * One layer's newest values and known absences, by key: the open epoch's writes, and as many earlier writes and {@linkplain
 * #remember remembered} reads as its cache has room for. For one thread.
 */
public final class EntryTable {
    /** What {@link #find} returns for a key that the table knows nothing of. */
    public static final int UNKNOWN = 0;

    private static final int LOOKAHEAD = 32;
    private static final int RECENT_INSERTS = 1 << 16;
    private static final int FEWEST_INSERTS_JUDGED = 1 << 12;
    private static final int INSERTS_FOR_EACH_REUSE = 16;

    /** A larger value counts as several, or a few blocks and buffered changes could push all the groups out. */
    private static final int BYTES_OF_AN_INSERT = 256;

    // An entry's mark is two flags under the low bits of the epoch that last used it.
    private static final int WRITTEN = 1;
    /** It was used again in a later epoch. That earns it a second chance, which a read and a write in one do not. */
    private static final int REUSED = 2;

    private static final int FLAG_BITS = 2;

    private final ShardCache cache;
    private final EntryPages pages;
    private final HashSlots slots;
    /** Null while the open epoch has written nothing. */
    private OpenWrites writes;

    /** Null unless the layer started empty, and so has no key but those here and those that this filter has. */
    private ForgottenKeys forgotten;

    private long forgottenUpTo;
    private boolean dropped;
    private int recentInserts;
    private long recentReuses;

    @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from removing loads that only warm the cache.
    private int warmed;

    /** {@code empty} says that the layer has no entries so far. */
    public EntryTable(ShardCache cache, boolean empty) {
        this.cache = cache;
        this.forgotten = empty ? new ForgottenKeys() : null;
        this.pages = new EntryPages(cache, this);
        this.slots = new HashSlots(pages, cache);
    }

    /** For a key that the table does not have: whether the layer may have it. */
    public boolean mayLieBelow(byte[] key) {
        return forgotten == null || forgotten.mayHave(HashSlots.hash(key));
    }

    /** The table knows every key that was written after this epoch. */
    public long forgottenUpTo() {
        return forgottenUpTo;
    }

    /** A handle for {@link #read} that is valid until the next change, or {@link #UNKNOWN}. */
    public int find(byte[] key) {
        return slots.address(slots.slotOf(key, HashSlots.hash(key)));
    }

    /**
     * Like {@link #find} for each key. A search waits for main memory twice, for the slot and for the entry. Short loops
     * that do nothing else let the processor overlap those waits.
     */
    public int[] findAll(List<byte[]> wanted) {
        byte[][] keys = wanted.toArray(new byte[0][]);
        int[] entries = new int[keys.length];
        int[] hashes = new int[Math.min(LOOKAHEAD, entries.length)];
        int touched = 0;
        for (int first = 0; first < entries.length; first += LOOKAHEAD) {
            int count = Math.min(LOOKAHEAD, entries.length - first);
            for (int i = 0; i < count; i++) {
                hashes[i] = HashSlots.hash(keys[first + i]);
            }
            for (int i = 0; i < count; i++) {
                entries[first + i] = slots.firstCandidate(hashes[i]);
            }
            for (int i = first; i < first + count; i++) {
                touched += entries[i] == UNKNOWN ? 0 : pages.keyLength(entries[i]);
            }
            for (int i = 0; i < count; i++) {
                entries[first + i] = slots.address(slots.slotOf(keys[first + i], hashes[i]));
            }
        }
        warmed = touched;
        return entries;
    }

    /** The value, or null if the key is known to be absent. */
    public byte[] read(int entry, long epoch) {
        touch(entry, epoch);
        return pages.value(entry);
    }

    /** Like {@link #read}, but it does not count as a use. */
    public byte[] peek(int entry) {
        return pages.value(entry);
    }

    /** Caches what was read from below, null for an absence, if there is room. */
    public void remember(byte[] key, byte[] value, long epoch) {
        int hash = HashSlots.hash(key);
        if (cache.admits() && slots.address(slots.slotOf(key, hash)) == UNKNOWN) {
            insert(hash, key, value, epoch);
        }
    }

    /** Sets a value, or deletes it for null. */
    public void write(byte[] key, byte[] value, long epoch) {
        int hash = HashSlots.hash(key);
        int slot = slots.slotOf(key, hash);
        int entry = slots.address(slot);
        if (value == null && (entry == UNKNOWN ? !mayLieBelow(key) : pages.isAbsent(entry))) {
            return;
        }
        if (entry == UNKNOWN) {
            entry = insert(hash, key, value, epoch);
        } else {
            entry = pages.setValue(entry, value);
            slots.move(slot, entry);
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

    /** Gives the table's memory back. It must not be used again. */
    public void drop() {
        dropped = true;
        cache.charge(-pages.heapBytes() - slots.heapBytes());
        cache.tableDropped();
        dropFilter();
    }

    boolean isDropped() {
        return dropped;
    }

    boolean isRarelyReused() {
        return recentInserts > FEWEST_INSERTS_JUDGED && recentReuses * INSERTS_FOR_EACH_REUSE < recentInserts;
    }

    /** Frees a page, and returns how many bytes of it were moved to the newest instead of being forgotten. */
    long evictPage(int page, long epoch, boolean spareReused) {
        if (writes != null) {
            throw new IllegalStateException("Open writes cannot be evicted");
        }
        long spared = 0;
        for (int entry : pages.closePage(page)) {
            int slot = slots.slotOf(entry);
            int mark = pages.mark(entry);
            if (spareReused && (mark & REUSED) != 0) {
                int copy = pages.copy(entry);
                pages.setMark(copy, mark & ~REUSED);
                slots.move(slot, copy);
                spared += pages.size(copy);
            } else {
                if (!pages.isAbsent(entry)) {
                    forget(slots.hash(slot));
                }
                slots.remove(slot);
                int age = (stamp(epoch) - (mark & ~REUSED)) >>> FLAG_BITS;
                forgottenUpTo = Math.max(forgottenUpTo, epoch - age);
            }
        }
        pages.freePage(page);
        return spared;
    }

    private void forget(int hash) {
        long growth = forgotten == null ? 0 : forgotten.nextGrowth();
        if (growth > 0 && !cache.hasRoomForFilter(growth)) {
            dropFilter();
        } else if (forgotten != null) {
            cache.chargeFilter(growth);
            forgotten.add(hash);
        }
    }

    private void dropFilter() {
        cache.chargeFilter(forgotten == null ? 0 : -forgotten.heapBytes());
        forgotten = null;
    }

    private int insert(int hash, byte[] key, byte[] value, long epoch) {
        recentInserts += value == null ? 1 : 1 + value.length / BYTES_OF_AN_INSERT;
        while (recentInserts >= RECENT_INSERTS) {
            recentInserts /= 2;
            recentReuses /= 2;
        }
        int entry = pages.setValue(pages.add(key, 0, key.length, value == null ? 0 : value.length), value);
        pages.setMark(entry, stamp(epoch));
        slots.add(hash, entry);
        return entry;
    }

    private void touch(int entry, long epoch) {
        int mark = pages.mark(entry);
        if ((mark ^ stamp(epoch)) >>> FLAG_BITS != 0) {
            recentReuses++;
            pages.setMark(entry, stamp(epoch) | REUSED | (mark & WRITTEN));
        }
    }

    private static int stamp(long epoch) {
        return (int) epoch << FLAG_BITS;
    }
}
