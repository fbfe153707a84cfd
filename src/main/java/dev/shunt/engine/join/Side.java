package dev.shunt.engine.join;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.Projection;
import dev.shunt.engine.store.EntryLayout;
import dev.shunt.expression.Expression;
import java.util.Arrays;
import java.util.BitSet;

/** One side of a join: a store, filtered and projected. */
final class Side {
    final EntryLayout layout;

    /** Whether a join key finds one entry at most, so that a get can stand in for a scan. */
    final boolean unique;

    private final Projection projection;

    Side(Source.Side side, Store store, int keyWidth) {
        this.projection = new Projection(side.filter(), side.columns(), Expression.ONE);
        this.layout = EntryLayout.of(store, projection.inputs());
        this.unique = layout.isKeyedBy(keyWidth);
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
