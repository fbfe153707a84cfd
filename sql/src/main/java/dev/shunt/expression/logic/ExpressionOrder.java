package dev.shunt.expression.logic;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import dev.shunt.value.Values;
import java.util.Arrays;
import java.util.Comparator;

/** A total order on expressions that is the same in every process. Constants come last. */
final class ExpressionOrder {
    private static final Comparator<Type> TYPES =
            Comparator.comparing(Type::kind).thenComparingInt(Type::precision).thenComparingInt(Type::scale);
    private static final Comparator<Object> VALUES = Comparator.nullsLast(
            ((Comparator<Object>) Values::compare).thenComparing((Object value) -> ValueText.format(value)));

    private ExpressionOrder() {}

    static int compare(Expression left, Expression right) {
        if (rank(left) != rank(right)) {
            return Integer.compare(rank(left), rank(right));
        }
        int byType = TYPES.compare(left.type(), right.type());
        int byContent = switch (left) {
            case Column column -> Integer.compare(column.index(), ((Column) right).index());
            case Parameter parameter -> Integer.compare(parameter.index(), ((Parameter) right).index());
            case Constant constant ->
                byType != 0 ? byType : VALUES.compare(constant.value(), ((Constant) right).value());
            case Call call -> compareCalls(call, (Call) right);
        };
        return byContent != 0 ? byContent : byType;
    }

    private static int compareCalls(Call left, Call right) {
        if (left.function() != right.function()) {
            return left.function().compareTo(right.function());
        }
        return Arrays.compare(
                left.arguments().toArray(Expression[]::new),
                right.arguments().toArray(Expression[]::new),
                ExpressionOrder::compare);
    }

    private static int rank(Expression expression) {
        return switch (expression) {
            case Column _ -> 0;
            case Parameter _ -> 1;
            case Call _ -> 2;
            case Constant _ -> 3;
        };
    }
}
