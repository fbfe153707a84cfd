package dev.shunt.engine.join;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.ColumnMask;
import dev.shunt.engine.row.Projection;
import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.store.EntryLayout;
import dev.shunt.engine.store.MultisetLayout;
import dev.shunt.engine.store.StoreReader;
import dev.shunt.expression.Expression;
import dev.shunt.storage.StateReader;
import dev.shunt.value.LongValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;

/** One side of a join: a store, filtered and projected. */
final class Side {
    private static final int MOST_FETCHED_ROWS = 32;
    static final long MOST_FETCHED_BYTES = 8 << 20;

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

    /**
     * Reads the rows of some join keys at once, but for those that their changes put there. For a fetchable side. Returns the
     * bytes of their long values.
     */
    long fetchUntouched(StateReader state, List<byte[]> keys, List<KeyDelta.Input> inputs) {
        long bytes = 0;
        if (layout instanceof EntryLayout entries) {
            byte[][] values = entries.getAll(state, keys);
            BiFunction<byte[], byte[], Object[]> decoder = entries.decoder();
            for (int index = 0; index < values.length; index++) {
                Object[] row = values[index] == null ? null : row(decoder.apply(keys.get(index), values[index]));
                if (row != null) {
                    bytes += LongValues.bytesIn(row);
                    inputs.get(index).untouched = Bucket.of(new Bucket.Copies(row, 1));
                }
            }
            return bytes;
        }
        IntFunction<RowScan> scans = ((MultisetLayout) layout).fetch(state, keys);
        for (int index = 0; index < keys.size(); index++) {
            KeyDelta.Input input = inputs.get(index);
            boolean later = input.changes.size() > MOST_FETCHED_ROWS || bytes > MOST_FETCHED_BYTES;
            try (RowScan rows = later ? null : scans.apply(index)) {
                List<Bucket.Copies> few = rows == null ? null : untouched(rows, input.changes);
                if (few == null) {
                    input.untouched = Bucket.untouchedBy(input.changes, this, state, keys.get(index));
                } else if (!few.isEmpty()) {
                    input.untouched = Bucket.of(few);
                    for (Bucket.Copies copies : few) {
                        bytes += LongValues.bytesIn(copies.row());
                    }
                }
            }
        }
        return bytes;
    }

    /** Null if the key has too many rows, or too long ones, to read before anyone asks. */
    private List<Bucket.Copies> untouched(RowScan stored, List<Change> changes) {
        List<Bucket.Copies> rows = null;
        long bytes = 0;
        for (int read = 0; stored.next(); read++) {
            if (read == MOST_FETCHED_ROWS || bytes > MOST_FETCHED_BYTES) {
                return null;
            }
            long count = stored.count() - (changes.isEmpty() ? 0 : added(stored.position(), changes));
            Object[] row = count <= 0 ? null : row(stored.row());
            if (row != null) {
                rows = rows == null ? new ArrayList<>(2) : rows;
                rows.add(new Bucket.Copies(row, count));
                bytes += LongValues.bytesIn(row);
            }
        }
        return rows == null ? List.of() : rows;
    }

    private static long added(byte[] position, List<Change> changes) {
        for (int index = 0; index < changes.size(); index++) {
            Change change = changes.get(index);
            if (change.after() != null && Arrays.equals(position, change.position())) {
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
    Change change(Change stored) {
        if (!stored.affects(projection.mask())) {
            return null;
        }
        Object[] before = row(stored.before());
        Object[] after = row(stored.after());
        if (before == stored.before() && after == stored.after()) {
            return stored;
        }
        Change change = new Change(stored.position(), before, after, stored.count());
        return change.isEmpty() ? null : change;
    }
}
