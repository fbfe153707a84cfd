package dev.shunt.trace;

import dev.shunt.batch.Keys;
import dev.shunt.batch.RowOrder;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.SortedColumns;
import dev.shunt.value.vector.Vector;

/** Finds the rows of keys in a block. Where both sides have longs it compares those, and otherwise it encodes the rows that it tries. */
final class KeySearch {
    private final RowOrder order;
    private final Keys keys;
    private final int[] columnOfPart;

    /** Null unless every part is an ascending key of longs. */
    private final Vector.Longs[] longs;

    private final boolean unique;
    private ByteWriter scratch;
    private SortedColumns block;
    private int rows;
    private boolean hasLongs;
    private int end;

    KeySearch(RowOrder order, Keys keys) {
        this.order = order;
        this.keys = keys;
        unique = keys.width() == order.parts().size();
        columnOfPart = new int[keys.width()];
        var vectors = new Vector.Longs[keys.width()];
        int count = 0;
        while (count < vectors.length
                && order.parts().get(count) instanceof RowOrder.Key key
                && !key.descending()
                && keys.columns()[count] instanceof Vector.Longs values) {
            columnOfPart[count] = key.column();
            vectors[count++] = values;
        }
        longs = count == vectors.length ? vectors : null;
    }

    void enter(RunBlock next) {
        block = next.columns();
        rows = next.rows();
        end = 0;
        hasLongs = longs != null;
        for (int part = 0; hasLongs && part < longs.length; part++) {
            hasLongs = block.hasLongs(columnOfPart[part], longs[part].form());
        }
    }

    /** The first row that is not less than a key, which must be above the last one that was looked for in this block. */
    int find(int key) {
        if (!hasLongs) {
            return findEncoded(key);
        }
        int from = end;
        int until = rows;
        for (int part = 0; part < longs.length && from < until; part++) {
            if (longs[part].isNull(key)) {
                return findEncoded(key);
            }
            int column = columnOfPart[part];
            long value = longs[part].values()[key];
            from = block.ceiling(column, from, until, value);
            if (from == until || block.getLong(column, from) != value) {
                until = from;
            } else if (unique && part == longs.length - 1) {
                until = from + 1;
            } else if (value != Long.MAX_VALUE) {
                until = block.ceiling(column, from + 1, until, value + 1);
            }
        }
        end = until;
        return from;
    }

    /** Where the rows of the last key end. */
    int end() {
        return end;
    }

    private int findEncoded(int key) {
        scratch = scratch == null ? new ByteWriter() : scratch;
        int from = firstAtLeast(end, key, 0);
        end = from == rows || compare(from, key) != 0 ? from : unique ? from + 1 : firstAtLeast(from + 1, key, 1);
        return from;
    }

    /** Tries the first row before the middle one, as keys often follow each other. */
    private int firstAtLeast(int from, int key, int comparison) {
        int low = from;
        int high = rows;
        for (int row = from; low < high; row = (low + high) >>> 1) {
            if (compare(row, key) >= comparison) {
                high = row;
            } else {
                low = row + 1;
            }
        }
        return low;
    }

    private int compare(int row, int key) {
        return order.compare(block, row, keys.encoded(), key, scratch);
    }
}
