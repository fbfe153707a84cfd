package dev.shunt.expression.logic;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.util.List;

/**
 * Gives one form to the many ways of wording an expression, so that {@code equals} can tell when a definition is unchanged.
 *
 * <p>The result has the same type and, for every row, the same lenient value down to its scale. It fails strictly for
 * the same rows, though perhaps with another of their errors. Sums and products are not regrouped, because the planner
 * looks for stored subexpressions inside them.
 */
public final class Normalizer {
    private Normalizer() {}

    public static Expression normalize(Expression expression) {
        Expression simple = simplify(expression);
        if (simple.type().equals(expression.type())) {
            return simple;
        }
        return simple instanceof Constant constant
                ? new Constant(constant.value(), expression.type())
                : new Call(Function.CAST, List.of(simple), expression.type());
    }

    /** The result's values are the same, but its type may be narrower. */
    static Expression simplify(Expression expression) {
        return switch (expression) {
            case Constant constant -> plain(constant);
            case Column _, Parameter _ -> expression;
            // The text of an error is this call's value, so its argument must stay as written.
            case Call call when call.function() == Function.FAILURE_OF -> call;
            case Call call ->
                build(
                        call.function(),
                        call.arguments().stream().map(Normalizer::simplify).toList(),
                        call.type());
        };
    }

    /** Makes a simple call of simple arguments. */
    static Expression build(Function function, List<Expression> arguments, Type type) {
        var call = new Call(function, List.copyOf(arguments), type);
        if (arguments.stream().allMatch(Constant.class::isInstance)) {
            return Expressions.foldUnlessHuge(call) instanceof Constant value ? plain(value) : call;
        }
        if (function.propagatesNull()
                && arguments.stream().anyMatch(Facts::isNull)
                && arguments.stream().noneMatch(Facts::canFail)) {
            return plain(new Constant(null, type));
        }
        return switch (function) {
            case AND, OR -> Connectives.connect(function, arguments);
            case NOT -> Connectives.negate(call.argument(0));
            case IN -> Connectives.membership(call);
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, NOT_DISTINCT ->
                Comparisons.simplify(call);
            case CASE -> Conditionals.choice(call);
            case COALESCE -> Conditionals.coalesce(call);
            case CAST -> Conversions.cast(call);
            case DATE_TRUNC -> Conversions.truncate(call);
            case EXTRACT -> Conversions.extract(call);
            case TO_CHAR -> Conversions.format(call);
            case ADD, MULTIPLY, BIT_AND, BIT_OR -> sorted(call);
            // Of equal values the first wins, so order matters where equal values can look different.
            case GREATEST, LEAST -> type.hasInexactEquality() ? call : sorted(call);
            case ROUND, TRUNC ->
                type.kind() == Kind.NUMERIC && arguments.size() == 1
                        ? new Call(function, List.of(call.argument(0), new Constant(0L, Type.INT)), type)
                        : call;
            default -> call;
        };
    }

    static Call sorted(Call call) {
        return new Call(
                call.function(),
                call.arguments().stream().sorted(ExpressionOrder::compare).toList(),
                call.type());
    }

    /** With the type that its literal would have. */
    static Constant plain(Constant constant) {
        Kind kind = constant.type().kind();
        boolean large = constant.value() instanceof Long value && value != value.intValue();
        Type type = kind.integral() ? (large ? Type.BIGINT : Type.INT) : kind.textual() ? Type.TEXT : Type.of(kind);
        return new Constant(constant.value(), type);
    }
}
