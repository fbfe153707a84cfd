package dev.shunt.engine;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Flow;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.vector.VectorCompiler;
import dev.shunt.expression.vector.VectorEvaluator;
import dev.shunt.operator.BatchFilter;
import dev.shunt.value.Supervision;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Computes a flow for a whole batch at a time. */
final class FlowByColumns {
    /** Each part of an expression, even a constant, takes some 8 KiB for a batch. */
    private static final int MOST_PARTS = 512;

    private static final long MOST_BYTES_OF_LONG_VALUES = 1 << 20;
    private static final long BYTES_PER_PART = (long) Long.BYTES * Vector.USUAL_ROWS;

    /** Those of the source's rows that are to be given, and the flow's columns for them, or null if these are still to be computed. */
    record Passed(int[] rows, int size, Vector[] columns) {}

    private final BatchFilter filter;
    private final List<VectorEvaluator> columns;
    private final List<VectorEvaluator> screened;
    private final Optional<ScreenedRows.Screen> screen;
    private boolean metLongValues;

    private FlowByColumns(Flow flow, List<Expression> screened, Optional<ScreenedRows.Screen> screen) {
        var compiler = new VectorCompiler();
        filter = BatchFilter.of(flow.filter(), compiler);
        columns = flow.columns().stream().map(compiler::compile).toList();
        this.screened = screened.stream().map(compiler::compile).toList();
        this.screen = screen;
    }

    /** Empty if the flow is too large to be computed so. */
    static Optional<FlowByColumns> of(Flow flow, Optional<ScreenedRows.Screen> wanted, WorkContext work) {
        Optional<ScreenedRows.Screen> screen = wanted.filter(_ -> flow.copies().equals(Expression.ONE));
        List<Expression> screened = Expressions.each(
                screen.map(ScreenedRows.Screen::values).orElse(List.of()),
                value -> Expressions.substitute(value, flow.columns()));
        var parts = new HashSet<Expression>();
        Stream.concat(flow.expressions().stream(), screened.stream()).forEach(value -> addParts(value, parts));
        if (parts.size() > MOST_PARTS) {
            return Optional.empty();
        }
        work.newReservation().resize(BYTES_PER_PART * parts.size());
        return Optional.ofNullable(withShortValues(() -> new FlowByColumns(flow, screened, screen)));
    }

    /** Null if the batch must be taken row by row, as long values are. The screen has then seen none of it. */
    Passed apply(WeightedBatch batch) {
        Batch passed = unlessLong(() -> filter.apply(batch.asBatch()));
        if (passed == null) {
            return null;
        }
        Batch left = passed.size() > 0 && screen.isPresent() && countsOnce(batch) ? screen(passed) : passed;
        return new Passed(left.sourceRows(), left.size(), left.size() == 0 ? null : evaluate(columns, left));
    }

    private Batch screen(Batch rows) {
        Vector[] values = evaluate(screened, rows);
        if (values == null) {
            return rows;
        }
        int[] left = screen.orElseThrow().pass(values, rows.size());
        return rows.select(left, left.length);
    }

    private static boolean countsOnce(WeightedBatch batch) {
        long differences = 0;
        for (int row = 0; row < batch.size(); row++) {
            differences |= batch.weights()[row] ^ 1;
        }
        return differences == 0;
    }

    private Vector[] evaluate(List<VectorEvaluator> values, Batch rows) {
        return unlessLong(() -> {
            var vectors = new Vector[values.size()];
            Arrays.setAll(vectors, index -> values.get(index).evaluate(rows));
            return vectors;
        });
    }

    private <T> T unlessLong(Supplier<T> computation) {
        T result = metLongValues ? null : withShortValues(computation);
        metLongValues = result == null;
        return result;
    }

    private static <T> T withShortValues(Supplier<T> computation) {
        return Supervision.callWithin(MOST_BYTES_OF_LONG_VALUES, computation);
    }

    private static void addParts(Expression value, Set<Expression> parts) {
        if (parts.size() <= MOST_PARTS
                && !(value instanceof Expression.Column)
                && parts.add(value)
                && value instanceof Expression.Call call) {
            call.arguments().forEach(argument -> addParts(argument, parts));
        }
    }
}
