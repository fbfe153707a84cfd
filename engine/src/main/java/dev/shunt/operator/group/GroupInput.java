package dev.shunt.operator.group;

import dev.shunt.batch.Totals;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/** For groups: either all the totals that an input feeds, or one accumulator that keeps its values. */
record GroupInput(StoreInput input, PartShape shape, int keyWidth) implements BatchInput {
    static final long[] ONES = ((Vector.Longs) Vector.repeating(1L)).values();

    @Override
    public BiFunction<Batch, long[], WeightedBatch> compile(VectorCompiler compiler) {
        List<VectorEvaluator> columns =
                input.flow().columns().stream().map(compiler::compile).toList();
        List<VectorEvaluator> amounts = shape.accumulators().stream()
                .map(input.accumulators()::indexOf)
                .map(index -> index < 0 ? null : columns.get(keyWidth + index))
                .toList();
        return (rows, weights) -> convert(rows, weights, columns, amounts);
    }

    /** A row that a FILTER turns away adds nothing, and its key is never read. */
    private WeightedBatch convert(
            Batch rows, long[] weights, List<VectorEvaluator> columns, List<VectorEvaluator> amounts) {
        var values = new Vector[amounts.size()];
        var adds = new boolean[rows.size()];
        boolean allAdd = false;
        for (int column = 0; column < values.length; column++) {
            if (amounts.get(column) == null) {
                values[column] = Totals.ZEROS;
            } else if (shape.rows().totals() > 0) {
                values[column] = Totals.weighted(amounts.get(column).evaluate(rows), weights, rows.size());
                allAdd = allAdd || Totals.flagNonZero(values[column], adds);
            } else {
                values[column] = amounts.get(column).evaluate(rows);
                allAdd = values[column] instanceof Vector.Longs longs && longs.nulls() == null;
                for (int row = 0; !allAdd && row < adds.length; row++) {
                    adds[row] = !values[column].isNull(row);
                }
            }
        }
        int[] adding = allAdd ? Vectors.ascending(adds.length) : new int[adds.length];
        int count = allAdd ? adds.length : 0;
        for (int row = count; row < adds.length; row++) {
            adding[count] = row;
            count += adds[row] ? 1 : 0;
        }
        var all = new WeightedBatch(values, shape.rows().totals() > 0 ? ONES : weights, adds.length);
        WeightedBatch kept = count == adds.length ? all : all.select(adding, count);
        Batch keyed = rows.select(adding, count);
        var vectors = new Vector[shape.rows().width()];
        Arrays.setAll(
                vectors,
                column -> column < keyWidth ? columns.get(column).evaluate(keyed) : kept.columns()[column - keyWidth]);
        return new WeightedBatch(vectors, kept.weights(), count);
    }
}
