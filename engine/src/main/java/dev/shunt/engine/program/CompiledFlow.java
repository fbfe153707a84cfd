package dev.shunt.engine.program;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.FlowOperator;
import dev.shunt.operator.PartShape;
import dev.shunt.operator.StoreOperator;
import dev.shunt.value.vector.Batch;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;

/** One input of a store, from its source's rows to rows of the store's parts. */
public final class CompiledFlow {
    private final BitSet columns = new BitSet();
    private final FlowOperator operator;
    private final List<PartShape> parts;
    private final List<BiFunction<Batch, long[], WeightedBatch>> conversions;

    /** Those that share a compiler compute their common expressions once. */
    public CompiledFlow(StoreInput input, StoreOperator target, VectorCompiler compiler) {
        this(input, target.inputs(input), compiler);
    }

    CompiledFlow(StoreInput input, List<BatchInput> inputs, VectorCompiler compiler) {
        input.flow().expressions().forEach(expression -> columns.or(Expressions.columns(expression)));
        operator = new FlowOperator(input.flow(), compiler);
        parts = inputs.stream().map(BatchInput::shape).toList();
        conversions = inputs.stream().map(part -> part.compile(compiler)).toList();
    }

    /** Those of the source that it reads. */
    public BitSet columns() {
        return columns;
    }

    public List<PartShape> parts() {
        return parts;
    }

    /** A batch for each of its parts, or none if no row passes. */
    public List<WeightedBatch> apply(Batch rows) {
        return operator.apply(rows, conversions);
    }
}
