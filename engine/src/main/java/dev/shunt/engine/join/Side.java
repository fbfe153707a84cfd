package dev.shunt.engine.join;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.ColumnMask;
import dev.shunt.engine.row.Projection;
import dev.shunt.engine.store.EntryLayout;
import dev.shunt.engine.store.KeyHead;
import dev.shunt.engine.store.MultisetLayout;
import dev.shunt.engine.store.StoreReader;
import dev.shunt.expression.Expression;
import dev.shunt.storage.StateReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;

/** One side of a join: a store, filtered and projected. */
final class Side {
    final StoreReader layout;

    /** Whether a join key finds one entry at most, so that a get can stand in for a scan. */
    final boolean unique;

    /** Whether one entry has a join key's rows, or says where they are. */
    final boolean fetchable;

    private final Projection projection;

    /** A side that only picks columns is not projected: they are copied from the stored row into the joined one. */
    private final boolean picksColumns;

    private final int[] sources;

    Side(Source.Side side, Store store, int keyWidth) {
        this.projection = new Projection(side.filter(), side.columns(), Expression.ONE);
        this.picksColumns = side.columns().stream().allMatch(Expression.Column.class::isInstance);
        this.sources = new int[projection.width()];
        Arrays.setAll(
                sources,
                column -> picksColumns ? ((Expression.Column) side.columns().get(column)).index() : column);
        if (store instanceof Store.Ranking) {
            throw new IllegalArgumentException("A rank depends on other rows: " + store.id());
        }
        this.layout = StoreReader.of(store, projection.inputs());
        this.unique = layout instanceof EntryLayout entries && entries.isKeyedBy(keyWidth);
        this.fetchable = unique || (layout instanceof MultisetLayout index && index.hasHeadsBy(keyWidth));
    }

    /** Reads the rows of some join keys at once, but for those that their changes put there. For a fetchable side. */
    void fetchUntouched(StateReader state, List<byte[]> keys, List<KeyDelta.Input> inputs) {
        if (layout instanceof EntryLayout entries) {
            byte[][] values = entries.getAll(state, keys);
            BiFunction<byte[], byte[], Object[]> decoder = entries.decoder();
            for (int index = 0; index < values.length; index++) {
                Object[] row = values[index] == null ? null : row(decoder.apply(keys.get(index), values[index]));
                if (row != null) {
                    inputs.get(index).untouched = Bucket.of(new Bucket.Copies(keys.get(index), row, 1));
                }
            }
            return;
        }
        byte[][] heads = ((MultisetLayout) layout).heads(state, keys);
        for (int index = 0; index < heads.length; index++) {
            KeyDelta.Input input = inputs.get(index);
            input.untouched = untouched(state, keys.get(index), heads[index], input.changes);
        }
    }

    private Bucket untouched(StateReader state, byte[] key, byte[] entry, List<Change> changes) {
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

    /** Null if the stored row is absent or fails the filter. Otherwise what {@link #copy} takes. */
    Object[] row(Object[] stored) {
        if (projection.weight(stored) == 0) {
            return null;
        }
        return picksColumns ? stored : projection.project(stored);
    }

    /** Puts the side's columns into a joined row. */
    void copy(Object[] row, Object[] joined, int start) {
        for (int column = 0; column < sources.length; column++) {
            joined[start + column] = row[sources[column]];
        }
    }

    /** Like {@link #copy} for only the columns that an update changes, whose mask in the joined row it returns. */
    long update(Change change, Object[] joined, int start) {
        long changed = 0;
        for (int column = 0; column < sources.length && !change.isEmpty(); column++) {
            if (change.affects(ColumnMask.of(sources[column]))) {
                joined[start + column] = change.after()[sources[column]];
                changed |= ColumnMask.of(start + column);
            }
        }
        return changed;
    }

    /** The side's change for a store's change, or null if it has none. */
    Change change(Change stored, boolean reportsMoves) {
        boolean moved = reportsMoves && !Arrays.equals(stored.beforeAt(), stored.afterAt());
        if (!moved && !stored.affects(projection.mask())) {
            return null;
        }
        Object[] before = row(stored.before());
        Object[] after = row(stored.after());
        if (before == stored.before() && after == stored.after()) {
            return stored;
        }
        Change change = new Change(stored.beforeAt(), before, stored.afterAt(), after, stored.count());
        return change.isEmpty() && !(moved && after != null) ? null : change;
    }
}
