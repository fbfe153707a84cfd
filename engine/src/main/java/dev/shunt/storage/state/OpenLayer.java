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
    private final MirrorKeeper.Demand demand;

    OpenLayer(int number, OpenLayers owner, EntryTable table, MirrorKeeper.Demand demand) {
        this.number = number;
        this.owner = owner;
        this.table = table;
        this.demand = demand;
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
        if (!table.mayLieBelow(key)) {
            return null;
        }
        SealedLayer below = sealed().upTo(table.forgottenUpTo());
        byte[] value = below.get(key);
        remember(below, key, value);
        return value;
    }

    @Override
    public byte[][] getAll(List<byte[]> keys) {
        int[] entries = table.findAll(keys);
        byte[][] values = new byte[entries.length][];
        List<byte[]> missing = new ArrayList<>();
        IntArrayList places = new IntArrayList();
        for (int i = 0; i < entries.length; i++) {
            if (entries[i] != EntryTable.UNKNOWN) {
                values[i] = table.read(entries[i], owner.epoch());
            } else if (table.mayLieBelow(keys.get(i))) {
                missing.add(keys.get(i));
                places.add(i);
            }
        }
        if (!missing.isEmpty()) {
            SealedLayer below = sealed().upTo(table.forgottenUpTo());
            byte[][] found = below.getAll(missing);
            for (int i = 0; i < found.length; i++) {
                values[places.getInt(i)] = found[i];
                remember(below, missing.get(i), found[i]);
            }
        }
        return values;
    }

    byte[] getWithoutCaching(byte[] key) {
        int entry = table.find(key);
        return entry == EntryTable.UNKNOWN ? sealed().get(key) : table.peek(entry);
    }

    /** A key above the disk's greatest is cheap to look up again, and is mostly about to be written. */
    private void remember(SealedLayer below, byte[] key, byte[] value) {
        if (below.image().diskReaches(key)) {
            demand.lookedUp(value == null ? 0 : value.length);
            table.remember(key, value, owner.epoch());
        }
    }

    @Override
    public void addCursors(KeyRange range, List<Cursor> cursors) {
        SealedLayer below = sealed();
        if (below.image().diskReaches(range.start())) {
            demand.scanned();
        }
        table.addCursors(range, cursors);
        below.addCursors(range, cursors);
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

    void drop() {
        table.drop();
    }

    private SealedLayer sealed() {
        return owner.sealed(number);
    }
}
