package dev.shunt.planner.clock;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.Typing;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/** Adds columns to a relation that hold what its reader's expressions take from the clock, and that change as seldom as they can. */
final class ClockColumns {
    private static final Set<Function> INEQUALITIES =
            Set.of(Function.LESS, Function.LESS_OR_EQUAL, Function.GREATER, Function.GREATER_OR_EQUAL);
    private static final Set<Function> BY_FIELD = Set.of(Function.DATE_TRUNC, Function.EXTRACT, Function.DATE_PART);
    private static final Set<String> SLOW_FIELDS = Set.of(
            "day",
            "dow",
            "isodow",
            "doy",
            "week",
            "month",
            "quarter",
            "year",
            "isoyear",
            "decade",
            "century",
            "millennium");
    private static final Typing IN_UTC = new Typing(Zone.UTC);

    /** @param isGuarded whether some rows may not reach the call, as in a branch of a CASE */
    private record Use(Call call, boolean isGuarded) {}

    private final Relation input;
    private final Map<Use, Expression> added = new HashMap<>();
    private final boolean eachSecond;
    private Relation current;

    /** @param eachSecond whether to add columns that change every second too, so that no call is left */
    ClockColumns(Relation input, boolean eachSecond) {
        this.eachSecond = eachSecond;
        this.input = input;
        current = input;
    }

    Relation relation() {
        return current;
    }

    /** The same value, from {@link #relation}. What changes each second, and is not just compared with, may stay a call. */
    Expression replace(Expression expression) {
        return replace(expression, false);
    }

    private Expression replace(Expression expression, boolean isGuarded) {
        if (!(expression instanceof Call call) || !Clock.isIn(call)) {
            return expression;
        }
        var use = new Use(call, isGuarded && ClockFailures.mayFail(call));
        if (!added.containsKey(use)) {
            added.put(use, replaceCall(use.call, use.isGuarded));
        }
        return added.get(use);
    }

    private Expression replaceCall(Call call, boolean isGuarded) {
        if (isDaily(call) || (eachSecond && call.function() == Function.CLOCK)) {
            if (!isGuarded) {
                return joinValues(call).getFirst();
            }
            List<Expression> found = joinValues(Expressions.unlessItFails(call), ClockFailures.witnessOf(call));
            return ClockFailures.orFailure(found.getFirst(), call, found.getLast());
        }
        if (INEQUALITIES.contains(call.function())) {
            for (int side = 0; side < 2; side++) {
                Expression value = call.argument(side);
                Expression cutoff = call.argument(1 - side);
                if (isTimeOfRow(value) && Clock.decides(cutoff)) {
                    BinaryOperator<Expression> test = side == 0
                            ? (first, second) -> test(call.function(), first, second)
                            : (first, second) -> test(call.function(), second, first);
                    List<String> units = isDaily(cutoff) ? List.of("day") : List.of("minute", "day");
                    return compare(test, value, cutoff, units, isGuarded && ClockFailures.mayFail(cutoff));
                }
            }
        }
        List<Expression> arguments = IntStream.range(0, call.arguments().size())
                .mapToObj(index -> replace(call.argument(index), isGuarded || ClockFailures.guards(call, index)))
                .toList();
        return new Call(call.function(), arguments, call.type());
    }

    /**
     * Rows are joined to their period, which says whether it lies before the cutoff or after. Only the period that the cutoff is in gets the
     * cutoff itself, so only its rows are looked at when that moves. The periods are compared in the same way, by the next larger unit.
     */
    private Expression compare(
            BinaryOperator<Expression> test,
            Expression value,
            Expression written,
            List<String> units,
            boolean defersFailure) {
        Expression cutoff = defersFailure ? Expressions.unlessItFails(written) : written;
        if (units.isEmpty()) {
            return test.apply(value, replace(cutoff));
        }
        Expression period = truncate(units.getFirst(), unlessItFails(value));
        Expression edge = truncate(units.getFirst(), cutoff);
        var periods = new ClockColumns(
                Relation.Sort.fence(new Relation.Aggregate(input, List.of(period), List.of())), eachSecond);
        var own = new Column(0, period.type());
        Expression whole = periods.compare(test, own, edge, units.subList(1, units.size()), false);
        Expression exact = value.type().kind() == Type.Kind.DATE
                ? new Constant(null, cutoff.type())
                : periods.join(
                                JoinKind.LEFT,
                                valuesOf(List.of(edge, cutoff)),
                                clock -> test(Function.EQUAL, own, clock.getFirst()))
                        .getLast();
        var columns = new ArrayList<>(List.of(own, whole, exact));
        if (defersFailure) {
            columns.addAll(periods.joinValues(ClockFailures.witnessOf(written)));
        }
        var verdicts = Relation.Sort.fence(new Relation.Project(periods.current, List.copyOf(columns)));
        List<Expression> found =
                join(JoinKind.LEFT, verdicts, verdict -> test(Function.EQUAL, period, verdict.getFirst()));
        Expression result = IN_UTC.call(Function.COALESCE, test.apply(value, found.get(2)), found.get(1));
        return defersFailure ? ClockFailures.orFailure(result, test.apply(value, written), found.getLast()) : result;
    }

    /** Every row has a period, also one that a CASE keeps from the comparison. The value still fails where it is written. */
    private Expression unlessItFails(Expression value) {
        return Relations.canFailOver(input, value) ? Expressions.unlessItFails(value) : value;
    }

    private List<Expression> joinValues(Expression... ofClock) {
        return join(JoinKind.INNER, valuesOf(List.of(ofClock)), _ -> Expression.TRUE);
    }

    private List<Expression> join(
            JoinKind kind, Relation right, java.util.function.Function<List<Expression>, Expression> condition) {
        List<Expression> columns = Relations.shift(Relations.columns(right), Relations.width(current));
        current = new Relation.Join(kind, current, right, condition.apply(columns));
        return columns;
    }

    /** One row, which is stored so that a tick which changes none of its values goes no further. */
    private static Relation valuesOf(List<Expression> ofClock) {
        var time = new Column(0, Type.TIMESTAMPTZ);
        return Relation.Sort.fence(new Relation.Project(
                ClockTables.SCAN,
                ofClock.stream().map(value -> Clock.at(time, value)).toList()));
    }

    private boolean isTimeOfRow(Expression value) {
        int width = Expressions.columns(value).length();
        return width > 0
                && width <= Relations.width(input)
                && !Clock.isIn(value)
                && Set.of(Type.Kind.DATE, Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ)
                        .contains(value.type().kind());
    }

    private static boolean isDaily(Expression expression) {
        if (!(expression instanceof Call call) || !Clock.decides(call) || call.function() == Function.CLOCK) {
            return false;
        }
        return call.type().kind() == Type.Kind.DATE
                || (BY_FIELD.contains(call.function())
                        && call.argument(0) instanceof Constant(String field, var _)
                        && SLOW_FIELDS.contains(field.toLowerCase(Locale.ROOT)))
                || call.arguments().stream().filter(Clock::isIn).allMatch(ClockColumns::isDaily);
    }

    private static Expression truncate(String unit, Expression time) {
        return time.type().kind() == Type.Kind.DATE
                ? time
                : IN_UTC.call(Function.DATE_TRUNC, new Constant(unit, Type.TEXT), time);
    }

    private static Expression test(Function function, Expression first, Expression second) {
        return IN_UTC.call(function, first, second);
    }
}
