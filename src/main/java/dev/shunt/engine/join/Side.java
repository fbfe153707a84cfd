package dev.shunt.engine.join;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.Projection;
import dev.shunt.engine.store.EntryLayout;
import dev.shunt.engine.store.KeyHead;
import dev.shunt.engine.store.Layout;
import dev.shunt.engine.store.MultisetLayout;
import dev.shunt.expression.Expression;
import dev.shunt.storage.StateReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** One side of a join: a store, filtered and projected. */
final class Side {
    final Layout layout;

    /** Whether a join key finds one entry at most, so that a get can stand in for a scan. */
    final boolean unique;

    /** Whether one entry has a join key's rows, or says where they are. */
    final boolean fetchable;

    private final Projection projection;

    Side(Source.Side side, Store store, int keyWidth) {
        this.projection = new Projection(side.filter(), side.columns(), Expression.ONE);
        if (store instanceof Store.Ranking) {
            throw new IllegalArgumentException("A rank depends on other rows: " + store.id());
        }
        this.layout = Layout.of(store, projection.inputs());
        this.unique = layout instanceof EntryLayout entries && entries.isKeyedBy(keyWidth);
        this.fetchable = unique || (layout instanceof MultisetLayout index && index.hasHeadsBy(keyWidth));
    }

    /** The entries of some join keys, on a side that is {@link #fetchable}. */
    byte[][] fetch(StateReader state, List<byte[]> keys) {
        return unique ? ((EntryLayout) layout).getAll(state, keys) : ((MultisetLayout) layout).heads(state, keys);
    }

    /** The rows of a fetched entry, but for those that the changes put there. */
    Bucket untouched(StateReader state, byte[] key, byte[] entry, List<Change> changes) {
        if (entry == null) {
            return Bucket.EMPTY;
        }
        if (unique) {
            Object[] row = row(((EntryLayout) layout).row(key, entry));
            return row == null ? Bucket.EMPTY : Bucket.of(List.of(new Bucket.Copies(key, row, 1)));
        }
        KeyHead head = new KeyHead(key, entry);
        if (head.isSpread()) {
            return Bucket.untouchedBy(changes, this, state, key);
        }
        List<Bucket.Copies> rows = null;
        while (head.next()) {
            long count = head.count() - added(head, changes);
            byte[] position = count <= 0 ? null : head.position();
            Object[] row = position == null ? null : row(((MultisetLayout) layout).row(position, key.length));
            if (row != null) {
                rows = rows == null ? new ArrayList<>(2) : rows;
                rows.add(new Bucket.Copies(position, row, count));
            }
        }
        return rows == null ? Bucket.EMPTY : Bucket.of(rows);
    }

    private static long added(KeyHead row, List<Change> changes) {
        for (int index = 0; index < changes.size(); index++) {
            Change change = changes.get(index);
            if (change.after() != null && row.compareTo(change.afterAt()) == 0) {
                return change.count();
            }
        }
        return 0;
    }

    int width() {
        return projection.width();
    }

    BitSet inputs() {
        return projection.inputs();
    }

    /** The side's row for a store's row, or null if that is absent or fails the filter. */
    Object[] row(Object[] stored) {
        return projection.weight(stored) == 0 ? null : projection.project(stored);
    }

    /** The side's change for a store's change, or null if it has none. */
    Change change(Change stored, boolean reportsMoves) {
        boolean moved = reportsMoves && !Arrays.equals(stored.beforeAt(), stored.afterAt());
        if (!moved && !stored.affects(projection.mask())) {
            return null;
        }
        Object[] before = row(stored.before());
        Object[] after = before != null && !stored.affects(projection.weightMask())
                ? projection.projectAfter(stored, before)
                : row(stored.after());
        Change change = new Change(stored.beforeAt(), before, stored.afterAt(), after, stored.count());
        return change.isEmpty() && !(moved && after != null) ? null : change;
    }
}
