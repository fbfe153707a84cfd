package dev.shunt.engine.scan;

import dev.shunt.engine.row.RowScan;
import dev.shunt.value.LongForm;
import dev.shunt.value.LongValues;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;

/** Gathers rows that are read one by one. */
final class RowBatches extends StoreScan {
    private static final long MOST_LONG_BYTES = 1 << 20;

    private final RowScan rows;
    private final boolean usesBookmarks;
    private boolean hasRow;
    private byte[] lastGiven;

    RowBatches(RowScan rows) {
        this(rows, false);
    }

    /** A join cannot use bookmarks, as it looks for the same position in its other side. */
    RowBatches(RowScan rows, boolean usesBookmarks) {
        this.usesBookmarks = usesBookmarks;
        this.rows = rows;
        hasRow = rows.next();
    }

    /** That of the next row, or null at the end. */
    byte[] position() {
        return hasRow ? rows.position() : null;
    }

    /** A batch that begins within a partition ends with it, or a place to pause in would come only by chance. */
    @Override
    Batch next() {
        return nextThrough(Arrays.equals(position(), lastGiven) ? lastGiven : null);
    }

    /** The next rows whose positions are at most {@code last}, which is null for the end. Null if there is none. */
    Batch nextThrough(byte[] last) {
        byte[] first = position();
        var gathered = new ArrayList<Object[]>();
        var weights = new LongArrayList();
        long bytes = 0;
        while (hasRow
                && gathered.size() < Math.min(mostRows, Vector.MOST_ROWS)
                && bytes < MOST_LONG_BYTES
                && (last == null || Arrays.compareUnsigned(rows.position(), last) <= 0)) {
            Object[] row = rows.row();
            Object[] previous = gathered.isEmpty() ? null : gathered.getLast();
            for (int column = 0; column < row.length; column++) {
                // The copies of a row share its values.
                boolean shared = previous != null && column < previous.length && previous[column] == row[column];
                bytes += shared ? 0 : LongValues.bytesOf(row[column]);
            }
            gathered.add(row);
            weights.add(rows.count());
            lastGiven = rows.position();
            hasRow = rows.next();
        }
        return gathered.isEmpty()
                ? null
                : give(batchOf(gathered, new Vector.Longs(LongForm.INTEGER, weights.elements(), null)), first, bytes);
    }

    @Override
    public byte[] resumesAt() {
        if (hasRow && Arrays.equals(position(), lastGiven)) {
            return usesBookmarks ? rows.bookmark() : null;
        }
        return hasRow && position().length > 0 ? position() : null;
    }

    @Override
    public void close() {
        rows.close();
    }
}
