package dev.shunt.engine.join;

import dev.shunt.engine.row.Keys;
import dev.shunt.engine.row.RowScan;
import dev.shunt.storage.StateReader;
import dev.shunt.value.Supervision;
import java.util.Arrays;

/** A merge join. For each join key it makes each pass, as a loop over inner rows within a loop over outer rows. */
final class JoinScan implements RowScan {
    private final Join join;
    private final long limit;

    /** The outer and the inner side of the first pass. */
    private final SideScan leading;

    private final SideScan following;
    private byte[] stoppedAt;
    private long rowsGiven;
    private long outerRowsTaken;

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
        this.limit = range.limit();
        boolean exchanged = join.passes.getFirst().exchanged();
        // The range may start within a key, of which the inner side is then still needed whole.
        byte[] firstKey =
                range.from().length > range.prefix().length ? Keys.leading(range.from(), join.keyWidth) : range.from();
        this.leading = new SideScan(exchanged ? join.right : join.left, join.keyWidth, state, range);
        try {
            this.following = new SideScan(
                    exchanged ? join.left : join.right, join.keyWidth, state, Range.within(range.prefix(), firstKey));
        } catch (RuntimeException failure) {
            leading.close();
            throw failure;
        }
        this.nextPass = join.passes.size();
    }

    @Override
    public boolean next() {
        while (stoppedAt == null) {
            Supervision.nextRow();
            if (innerRows != null) {
                if (nextForOuterRow()) {
                    rowsGiven++;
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
        return false;
    }

    private boolean nextKey() {
        if (!join.passes.getFirst().givesAlone(false)) {
            if (following.key() == null) {
                return false;
            }
            leading.skipTo(following.key());
        }
        key = leading.key();
        if (!join.splitsKeys()
                && following.key() != null
                && (key == null || Arrays.compareUnsigned(following.key(), key) < 0)) {
            key = following.key();
        }
        if (key == null) {
            return false;
        }
        if (leadingRows != null && entriesRead() >= limit) {
            stoppedAt = key;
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
        } else if (join.splitsKeys() && Math.max(outerRowsTaken, rowsGiven) >= limit) {
            stoppedAt = outer.position();
        } else {
            outerRowsTaken++;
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
        return join.splitsKeys() ? outer.position() : key;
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
        return Math.max(leading.entriesRead() + following.entriesRead(), Math.max(outerRowsTaken, rowsGiven));
    }

    @Override
    public byte[] stoppedAt() {
        return stoppedAt;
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
