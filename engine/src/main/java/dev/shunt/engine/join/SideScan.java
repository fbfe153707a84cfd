package dev.shunt.engine.join;

import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import dev.shunt.value.LongValues;
import dev.shunt.value.Supervision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Goes through one side of a join in key order, a join key at a time. */
final class SideScan implements AutoCloseable {
    /** A seek costs about as much as this many steps. */
    private static final int STEPS_BEFORE_SEEK = 16;

    /** Many queries may scan at once, so few wide rows are kept. */
    private static final int KEPT_BYTES = 512 << 10;

    private final Side side;
    private final int keyWidth;
    private final StateReader state;
    private final byte[] prefix;
    private RowScan scan;
    private byte[] key;

    SideScan(Side side, int keyWidth, StateReader state, RowScan.Range range) {
        this.side = side;
        this.keyWidth = keyWidth;
        this.state = state;
        this.prefix = range.prefix();
        seek(range.from());
    }

    /** The join key of the next stored row, or null at the end. */
    byte[] key() {
        return key;
    }

    void skipTo(byte[] target) {
        for (int steps = 0; key != null && Arrays.compareUnsigned(key, target) < 0; steps++) {
            if (steps < STEPS_BEFORE_SEEK || scan.skipTo(target)) {
                step();
            } else {
                seek(target);
            }
        }
    }

    /** The rows of a join key that is not beyond the next one. */
    Bucket take(byte[] wanted) {
        if (!Arrays.equals(key, wanted)) {
            return Bucket.EMPTY;
        }
        List<Bucket.Copies> rows = new ArrayList<>(1);
        long bytes = 0;
        while (Arrays.equals(key, wanted)) {
            if (rows.size() == Bucket.KEPT_ROWS || bytes > KEPT_BYTES) {
                Bucket hot = Bucket.startingWith(rows, side, state, wanted, scan.position());
                seek(wanted.length == prefix.length ? null : Keys.beyond(wanted));
                return hot;
            }
            Object[] row = side.row(scan.row());
            if (row != null) {
                rows.add(new Bucket.Copies(row, scan.count()));
            }
            step();
            // Most keys have one row, which need not be weighed.
            if (row != null && Arrays.equals(key, wanted)) {
                bytes += LongValues.heapBytesOfAll(Arrays.asList(row));
            }
        }
        return Bucket.of(rows);
    }

    private void seek(byte[] from) {
        close();
        key = null;
        if (from != null) {
            scan = side.layout.scan(state, RowScan.Range.within(prefix, from));
            step();
        }
    }

    private void step() {
        Supervision.nextRow();
        if (!scan.next()) {
            key = null;
        } else if (side.unique) {
            key = scan.position();
        } else if (key == null || !Keys.startsWith(scan.position(), key)) {
            key = Keys.leading(scan.position(), keyWidth);
        }
    }

    @Override
    public void close() {
        if (scan != null) {

            scan.close();
            scan = null;
        }
    }
}
