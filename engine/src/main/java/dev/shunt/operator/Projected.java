package dev.shunt.operator;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.KeyedCursor;
import dev.shunt.batch.WeightedBatch;
import java.util.function.UnaryOperator;

/** A trace's rows as a store shows them: with other columns, or without some of them. */
public final class Projected {
    private Projected() {}

    /** Each batch that has rows is replaced by one of as many. Rows whose weight is then not positive are left out. */
    public static BatchCursor of(BatchCursor stored, UnaryOperator<WeightedBatch> projection) {
        return () -> {
            WeightedBatch rows = stored.next();
            if (rows == null || rows.size() == 0) {
                return rows;
            }
            WeightedBatch shown = projection.apply(rows);
            return areAllPositive(shown) ? shown : shown.whereWeight(weight -> weight > 0);
        };
    }

    /** The same for a lookup. */
    public static KeyedCursor ofKeyed(KeyedCursor stored, UnaryOperator<WeightedBatch> projection) {
        return new KeyedCursor() {
            private int[] keyIndexes;

            @Override
            public WeightedBatch next() {
                WeightedBatch rows = stored.next();
                if (rows == null) {
                    return null;
                }
                keyIndexes = stored.keyIndexes();
                WeightedBatch shown = rows.size() == 0 ? rows : projection.apply(rows);
                if (areAllPositive(shown)) {
                    return shown;
                }
                var kept = new int[shown.size()];
                for (int row = 0, count = 0; row < kept.length; row++) {
                    kept[count] = keyIndexes[row];
                    count += shown.weights()[row] > 0 ? 1 : 0;
                }
                keyIndexes = kept;
                return shown.whereWeight(weight -> weight > 0);
            }

            @Override
            public int[] keyIndexes() {
                return keyIndexes;
            }

            @Override
            public int finishedKeys() {
                return stored.finishedKeys();
            }
        };
    }

    private static boolean areAllPositive(WeightedBatch rows) {
        long signs = 0;
        for (int row = 0; row < rows.size(); row++) {
            signs |= rows.weights()[row] - 1;
        }
        return signs >= 0;
    }
}
