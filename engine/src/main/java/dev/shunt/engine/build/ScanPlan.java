package dev.shunt.engine.build;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.engine.scan.SourceReader;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.FlowOperator;
import dev.shunt.value.vector.Batch;
import java.util.ArrayList;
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

    /** What one input makes of the source's rows: each conversion's result goes to the target of the same index. */
    record CompiledFlow(
            RunningBackfill owner,
            FlowOperator flow,
            List<BiFunction<Batch, long[], WeightedBatch>> conversions,
            List<Target> targets) {
        /** One for each target, or none if no row passes. */
        List<WeightedBatch> evaluate(Batch rows) {
            return flow.apply(rows, conversions);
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
        targets =
                flows.stream().flatMap(flow -> flow.targets.stream()).distinct().toList();
        backfills = targets.stream().map(Target::backfill).distinct().toList();
    }

    /** A store may have two equal inputs, whose rows then count twice. Each comes here by itself. */
    private static CompiledFlow compile(RunningBackfill running, StoreInput input, VectorCompiler compiler) {
        List<BatchInput> parts = running.backfill.inputs().stream()
                .filter(part -> part.input().equals(input))
                .distinct()
                .toList();
        return new CompiledFlow(
                running,
                new FlowOperator(input.flow(), compiler),
                parts.stream().map(part -> part.compile(compiler)).toList(),
                parts.stream()
                        .map(part ->
                                new Target(running, running.backfill.shapes().indexOf(part.shape())))
                        .toList());
    }
}
