package dev.shunt.storage.state;

import dev.shunt.storage.memory.EntryTable;
import dev.shunt.storage.run.Cursor;
import dev.shunt.storage.run.KeyRange;
import dev.shunt.storage.run.Run;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** A layer as the leader sees it: a hash table of writes and cached entries, over the newest view. */
final class OpenLayer implements LayerReader {
    private final int number;
    private final OpenLayers owner;
    private final EntryTable table;
    /** Whether the table has seen the layer's whole life and forgotten nothing, so that what it lacks is absent. */
    private boolean complete;
    /** The table has every key that was written after this epoch. */
    private long evictedAt;

    OpenLayer(int number, OpenLayers owner, boolean empty) {
        this.number = number;
        this.owner = owner;
        this.table = new EntryTable(owner.account());
        this.complete = empty;
        this.evictedAt = owner.epoch() - 1;
    }

    int number() {
        return number;
    }

    @Override
    public byte[] get(byte[] key) {
        int entry = table.find(key);
        if (entry != EntryTable.UNKNOWN) {
            return table.read(entry, owner.epoch());
        }
        if (complete) {
            return null;
        }
        SealedLayer below = sealed().upTo(evictedAt);
        byte[] value = below.get(key);
        remember(below, key, value);
        return value;
    }

    @Override
    public byte[][] getAll(List<byte[]> keys) {
        byte[][] values = new byte[keys.size()][];
        List<byte[]> missing = new ArrayList<>();
        IntArrayList places = new IntArrayList();
        for (int i = 0; i < values.length; i++) {
            int entry = table.find(keys.get(i));
            if (entry != EntryTable.UNKNOWN) {
                values[i] = table.read(entry, owner.epoch());
            } else if (!complete) {
                missing.add(keys.get(i));
                places.add(i);
            }
        }
        if (!missing.isEmpty()) {
            SealedLayer below = sealed().upTo(evictedAt);
            byte[][] found = below.getAll(missing);
            for (int i = 0; i < found.length; i++) {
                values[places.getInt(i)] = found[i];
                remember(below, missing.get(i), found[i]);
            }
        }
        return values;
    }

    /** An absence above the disk's greatest key is cheap to find again, and is mostly about to be filled. */
    private void remember(SealedLayer below, byte[] key, byte[] value) {
        if ((value != null || below.image().diskReaches(key)) && owner.account().admits()) {
            table.remember(key, value, owner.epoch());
        }
    }

    @Override
    public void addCursors(KeyRange range, List<Cursor> cursors) {
        table.addCursors(range, cursors);
        sealed().addCursors(range, cursors);
    }

    /** Sets a value, or deletes it for null. */
    void write(byte[] key, byte[] value) {
        boolean clean = !table.hasOpenWrites();
        table.write(key, value, owner.epoch());
        if (clean && table.hasOpenWrites()) {
            owner.written(this);
        }
    }

    Run seal() {
        return table.seal(owner.epoch());
    }

    /** Lets go of the entries that were of no use since the last call, and so of all if that was in this epoch. */
    void evict() {
        long epoch = owner.epoch();
        if (table.evict(epoch, epoch - evictedAt)) {
            complete = false;
        }
        evictedAt = epoch;
    }

    long cacheBytes() {
        return table.heapBytes();
    }

    private SealedLayer sealed() {
        return owner.view().layer(number);
    }
}
