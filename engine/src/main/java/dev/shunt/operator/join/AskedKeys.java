package dev.shunt.operator.join;

import dev.shunt.batch.Keys;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Vector;
import java.util.Arrays;

/** The key that each of some facts asks a lookup for. Lookups that have the same key share one, so that it is sorted once. */
final class AskedKeys {
    final Vector[] values;
    final long[] weights;
    final int size;
    private Keys distinct;

    AskedKeys(Vector[] values, WeightedBatch facts) {
        this.values = values;
        weights = facts.weights();
        size = facts.size();
    }

    /** Those without a NULL, for a store that lies beside the facts. */
    Keys distinct(boolean inOrder) {
        if (distinct == null) {
            boolean sorted = inOrder;
            for (Vector part : values) {
                sorted &= part instanceof Vector.Longs longs && longs.nulls() == null;
            }
            distinct = sorted
                    ? Keys.ofSorted(RowOrder.byKey(values.length), values.length, new WeightedBatch(values, null, size))
                    : Keys.of(values, size).withoutNulls();
        }
        return distinct;
    }

    /** Those without a NULL, as a copy has them. */
    Keys distinctAt(long home) {
        if (distinct == null) {
            var homes = new long[size];
            Arrays.fill(homes, home);
            var columns = new Vector[1 + values.length];
            columns[0] = new Vector.Longs(LongForm.INTEGER, homes, null);
            System.arraycopy(values, 0, columns, 1, values.length);
            distinct = Keys.of(columns, size).withoutNulls();
        }
        return distinct;
    }
}
