package dev.shunt.expression.logic;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.value.Date;
import dev.shunt.value.Gregorian;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.Numerics;
import dev.shunt.value.Timestamp;
import dev.shunt.value.Type;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/** The normal form of comparisons: no "greater", constants canonical, and no casts that keep the order anyway. */
final class Comparisons {
    private Comparisons() {}

    static Expression simplify(Call written) {
        List<Expression> operands = withoutCasts(
                written.arguments().stream().map(Comparisons::canonical).toList());
        return switch (written.function()) {
            case GREATER -> new Call(Function.LESS, List.copyOf(operands.reversed()), Type.BOOLEAN);
            case GREATER_OR_EQUAL -> new Call(Function.LESS_OR_EQUAL, List.copyOf(operands.reversed()), Type.BOOLEAN);
            case LESS, LESS_OR_EQUAL -> new Call(written.function(), operands, Type.BOOLEAN);
            default -> symmetric(Normalizer.sorted(new Call(written.function(), operands, Type.BOOLEAN)));
        };
    }

    private static Expression symmetric(Call call) {
        Expression value = call.argument(0);
        if (call.function() == Function.NOT_DISTINCT) {
            return Facts.isNull(call.argument(1)) ? new Call(Function.IS_NULL, List.of(value), Type.BOOLEAN) : call;
        }
        if (call.argument(1) instanceof Constant(Boolean truth, Type _)) {
            return truth == (call.function() == Function.EQUAL) ? value : Connectives.negate(value);
        }
        return call;
    }

    private static Expression canonical(Expression operand) {
        return operand instanceof Constant(Object value, Type type)
                ? new Constant(KeyCodec.canonical(value), type)
                : operand;
    }

    /** Integers and dates keep their order as numerics and timestamps, so they can be compared as they are. */
    private static List<Expression> withoutCasts(List<Expression> operands) {
        List<Expression> narrow =
                operands.stream().flatMap(operand -> narrow(operand).stream()).toList();
        return narrow.size() == operands.size() ? narrow : operands;
    }

    private static Optional<Expression> narrow(Expression operand) {
        return switch (operand) {
            case Call cast when Conversions.isExactWidening(cast) -> Optional.of(cast.argument(0));
            case Constant(BigDecimal value, Type _)
            when value.scale() == 0 && Numerics.isCompact(value) ->
                Optional.of(Normalizer.plain(new Constant(value.longValue(), Type.BIGINT)));
            case Constant(Timestamp value, Type _)
            when Gregorian.timeOf(value) == 0 ->
                Optional.of(new Constant(new Date(Gregorian.daysOf(value)), Type.DATE));
            default -> Optional.empty();
        };
    }
}
