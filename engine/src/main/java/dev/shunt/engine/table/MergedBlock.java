package dev.shunt.engine.table;

import dev.shunt.dataflow.RowChange;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Rows of one block as they now stand: its own that no change hides, and the <em>loose</em> ones that changes bring.
 * They have places from 0, in key order.
 */
public final class MergedBlock {
    private static final int[] EVERY_ROW = IntStream.range(0, Vector.MOST_ROWS).toArray();

    /** Null if there is none. */
    private final Block block;

    private final int[] packedRows;
    private final List<RowChange> loose = new ArrayList<>();
    private final int[] loosePlaces;
    private int packedCount;

    /** Takes the block's rows from one up to another, and the changes within the same keys, in their order. */
    MergedBlock(Block block, int from, int until, List<RowChange> changes) {
        this.block = block;
        this.packedRows = new int[until - from];
        this.loosePlaces = new int[changes.size()];
        int next = from;
        for (RowChange change : changes) {
            int found = next == until ? ~until : block.find(change.key(), next);
            keep(next, found < 0 ? ~found : found);
            next = found < 0 ? ~found : found + 1;
            if (!change.deletes()) {
                loosePlaces[loose.size()] = size();
                loose.add(change);
            }
        }
        keep(next, until);
    }

    private void keep(int from, int until) {
        System.arraycopy(EVERY_ROW, from, packedRows, packedCount, until - from);
        packedCount += until - from;
    }

    public int size() {
        return packedCount + loose.size();
    }

    public byte[] key(int place) {
        int index = looseIndex(place);
        return index >= 0 ? loose.get(index).key() : block.key(packedRows[place - ~index]);
    }

    /** The row's slots, from {@code RowCodec}. */
    public byte[] row(int place) {
        int index = looseIndex(place);
        return index >= 0 ? loose.get(index).row() : block.row(packedRows[place - ~index]);
    }

    /** Puts some slots of a packed row over their missing values, and returns false for a loose row. */
    public boolean unpack(int place, int[] slots, Object[] row) {
        int index = looseIndex(place);
        if (index < 0) {
            for (int slot : slots) {
                row[slot] = block.value(slot, packedRows[place - ~index], row[slot]);
            }
        }
        return index < 0;
    }

    /** Reads the block's slots, for the rows in {@link #packedRows}. */
    public Batch.Source packedColumns(Object[] missingValues) {
        return (slot, rows, count) -> block.select(slot, rows, count, missingValues[slot]);
    }

    /** The block's rows that no change hides. */
    public int[] packedRows() {
        return Arrays.copyOf(packedRows, packedCount);
    }

    public List<RowChange> looseRows() {
        return loose;
    }

    /** Those of {@link #packedRows()} from one place up to another. */
    public int[] packedRows(int from, int until) {
        return Arrays.copyOfRange(packedRows, from - countLooseBefore(from), until - countLooseBefore(until));
    }

    public List<RowChange> looseRows(int from, int until) {
        return loose.subList(countLooseBefore(from), countLooseBefore(until));
    }

    /** About what it holds on to, the rows that changes hide included. */
    public long heapBytes() {
        long bytes = block == null ? 0 : block.bytes();
        for (RowChange change : loose) {
            bytes += change.row().length;
        }
        return bytes;
    }

    /** About what the rows take now. */
    long bytes() {
        long packed = block == null ? 0 : (long) block.bytes() * packedCount / block.size();
        return packed + loose.stream().mapToLong(change -> change.row().length).sum();
    }

    /** A block of the rows from one place up to another. */
    byte[] pack(int from, int until) {
        int nextLoose = countLooseBefore(from);
        int endLoose = countLooseBefore(until);
        var builder = new BlockBuilder(
                until - from, block, Arrays.copyOfRange(packedRows, from - nextLoose, until - endLoose));
        int place = from;
        for (; nextLoose < endLoose; nextLoose++) {
            builder.addPacked(loosePlaces[nextLoose] - place);
            builder.addLoose(loose.get(nextLoose).row());
            place = loosePlaces[nextLoose] + 1;
        }
        builder.addPacked(until - place);
        return builder.build();
    }

    private int countLooseBefore(int place) {
        int index = looseIndex(place);
        return index >= 0 ? index : ~index;
    }

    /** The index of the loose row at a place, or else the complement of the number of those before it. */
    private int looseIndex(int place) {
        return Arrays.binarySearch(loosePlaces, 0, loose.size(), place);
    }
}
