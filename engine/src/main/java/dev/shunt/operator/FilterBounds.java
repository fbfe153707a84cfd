package dev.shunt.operator;

import dev.shunt.batch.ValueBounds;
import dev.shunt.batch.ValueBounds.Limit;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.value.LongForm;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds the bounds that a filter puts on columns, by comparing them with constants. */
public final class FilterBounds {
    /** Uniting the bounds of alternatives takes the square of their number. */
    private static final int MOST_LIMITS = 16;

    private FilterBounds() {}

    /** All rows for which the filter is TRUE obey them. */
    public static ValueBounds of(Expression filter) {
        if (!(filter instanceof Expression.Call call)) {
            return ValueBounds.NONE;
        }
        List<Expression> operands = call.arguments();
        return switch (call.function()) {
            case AND ->
                new ValueBounds(operands.stream()
                        .flatMap(operand -> of(operand).limits().stream())
                        .limit(MOST_LIMITS)
                        .toList());
            case OR -> ofAny(operands.stream().map(FilterBounds::of));
            case IN ->
                ofAny(operands.stream().skip(1).map(item -> compared(operands.getFirst(), Function.EQUAL, item)));
            case EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                compared(call.argument(0), call.function(), call.argument(1));
            default -> ValueBounds.NONE;
        };
    }

    /** Those that hold for the rows of each. */
    public static ValueBounds ofAny(Stream<ValueBounds> alternatives) {
        return alternatives.reduce(ValueBounds::or).orElse(ValueBounds.NONE);
    }

    private static ValueBounds compared(Expression left, Function comparison, Expression right) {
        boolean mirrored = left instanceof Expression.Constant;
        if (!((mirrored ? right : left) instanceof Expression.Column column)
                || !((mirrored ? left : right) instanceof Expression.Constant constant)
                || LongForm.of(constant.value()) == null) {
            return ValueBounds.NONE;
        }
        boolean inclusive = comparison != Function.LESS && comparison != Function.GREATER;
        boolean upper = (comparison == Function.LESS || comparison == Function.LESS_OR_EQUAL) != mirrored;
        var limits = new ArrayList<>(List.of(new Limit(column.index(), upper, constant.value(), inclusive)));
        if (comparison == Function.EQUAL) {
            limits.add(new Limit(column.index(), !upper, constant.value(), true));
        }
        return new ValueBounds(limits);
    }
}
