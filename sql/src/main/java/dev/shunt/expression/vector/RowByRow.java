package dev.shunt.expression.vector;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.builtin.DatePattern;
import dev.shunt.value.LongValues;
import dev.shunt.value.Supervision;
import dev.shunt.value.Type;
import dev.shunt.value.vector.Batch;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Runs the row evaluator: once for each distinct value if it has just one input, else for each row. */
final class RowByRow implements VectorEvaluator {
    private static final Set<Function> PATTERNS = EnumSet.of(
            Function.MATCHES,
            Function.MATCHES_IGNORING_CASE,
            Function.REGEXP_LIKE,
            Function.REGEXP_MATCH,
            Function.REGEXP_REPLACE,
            Function.REGEXP_COUNT,
            Function.REGEXP_SUBSTR,
            Function.SUBSTRING_BY_PATTERN);

    private final List<VectorEvaluator> inputs;
    private final java.util.function.Function<Object[], Object> evaluator;
    private final VectorCompiler.Meter meter;

    /** The columns of {@code expression} are the inputs' results. */
    private RowByRow(Expression expression, List<VectorEvaluator> inputs, VectorCompiler.Meter meter) {
        this.inputs = inputs;
        this.meter = meter;
        Evaluator own = Evaluator.lenient(expression);
        evaluator = inputs.size() == 1 && hasPart(expression, call -> PATTERNS.contains(call.function()))
                ? new RecentResults(own)::evaluate
                : own::evaluate;
    }

    /**
     * For a function of one text column, the column's dictionary saves more than any kernel could. But a document is parsed once for all its members.
     * An ELEMENT's array is computed once for all its rows.
     */
    static boolean isBestTakenWhole(Call call) {
        return call.function() == Function.ELEMENT
                || (Expressions.columns(call).cardinality() == 1
                        && readsText(call)
                        && call.arguments().stream().noneMatch(argument -> hasPart(argument, RowByRow::parsesJson)));
    }

    private static boolean parsesJson(Call call) {
        return call.function() == Function.CAST
                && (call.type().kind() == Type.Kind.JSON || call.type().kind() == Type.Kind.JSONB);
    }

    private static boolean hasPart(Expression expression, Predicate<Call> test) {
        return expression instanceof Call call
                && (test.test(call) || call.arguments().stream().anyMatch(argument -> hasPart(argument, test)));
    }

    private static boolean readsText(Expression part) {
        return part instanceof Call call
                ? call.arguments().stream().anyMatch(RowByRow::readsText)
                : part instanceof Expression.Column && part.type().kind().textual();
    }

    static RowByRow whole(Call call, VectorCompiler.Meter meter) {
        int[] columns = Expressions.columns(call).stream().toArray();
        return new RowByRow(
                Expressions.remap(call, column -> Arrays.binarySearch(columns, column)),
                Arrays.stream(columns)
                        .<VectorEvaluator>mapToObj(column -> batch -> batch.column(column))
                        .toList(),
                meter);
    }

    /** Takes only the call itself row by row, and its arguments as vectors. But FAILURE_OF must see its argument fail. */
    static RowByRow outermost(Call call, VectorCompiler compiler, VectorCompiler.Meter meter) {
        if (call.function() == Function.FAILURE_OF) {
            return whole(call, meter);
        }
        var inputs = new ArrayList<VectorEvaluator>();
        return new RowByRow(overInputs(call, inputs, compiler), inputs, meter);
    }

    /** A quotient stays under its ROUND, as the row evaluator then spares itself the digits that are rounded away. */
    private static Call overInputs(Call call, List<VectorEvaluator> inputs, VectorCompiler compiler) {
        var arguments = new ArrayList<Expression>();
        for (Expression argument : call.arguments()) {
            if (Expressions.columns(argument).isEmpty()) {
                arguments.add(argument);
            } else if (call.function() == Function.ROUND
                    && argument instanceof Call inner
                    && inner.function() == Function.DIVIDE) {
                arguments.add(overInputs(inner, inputs, compiler));
            } else {
                arguments.add(new Expression.Column(inputs.size(), argument.type()));
                inputs.add(compiler.compile(showsOnlyTheDay(call) ? dayOf(argument) : argument));
            }
        }
        return new Call(call.function(), arguments, call.type());
    }

    /** It then runs once for each day. */
    private static boolean showsOnlyTheDay(Call call) {
        return call.function() == Function.TO_CHAR
                && call.argument(1) instanceof Expression.Constant(String pattern, Type _)
                && !DatePattern.mayShowTime(pattern);
    }

    private static Expression dayOf(Expression moment) {
        return new Call(Function.DATE_TRUNC, List.of(new Expression.Constant("day", Type.TEXT), moment), moment.type());
    }

    @Override
    public Vector evaluate(Batch batch) {
        var columns = new Vector[inputs.size()];
        Arrays.setAll(columns, input -> Vectors.decoded(inputs.get(input).evaluate(batch), batch.size()));
        return meter.run(() -> compute(columns, batch));
    }

    private Vector compute(Vector[] columns, Batch batch) {
        var row = new Object[columns.length];
        if (columns.length == 1
                && columns[0] instanceof Vector.Coded(Object[] dictionary, int[] codes)
                && dictionary.length < batch.size()) {
            var results = new Object[dictionary.length];
            for (int code = 0; code < results.length; code++) {
                row[0] = dictionary[code];
                results[code] = resultFor(row, batch);
            }
            return Vectors.of(results, results.length).select(codes, batch.size());
        }
        if (columns.length == 1 && columns[0] instanceof Vector.Longs longs) {
            return onceForEachValue(longs, batch);
        }
        var results = new Object[batch.size()];
        for (int index = 0; index < results.length; index++) {
            for (int input = 0; input < row.length; input++) {
                row[input] = columns[input].get(index);
            }
            results[index] = resultFor(row, batch);
        }
        return Vectors.of(results, results.length);
    }

    private Vector onceForEachValue(Vector.Longs input, Batch batch) {
        var codeByValue = new Long2IntOpenHashMap(batch.size());
        var results = new Object[batch.size()];
        var codes = new int[batch.size()];
        var row = new Object[1];
        int codeOfNull = -1;
        int count = 0;
        for (int index = 0; index < codes.length; index++) {
            if (input.isNull(index)) {
                codeOfNull = codeOfNull < 0 ? count : codeOfNull;
                codes[index] = codeOfNull;
            } else {
                codeByValue.putIfAbsent(input.values()[index], count);
                codes[index] = codeByValue.get(input.values()[index]);
            }
            if (codes[index] == count) {
                row[0] = input.get(index);
                results[count++] = resultFor(row, batch);
            }
        }
        return Vectors.of(Arrays.copyOf(results, count), count).select(codes, codes.length);
    }

    private Object resultFor(Object[] row, Batch batch) {
        Supervision.nextRow();
        Object result = evaluator.apply(row);
        long bytes = LongValues.bytesOf(result);
        Supervision.hold(bytes);
        batch.countLongResults(bytes);
        return result;
    }
}
