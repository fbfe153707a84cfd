package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ZonedTimestamp;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;

/**
 * The time in a view's expressions. It stays a call, which cannot be evaluated and so is never folded, until a read puts in the time of its point, or the planner a column that holds it.
 * The call names the view that made it.
 */
public final class Clock {
    private Clock() {}

    public static Expression readBy(String view) {
        return new Call(Function.CLOCK, List.of(new Constant(view, Type.TEXT)), Type.TIMESTAMPTZ);
    }

    public static boolean isIn(Expression expression) {
        if (!(expression instanceof Call call)) {
            return false;
        }
        for (int i = 0; i < call.arguments().size(); i++) {
            if (isIn(call.argument(i))) {
                return true;
            }
        }
        return call.function() == Function.CLOCK;
    }

    /** Whether it follows from the time alone. */
    public static boolean decides(Expression expression) {
        return Expressions.firstColumn(expression) < 0 && isIn(expression);
    }

    /** The views whose calls are in the expression. */
    public static Stream<String> readers(Expression expression) {
        if (!(expression instanceof Call call)) {
            return Stream.empty();
        }
        return call.function() == Function.CLOCK
                ? Stream.of((String) ((Constant) call.argument(0)).value())
                : call.arguments().stream().flatMap(Clock::readers);
    }

    /** Puts in a time, and computes what then follows from constants. */
    public static Expression at(Expression time, Expression expression) {
        if (!(expression instanceof Call call)) {
            return expression;
        }
        if (call.function() == Function.CLOCK) {
            return time;
        }
        List<Expression> arguments =
                call.arguments().stream().map(argument -> at(time, argument)).toList();
        if (arguments.equals(call.arguments())) {
            return call;
        }
        var changed = new Call(call.function(), arguments, call.type());
        return arguments.stream().allMatch(Constant.class::isInstance) ? Expressions.fold(changed) : changed;
    }

    public static Constant constant(Instant time) {
        return new Constant(new ZonedTimestamp(ChronoUnit.MICROS.between(Instant.EPOCH, time)), Type.TIMESTAMPTZ);
    }

    static Object refuse(Object view) {
        throw new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "view \"%s\" uses the clock where a constant is needed".formatted(view));
    }
}
