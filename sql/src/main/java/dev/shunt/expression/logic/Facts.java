package dev.shunt.expression.logic;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Function;
import dev.shunt.expression.builtin.DateFields;
import dev.shunt.value.Numerics;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.math.BigDecimal;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** What holds of an expression for every row. */
public final class Facts {
    private Facts() {}

    /** False only if strict evaluation never fails. */
    public static boolean canFail(Expression expression) {
        return Failures.within(expression);
    }

    /** As a cast of a text or a division can. Overflow does not count, nor does what a CASE guards. */
    public static boolean canFailOnBadInput(Expression expression) {
        return Failures.onBadInput(expression);
    }

    /** Throws the SqlException that every row would get, if this call has a bad constant pattern or field name. */
    public static void checkPattern(Expression expression) {
        if (expression instanceof Call call
                && Set.of(Function.NOT, Function.CAST, Function.CAST_IN_ZONE).contains(call.function())) {
            checkPattern(call.argument(0));
        } else if (expression instanceof Call call) {
            Failures.tryPattern(call);
        }
    }

    /** True only if lenient evaluation never gives NULL, so never for a call that can fail. */
    public static boolean neverNull(Expression expression, IntPredicate columnNeverNull) {
        return switch (expression) {
            case Column column -> columnNeverNull.test(column.index());
            case Constant constant -> constant.value() != null;
            case Parameter _ -> false;
            case Call call -> callNeverNull(call, argument -> neverNull(argument, columnNeverNull));
        };
    }

    /** As below, knowing only what the columns' types say. */
    public static OptionalInt scale(Expression expression) {
        return scale(expression, _ -> OptionalInt.empty());
    }

    /** False where equal values can be told apart: 1.0 and 1.00, 0 and -0, 1 day and 24 hours. */
    public static boolean equalMeansSame(Expression expression) {
        Type type = expression.type();
        return type.kind() == Kind.NUMERIC ? scale(expression).isPresent() : !type.hasInexactEquality();
    }

    /**
     * The number of decimals that all of its values show, if that is fixed. An integer has none.
     *
     * @param columnScale asked about the columns that are NUMERIC without a declared scale
     */
    public static OptionalInt scale(Expression expression, IntFunction<OptionalInt> columnScale) {
        Type type = expression.type();
        if (type.kind() != Kind.NUMERIC) {
            return type.kind().integral() ? OptionalInt.of(0) : OptionalInt.empty();
        }
        if (type.precision() != Type.UNCONSTRAINED) {
            return OptionalInt.of(type.scale());
        }
        return switch (expression) {
            case Column column -> columnScale.apply(column.index());
            case Constant(BigDecimal value, Type _) -> OptionalInt.of(value.scale());
            case Constant _, Parameter _ -> OptionalInt.empty();
            case Call call -> scaleOfCall(call, columnScale);
        };
    }

    /** Whether the call's lenient result is NULL exactly when one of its arguments is. */
    static boolean nullOnlyByArguments(Call call) {
        boolean makesNull = call.function().descriptor().mayGiveNull()
                || (call.function() == Function.TO_CHAR
                        && call.argument(1)
                                .equals(new Constant("", call.argument(1).type())));
        return call.function().propagatesNull() && !makesNull && !Failures.inOwnStep(call);
    }

    /** The arguments of which the call returns one, unless it returns NULL. Empty if it computes its result. */
    static List<Expression> alternatives(Call call) {
        int count = call.arguments().size();
        return switch (call.function()) {
            case COALESCE, GREATEST, LEAST -> call.arguments();
            case NULLIF -> List.of(call.argument(0));
            case SINGLE_VALUE, UNLESS_FAILED -> List.of(call.argument(1));
            case CASE ->
                IntStream.range(0, count)
                        .filter(position -> position % 2 == 1 || position == count - 1)
                        .mapToObj(call::argument)
                        .toList();
            default -> List.of();
        };
    }

    static boolean isNull(Expression expression) {
        return expression instanceof Constant constant && constant.value() == null;
    }

    private static boolean callNeverNull(Call call, Predicate<Expression> neverNull) {
        return switch (call.function()) {
            case IS_NULL, NOT_DISTINCT, CONCAT -> true;
            case CONCAT_WS -> neverNull.test(call.argument(0));
            case COALESCE, GREATEST, LEAST -> call.arguments().stream().anyMatch(neverNull);
            case CASE -> alternatives(call).stream().allMatch(neverNull);
            case AND, OR, IN -> call.arguments().stream().allMatch(neverNull);
            default -> nullOnlyByArguments(call) && call.arguments().stream().allMatch(neverNull);
        };
    }

    private static OptionalInt scaleOfCall(Call call, IntFunction<OptionalInt> columnScale) {
        List<Expression> sources = alternatives(call).isEmpty() ? call.arguments() : alternatives(call);
        List<OptionalInt> scales = sources.stream()
                .filter(source -> !isNull(source))
                .map(source -> scale(source, columnScale))
                .toList();
        boolean known = !scales.isEmpty() && scales.stream().allMatch(OptionalInt::isPresent);
        IntStream all = scales.stream().flatMapToInt(OptionalInt::stream);
        return switch (call.function()) {
            case CEIL, FLOOR, SIGN, DIV -> OptionalInt.of(0);
            case ROUND, TRUNC -> roundedScale(call);
            case EXTRACT ->
                call.argument(0) instanceof Constant(String field, Type _) && DateFields.isWhole(field)
                        ? OptionalInt.of(0)
                        : OptionalInt.empty();
            case CAST, NEGATE, ABS, ADD, SUBTRACT, MODULO -> known ? all.max() : OptionalInt.empty();
            case MULTIPLY -> known ? OptionalInt.of(all.sum()) : OptionalInt.empty();
            default ->
                !alternatives(call).isEmpty() && Set.copyOf(scales).size() == 1
                        ? scales.getFirst()
                        : OptionalInt.empty();
        };
    }

    private static OptionalInt roundedScale(Call call) {
        if (call.arguments().size() == 1) {
            return OptionalInt.of(0);
        }
        return call.argument(1) instanceof Constant(Long scale, Type _)
                ? OptionalInt.of(Numerics.round(BigDecimal.ZERO, scale).scale())
                : OptionalInt.empty();
    }
}
