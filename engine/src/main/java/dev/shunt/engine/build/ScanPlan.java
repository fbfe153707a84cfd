package dev.shunt.engine.build;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.scan.BatchFilter;
import dev.shunt.engine.scan.SourceReader;
import dev.shunt.engine.scan.SourceScan;
import dev.shunt.engine.segment.WeightedRows;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;

/** One source and the inputs that take its rows, compiled once for all of a node's shards. */
final class ScanPlan {
    /** Where one input's rows go: into one segment of one backfill. */
    record Target(RunningBackfill backfill, int segment) {}

    record Output(Target target, BiFunction<Batch, long[], WeightedRows> conversion) {}

    /** What one input makes of the source's rows. */
    record CompiledFlow(RunningBackfill owner, BatchFilter filter, VectorEvaluator copies, List<Output> outputs) {
        /** One for each output, or none if no row passes. */
        List<WeightedRows> evaluate(Batch rows) {
            Batch passed = filter.apply(rows);
            if (passed.size() == 0) {
                return List.of();
            }
            long[] weights = weights(passed, copies);
            return outputs.stream()
                    .map(output -> output.conversion.apply(passed, weights))
                    .toList();
        }
    }

    final Source source;
    final SourceReader reader;
    final List<RunningBackfill> backfills;
    final List<Target> targets;
    final Set<Integer> fills = new TreeSet<>();

    /** What each row that is read counts for in the allowance. */
    final long price;

    final List<CompiledFlow> flows = new ArrayList<>();

    /** One for each source that the backfills read. */
    static List<ScanPlan> of(List<RunningBackfill> backfills, Function<StoreId, Store> stores) {
        return backfills.stream()
                .flatMap(running -> running.backfill.sources().stream())
                .distinct()
                .map(source -> new ScanPlan(source, backfills, stores))
                .toList();
    }

    private ScanPlan(Source source, List<RunningBackfill> all, Function<StoreId, Store> stores) {
        var compiler = new VectorCompiler();
        var needed = new BitSet();

        for (RunningBackfill running : all) {
            for (StoreInput input : running.backfill.target().store().inputs()) {
                if (input.fill().isPresent() && input.flow().source().equals(source)) {
                    flows.add(compile(running, input, compiler));
                    input.flow().expressions().forEach(expression -> needed.or(Expressions.columns(expression)));
                    fills.add(input.fill().getAsInt());
                }
            }
        }
        this.source = source;
        price = flows.size();
        reader = SourceReader.of(source, needed, stores);
        targets = flows.stream()
                .flatMap(flow -> flow.outputs.stream())
                .map(Output::target)
                .distinct()
                .toList();
        backfills = targets.stream().map(Target::backfill).distinct().toList();
    }

    /** A store may have two equal inputs, whose rows then count twice. Each comes here by itself. */
    private static CompiledFlow compile(RunningBackfill running, StoreInput input, VectorCompiler compiler) {
        List<Output> outputs = running.backfill.inputs().stream()
                .filter(part -> part.input().equals(input))
                .distinct()
                .map(part -> new Output(
                        new Target(running, running.backfill.shapes().indexOf(part.shape())), part.compile(compiler)))
                .toList();
        Flow flow = input.flow();
        VectorEvaluator copies = flow.copies().equals(Expression.ONE) ? null : compiler.compile(flow.copies());
        return new CompiledFlow(running, BatchFilter.of(flow.filter(), compiler), copies, outputs);
    }

    private static long[] weights(Batch rows, VectorEvaluator copies) {
        long[] own = SourceScan.weights(rows);
        if (copies == null) {
            return own;
        }
        Vector factors = copies.evaluate(rows);
        var weights = new long[rows.size()];
        Arrays.setAll(
                weights, row -> factors.get(row) instanceof Long factor ? Math.multiplyExact(own[row], factor) : 0);
        return weights;
    }
}
