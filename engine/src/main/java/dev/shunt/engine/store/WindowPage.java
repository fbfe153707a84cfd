package dev.shunt.engine.store;

import dev.shunt.engine.row.Keys;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Consecutive rows of one of a window's partitions, with their results. It has the rows whose slots are above {@link #lower}
 * and up to its bound. It is stored under the bound, so a seek finds the page of a row, and {@code lower} the page before.
 *
 * <p>A row's <em>slot</em> is {@link #ROW}, its entry's key after the partition, and the number of the copy. The last
 * page's bound is {@link #LAST}. A row that was retracted more often than it was given has its count under {@link #DEBT}.
 */
final class WindowPage {
    static final byte ROW = 0;
    static final byte LAST = 1;
    static final byte DEBT = 2;

    /** One copy of a row. */
    static final class Row {
        final byte[] slot;

        /** Null for a row that is not stored yet. */
        final Object[] storedResults;

        final Object[] results;
        private Object[] values;

        Row(byte[] slot, Object[] storedResults, Object[] results) {
            this.slot = slot;
            this.storedResults = storedResults;
            this.results = results;
        }

        /** The row as it was fed. */
        Object[] values(int orderKeys) {
            if (values == null) {
                values = decode(orderKeys);
            }
            return values;
        }

        /** The same, without keeping it. */
        Object[] decode(int orderKeys) {
            var in = new ByteReader(slot, 1);
            for (int key = 0; key < orderKeys; key++) {
                KeyCodec.skip(in);
            }
            return RowCodec.readRow(in);
        }

        /** The row as it is read: as it was fed, and then a record of these results. */
        Object[] with(Object[] shown, int orderKeys) {
            Object[] row = Arrays.copyOf(values(orderKeys), values(orderKeys).length + 1);
            row[row.length - 1] = new ArrayValue(Arrays.asList(shown));
            return row;
        }
    }

    final byte[] bound;
    final List<Row> rows = new ArrayList<>();

    /** The bound of the page before, or empty if there is none. */
    byte[] lower = Keys.EMPTY;

    /** In the last page, how many of the partition's rows have a debt. */
    long debts;

    boolean dirty;

    // Where this epoch first and last added a row or took one away.
    int firstChange = Integer.MAX_VALUE;
    int lastChange = -1;

    /** {@code stored} is null for a page that does not exist yet. */
    WindowPage(byte[] bound, byte[] stored) {
        this.bound = bound;
        if (stored != null) {
            var in = new ByteReader(stored);
            lower = in.readBytes(in.readVarInt());
            debts = in.readVarLong();
            while (in.hasRemaining()) {
                byte[] slot = in.readBytes(in.readVarInt());
                Object[] results = RowCodec.readRow(in);
                rows.add(new Row(slot, results, results.clone()));
            }
        }
    }

    static byte[] encode(byte[] lower, long debts, List<Row> rows) {
        var out = new ByteWriter();
        out.writeVarLong(lower.length);
        out.writeBytes(lower);
        out.writeVarLong(debts);
        for (Row row : rows) {
            out.writeVarLong(row.slot.length);
            out.writeBytes(row.slot);
            RowCodec.writeRow(out, row.results);
        }
        return out.toByteArray();
    }

    /** The key of a bound, a slot or a debt in the store's space. */
    static byte[] key(byte[] partition, byte[] suffix) {
        byte[] key = Arrays.copyOf(partition, partition.length + suffix.length);
        System.arraycopy(suffix, 0, key, partition.length, suffix.length);
        return key;
    }

    boolean isFirst() {
        return lower.length == 0;
    }

    boolean isLast() {
        return bound[0] == LAST;
    }

    /** How many of its rows come before a slot. */
    int countBefore(byte[] slot) {
        int found = Collections.binarySearch(
                rows, new Row(slot, null, null), (a, b) -> Arrays.compareUnsigned(a.slot, b.slot));
        return found < 0 ? ~found : found;
    }

    void changedAt(int place) {
        dirty = true;
        firstChange = Math.min(firstChange, place);
        lastChange = Math.max(lastChange, place);
    }
}
