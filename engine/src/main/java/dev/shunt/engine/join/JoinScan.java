package dev.shunt.engine.join;

import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import dev.shunt.value.Supervision;
import java.util.Arrays;

/** A merge join. For each join key it makes each pass, as a loop over inner rows within a loop over outer rows. */
final class JoinScan implements RowScan {
    private final Join join;

    /** The outer and the inner side of the first pass. */
    private final SideScan leading;

    private final SideScan following;

    private byte[] key;
    private Bucket leadingRows;
    private Bucket followingRows;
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

        boolean exchanged = join.passes.getFirst().exchanged();

        this.leading = new SideScan(exchanged ? join.right : join.left, join.keyWidth, state, range);
        try {
            this.following = new SideScan(exchanged ? join.left : join.right, join.keyWidth, state, range);
        } catch (RuntimeException failure) {
            leading.close();
            throw failure;
        }
        this.nextPass = join.passes.size();
    }

    @Override
    public boolean next() {
        while (true) {
            Supervision.nextRow();
            if (innerRows != null) {
                if (nextForOuterRow()) {

                    return true;
                }
            } else if (outerRows != null) {
                nextOuterRow();
            } else if (nextPass < join.passes.size()) {
                pass = join.passes.get(nextPass++);
                outerRows = (nextPass == 1 ? leadingRows : followingRows).cursor();
            } else if (!nextKey()) {
                return false;
            }
        }
    }

    private boolean nextKey() {
        if (!join.passes.getFirst().givesAlone(false)) {
            if (following.key() == null) {
                return false;
            }
            leading.skipTo(following.key());
        }
        key = leading.key();
        if (join.passes.size() > 1
                && following.key() != null
                && (key == null || Arrays.compareUnsigned(following.key(), key) < 0)) {
            key = following.key();
        }
        if (key == null) {
            return false;
        }
        following.skipTo(key);
        leadingRows = leading.take(key);
        followingRows = following.take(key);
        nextPass = 0;
        return true;
    }

    private void nextOuterRow() {
        outer = outerRows.next();
        if (outer == null) {
            outerRows.close();
            outerRows = null;
        } else {
            innerRows = (nextPass == 1 ? followingRows : leadingRows).cursor();
            matched = false;
        }
    }

    private boolean nextForOuterRow() {
        for (Bucket.Copies inner = innerRows.next(); inner != null; inner = innerRows.next()) {
            Supervision.nextRow();
            if (pass.givesPairs()) {
                row = pass.pair(outer.row(), inner.row());
                if (row != null) {
                    matched = true;
                    count = Math.multiplyExact(outer.count(), inner.count());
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

    @Override
    public void close() {
        try (leading;
                following;
                Bucket.Cursor _ = outerRows;
                Bucket.Cursor _ = innerRows) {
            outerRows = null;
            innerRows = null;
        }
    }
}
