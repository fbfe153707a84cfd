package dev.shunt.engine.store;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/** For a store that keeps whole rows. {@code sortValues} are computed from the fed row, and follow it in the segment. */
record RowBatchInput(StoreInput input, PartShape shape, List<Expression> sortValues) implements BatchInput {
    static List<BatchInput> of(
            List<StoreInput> inputs, MultisetLayout layout, int partitionWidth, List<Expression> sortValues) {
        return inputs.stream()
                .<BatchInput>map(input -> {
                    int width = input.flow().columns().size() + sortValues.size();
                    var shape = new PartShape(
                            new BatchShape(layout.order(width), width, partitionWidth, new Combine.AddWeights()),
                            List.of());
                    return new RowBatchInput(input, shape, sortValues);
                })
                .toList();
    }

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
