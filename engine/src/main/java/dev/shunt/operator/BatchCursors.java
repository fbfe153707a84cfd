package dev.shunt.operator;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.WeightedBatch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Puts long work together from cursors, so that it can pause after any batch. */
public final class BatchCursors {
    private BatchCursors() {}

    /** Each is opened only once the one before it has ended. */
    public static BatchCursor inTurn(List<Supplier<BatchCursor>> cursors) {
        return Sequence.of(cursors, Supplier::get);
    }

    /** Changes each batch that has rows. */
    public static BatchCursor map(BatchCursor cursor, UnaryOperator<WeightedBatch> change) {
        return () -> {
            WeightedBatch rows = cursor.next();
            return rows == null || rows.size() == 0 ? rows : change.apply(rows);
        };
    }

    /** The two take turns, so that rows which cancel come close together. */
    public static BatchCursor minus(BatchCursor after, BatchCursor before) {
        var open = new ArrayDeque<>(List.of(map(before, BatchCursors::negated), after));
        return () -> {
            while (!open.isEmpty()) {
                BatchCursor cursor = open.removeFirst();
                WeightedBatch rows = cursor.next();
                if (rows != null) {
                    open.addLast(cursor);
                    return rows;
                }
            }
            return null;
        };
    }

    private static WeightedBatch negated(WeightedBatch rows) {
        var weights = new long[rows.size()];
        for (int row = 0; row < weights.length; row++) {
            weights[row] = -rows.weights()[row];
        }
        return new WeightedBatch(rows.columns(), weights, weights.length);
    }
}
