package dev.shunt.operator;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/** For a store that keeps whole rows. {@code sortValues} are computed from the fed row, and follow it in the part. */
public record RowInput(StoreInput input, PartShape shape, List<Expression> sortValues) implements BatchInput {
    @Override
    public BiFunction<Batch, long[], WeightedBatch> compile(VectorCompiler compiler) {
        List<VectorEvaluator> columns =
                input.flow().columns().stream().map(compiler::compile).toList();
        List<VectorEvaluator> sorting =
                sortValues.stream().map(VectorEvaluator::of).toList();
        return (rows, weights) -> {
            Batch fed = Batch.of(rows.size(), column -> columns.get(column).evaluate(rows));
            var vectors = new Vector[shape.rows().width()];
            Arrays.setAll(
                    vectors,
                    column -> column < columns.size()
                            ? fed.column(column)
                            : sorting.get(column - columns.size()).evaluate(fed));
            return new WeightedBatch(vectors, weights, rows.size());
        };
    }
}
