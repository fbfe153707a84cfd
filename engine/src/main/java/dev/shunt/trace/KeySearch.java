package dev.shunt.trace;

import dev.shunt.batch.Keys;
import dev.shunt.batch.RowOrder;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.SortedColumns;
import dev.shunt.value.vector.Vector;

/**
 * Finds the rows of keys in a block. The leading parts that are longs on both sides narrow the rows down, one column after another.
 * The rest of the key is then compared with the rows that are left.
 */
final class KeySearch {
    private final RowOrder order;
    private final Keys keys;
    private final Vector[] values;
    private final Vector.Longs[] longs;
    private final int[] columnOfPart;

    /** Whether every part is an ascending key with NULL last. If not, each row that is tried has to be encoded. */
    private final boolean plain;

    private final boolean unique;
    private final ByteWriter scratch;
    private Run run;
    private SortedColumns block;
    private int rows;
    private int partsOfLongs;
    private int end;

    KeySearch(RowOrder order, Keys keys) {
        this.order = order;
        this.keys = keys;
        values = keys.columns();
        longs = new Vector.Longs[values.length];
        unique = values.length == order.parts().size();
        columnOfPart = new int[values.length];
        int part = 0;
        while (part < values.length
                && order.parts().get(part) instanceof RowOrder.Key key
                && !key.descending()
                && !key.nullsFirst()) {
            columnOfPart[part++] = key.column();
        }
        plain = part == values.length;
        scratch = plain ? null : new ByteWriter();
    }

    void enter(RunBlock next) {
        run = next.run();
        block = next.columns();
        rows = next.rows();
        end = 0;
        partsOfLongs = 0;
        while (plain
                && partsOfLongs < values.length
                && values[partsOfLongs] instanceof Vector.Longs part
                && block.hasLongs(columnOfPart[partsOfLongs], part.form())) {
            longs[partsOfLongs++] = part;
        }
    }

    /** The first row that is not less than a key, which must be above the last one that was looked for in this block. */
    int find(int key) {
        int guess = partsOfLongs < values.length ? run.likelyRow(keys, key) : -1;
        if (guess >= end && compare(guess, key, 0) == 0) {
            end = unique ? guess + 1 : firstAtLeast(1, guess + 1, rows, key, 0);
            return guess;
        }
        int from = end;
        int until = rows;
        int part = 0;
        for (; part < partsOfLongs && from < until && !longs[part].isNull(key); part++) {
            long found = block.find(columnOfPart[part], from, until, longs[part].values()[key]);
            from = (int) (found >>> Integer.SIZE);
            until = (int) found;
        }
        if (part < values.length && from < until) {
            from = firstAtLeast(0, from, until, key, part);
            boolean found = from < until && compare(from, key, part) == 0;
            until = !found ? from : unique ? from + 1 : firstAtLeast(1, from + 1, until, key, part);
        }
        end = until;
        return from;
    }

    /** Where the rows of the last key end. */
    int end() {
        return end;
    }

    /** Tries the first row before the middle one, as keys often follow each other. */
    private int firstAtLeast(int comparison, int from, int until, int key, int firstPart) {
        int low = from;
        int high = until;
        for (int row = from; low < high; row = (low + high) >>> 1) {
            if (compare(row, key, firstPart) >= comparison) {
                high = row;
            } else {
                low = row + 1;
            }
        }
        return low;
    }

    private int compare(int row, int key, int firstPart) {
        if (!plain) {
            return order.compare(block, row, keys.encoded(), key, scratch);
        }
        int result = 0;
        for (int part = firstPart; part < values.length && result == 0; part++) {
            result = block.compare(columnOfPart[part], row, values[part], key);
        }
        return result;
    }
}
