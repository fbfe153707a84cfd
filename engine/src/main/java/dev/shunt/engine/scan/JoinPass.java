package dev.shunt.engine.scan;

import dev.shunt.algebra.JoinKind;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.store.EntryLayout;
import dev.shunt.expression.Expression;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.util.List;
import java.util.function.Function;

/**
 * Takes each row of the outer side through the rows of the inner side that have its key.
 *
 * @param kind never FULL, which is a left join and then an exchanged anti join
 * @param exchanged whether the outer side is the join's right side
 * @param condition null if equal keys suffice
 */
record JoinPass(JoinKind kind, boolean exchanged, JoinSide outer, JoinSide inner, VectorEvaluator condition) {
    private static final Vector NULLS = Vector.repeating(null);

    static List<JoinPass> of(Source.Joined joined, Function<StoreId, Store> stores) {
        Store leftStore = stores.apply(joined.left().store());
        JoinSide left = JoinSide.of(joined.left(), leftStore, joined.keyWidth());
        JoinSide right = JoinSide.of(joined.right(), stores.apply(joined.right().store()), joined.keyWidth());
        VectorEvaluator condition =
                joined.condition().equals(Expression.TRUE) ? null : VectorEvaluator.of(joined.condition());
        if (joined.kind() == JoinKind.FULL) {
            return List.of(
                    new JoinPass(JoinKind.LEFT, false, left, right, condition),
                    new JoinPass(JoinKind.ANTI, true, right, left, condition));
        }
        // The inner side's rows of one key are gone through again for each batch of the outer side's, so they should be
        // few.
        boolean exchanged = joined.kind() == JoinKind.INNER
                && left.reader() instanceof EntryLayout entries
                && entries.isKeyedBy(joined.keyWidth());
        return List.of(
                new JoinPass(joined.kind(), exchanged, exchanged ? right : left, exchanged ? left : right, condition));
    }

    /** Joins rows of two batches by their indexes. Without {@code inner}, its columns are NULL. */
    Batch join(KeyedBatch outerRows, int[] outerIndexes, KeyedBatch innerRows, int[] innerIndexes, long[] weights) {
        int leftWidth = (exchanged ? inner : outer).columns().size();
        return Batch.of(weights.length, column -> {
            if (column == WeightedBatch.WEIGHT) {
                return new Vector.Longs(LongForm.INTEGER, weights, null);
            }
            int own = column < leftWidth ? column : column - leftWidth;
            if ((column < leftWidth) != exchanged) {
                return outerRows.column(own).select(outerIndexes, weights.length);
            }
            return innerRows == null ? NULLS : innerRows.column(own).select(innerIndexes, weights.length);
        });
    }
}
