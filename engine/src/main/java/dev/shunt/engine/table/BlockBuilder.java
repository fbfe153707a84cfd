package dev.shunt.engine.table;

import dev.shunt.value.ByteReader;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.List;

/** Makes a block from rows of an old one and loose rows, which come in key order. */
final class BlockBuilder {
    private final long[] widths;
    private final List<VectorBuilder> slots = new ArrayList<>();
    private final Block old;
    private final int[] oldRows;
    private final List<Vector> oldSlots = new ArrayList<>();
    private int oldRowsAdded;
    private int size;

    /** {@code old} may be null if none of its rows is wanted. */
    BlockBuilder(int rows, Block old, int[] oldRows) {
        this.widths = new long[rows];
        this.old = old;
        this.oldRows = oldRows;
        for (int row : oldRows) {
            widen(old.width(row));
        }
    }

    /** Adds the next so many of the old block's rows. */
    void addPacked(int count) {
        for (int slot = 0; count > 0 && slot < slots.size(); slot++) {
            if (slot == oldSlots.size()) {
                oldSlots.add(old.select(slot, oldRows, oldRows.length, null));
            }
            slots.get(slot).add(oldSlots.get(slot), oldRowsAdded, oldRowsAdded + count);
        }
        for (int added = 0; added < count; added++) {
            widths[size++] = old.width(oldRows[oldRowsAdded++]);
        }
    }

    void addLoose(byte[] row) {
        var in = new ByteReader(row);
        int width = in.readVarInt();
        widen(width);
        for (int slot = 0; slot < slots.size(); slot++) {
            if (slot < width) {
                slots.get(slot).read(in);
            } else {
                slots.get(slot).add(null);
            }
        }
        widths[size++] = width;
    }

    private void widen(int width) {
        while (slots.size() < width) {
            var slot = new VectorBuilder(widths.length);
            for (int row = 0; row < size; row++) {
                slot.add(null);
            }
            slots.add(slot);
        }
    }

    byte[] build() {
        return Block.pack(widths, slots.stream().map(VectorBuilder::build).toList());
    }
}
