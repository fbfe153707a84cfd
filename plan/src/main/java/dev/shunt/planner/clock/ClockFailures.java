package dev.shunt.planner.clock;

import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.Typing;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets a formula of the time fail where it is written, though it is computed once for all rows. Beside its value lies a witness:
 * a time at which it fails, or NULL if it does not fail now. A row that reaches the formula computes it again for the witness.
 */
final class ClockFailures {
    private static final Typing IN_UTC = new Typing(Zone.UTC);
    private static final Constant DAY = new Constant(ValueText.parse("24 hours", Type.INTERVAL), Type.INTERVAL);

    private ClockFailures() {}

    /** Whether the call may do without this argument. */
    static boolean guards(Call call, int argument) {
        return call.function() == Function.AND
                || call.function() == Function.OR
                || (argument > 0 && (call.function() == Function.CASE || call.function() == Function.COALESCE));
    }

    static boolean mayFail(Expression formula) {
        if (!(formula instanceof Call call) || call.function() == Function.CLOCK) {
            return false;
        }
        List<Expression> anyValues = call.arguments().stream()
                .map(argument -> Clock.isIn(argument) ? new Column(0, argument.type()) : argument)
                .toList();
        return call.arguments().stream().anyMatch(ClockFailures::mayFail)
                || (!isModestShift(call) && Facts.canFail(new Call(call.function(), anyValues, call.type())));
    }

    /** As {@code now() - INTERVAL '1 day'}, which overflows only at the end of the calendar. */
    private static boolean isModestShift(Call call) {
        return (call.function() == Function.ADD || call.function() == Function.SUBTRACT)
                && !call.type().kind().number()
                && call.argument(1) instanceof Constant
                && Clock.at(Clock.constant(Instant.EPOCH), call) instanceof Constant;
    }

    /** It is a midnight in UTC if one will do, so that the rows are not looked at again each second. Any zone's day has one. */
    static Expression witnessOf(Expression formula) {
        Expression now = Clock.readBy(Clock.readers(formula).findFirst().orElseThrow());
        Expression midnight = IN_UTC.call(Function.DATE_TRUNC, new Constant("day", Type.TEXT), now);
        var branches = new ArrayList<>(List.of(succeeds(formula), new Constant(null, Type.TIMESTAMPTZ)));
        for (Expression time : List.of(midnight, IN_UTC.call(Function.ADD, midnight, DAY))) {
            branches.add(Expressions.not(succeeds(Clock.at(time, formula))));
            branches.add(time);
        }
        branches.add(now);
        return new Call(Function.CASE, List.copyOf(branches), Type.TIMESTAMPTZ);
    }

    /** The value that was computed for an expression, or the failure of the formula in it. */
    static Expression orFailure(Expression value, Expression written, Expression witness) {
        return new Call(Function.CASE, List.of(isNull(witness), value, Clock.at(witness, written)), written.type());
    }

    private static Expression succeeds(Expression formula) {
        return isNull(new Call(Function.FAILURE_OF, List.of(formula), Type.TEXT));
    }

    private static Expression isNull(Expression value) {
        return new Call(Function.IS_NULL, List.of(value), Type.BOOLEAN);
    }
}
