package dev.shunt.engine.join;

import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import java.util.Arrays;

/** A merge join. For each join key it makes each pass, as a loop over inner rows within a loop over outer rows. */
final class JoinScan implements RowScan {
    private final Join join;
    private final long limit;
    private final SideScan left;
    private final SideScan right;
    private byte[] stoppedAt;
    private long rowsGiven;

    private byte[] key;
    private Bucket leftRows;
    private Bucket rightRows;
    private int nextPass;
    private Pass pass;
    private Bucket.Cursor outerRows;
    private Bucket.Copies outer;
    private Bucket.Cursor innerRows;
    private boolean matched;
    private Object[] row;
    private long count;

    JoinScan(Join join, StateReader state, Range range) {
        this.join = join;
        this.limit = range.limit();
        this.left = new SideScan(join.left, join.keyWidth, state, range);
        try {
            this.right = new SideScan(join.right, join.keyWidth, state, range);
        } catch (RuntimeException failure) {
            left.close();
            throw failure;
        }
        this.nextPass = join.passes.size();
    }

    @Override
    public boolean next() {
        while (true) {
            if (innerRows != null) {
                if (nextForOuterRow()) {
                    rowsGiven++;
                    return true;
                }
            } else if (outerRows != null) {
                nextOuterRow();
            } else if (nextPass < join.passes.size()) {
                pass = join.passes.get(nextPass++);
                outerRows = (pass.exchanged() ? rightRows : leftRows).cursor();
            } else if (!nextKey()) {
                return false;
            }
        }
    }

    private boolean nextKey() {
        if (!join.passes.getFirst().givesAlone(false)) {
            if (right.key() == null) {
                return false;
            }
            left.skipTo(right.key());
        }
        key = left.key();
        if (join.passes.size() > 1
                && right.key() != null
                && (key == null || Arrays.compareUnsigned(right.key(), key) < 0)) {
            key = right.key();
        }
        if (key == null) {
            return false;
        }
        if (leftRows != null && entriesRead() >= limit) {
            stoppedAt = key;
            return false;
        }
        right.skipTo(key);
        leftRows = left.take(key);
        rightRows = right.take(key);
        nextPass = 0;
        return true;
    }

    private void nextOuterRow() {
        outer = outerRows.next();
        if (outer == null) {
            outerRows.close();
            outerRows = null;
        } else {
            innerRows = (pass.exchanged() ? leftRows : rightRows).cursor();
            matched = false;
        }
    }

    private boolean nextForOuterRow() {
        for (Bucket.Copies inner = innerRows.next(); inner != null; inner = innerRows.next()) {
            if (pass.givesPairs()) {
                row = pass.pair(outer.row(), inner.row());
                if (row != null) {
                    matched = true;
                    count = outer.count() * inner.count();
                    return true;
                }
            } else if (pass.matches(outer.row(), inner.row())) {
                matched = true;
                break;
            }
        }
        innerRows.close();
        innerRows = null;
        row = pass.givesAlone(matched) ? pass.alone(outer.row()) : null;
        count = outer.count();
        return row != null;
    }

    @Override
    public byte[] position() {
        return key;
    }

    @Override
    public Object[] row() {
        return row;
    }

    @Override
    public long count() {
        return count;
    }

    /** A join that multiplies rows is charged for what it gives, as that is then most of the work. */
    @Override
    public long entriesRead() {
        return Math.max(left.entriesRead() + right.entriesRead(), rowsGiven);
    }

    @Override
    public byte[] stoppedAt() {
        return stoppedAt;
    }

    @Override
    public void close() {
        try (left;
                right;
                Bucket.Cursor _ = outerRows;
                Bucket.Cursor _ = innerRows) {
            outerRows = null;
            innerRows = null;
        }
    }
}
