package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.Relation;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.expression.Typing;
import dev.shunt.value.Interval;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Restates {@code now() - at < x} as {@code now() - x < at}. An age changes every second for every row, so no store can
 * follow it, whereas a cutoff passes only a few rows at a time.
 */
public final class Ages {
    private static final Set<Function> INEQUALITIES =
            Set.of(Function.LESS, Function.LESS_OR_EQUAL, Function.GREATER, Function.GREATER_OR_EQUAL);
    private static final Set<Type.Kind> TIMES = Set.of(Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ);
    private static final Typing IN_UTC = new Typing(Zone.UTC);
    private static final BigDecimal SECONDS_PER_DAY = BigDecimal.valueOf(86_400);

    /** Some 300 years. A cutoff that is much further away could be out of range. */
    private static final BigDecimal MOST_SECONDS = BigDecimal.TEN.pow(10);

    private Ages() {}

    /** What has no age stays the same object, by which {@link LateralInputs} knows it. */
    public static Relation asCutoffs(Relation relation) {
        Relation rows = LateralInputs.over(
                relation, relation.inputs().stream().map(Ages::asCutoffs).toArray(Relation[]::new));
        return rows.expressions().stream().allMatch(each -> asCutoffs(each).equals(each))
                ? rows
                : rows.with(rows.inputs(), Ages::asCutoffs);
    }

    static Expression asCutoffs(Expression expression) {
        if (!(expression instanceof Call call) || !Clock.isIn(call)) {
            return expression;
        }
        for (int side = 0; side < 2 && INEQUALITIES.contains(call.function()); side++) {
            Optional<List<Expression>> sides = restated(call.argument(side), call.argument(1 - side));
            if (sides.isPresent()) {
                return new Call(
                        call.function(),
                        List.copyOf(side == 0 ? sides.get() : sides.get().reversed()),
                        call.type());
            }
        }
        return new Call(
                call.function(), call.arguments().stream().map(Ages::asCutoffs).toList(), call.type());
    }

    /** Two values that compare as these do. */
    private static Optional<List<Expression>> restated(Expression age, Expression bound) {
        Expression difference = age instanceof Call epoch
                        && epoch.function() == Function.EXTRACT
                        && epoch.argument(0).equals(new Constant("epoch", Type.TEXT))
                ? epoch.argument(1)
                : age;
        if (!(difference instanceof Call span)
                || span.function() != Function.SUBTRACT
                || !TIMES.contains(span.argument(1).type().kind())) {
            return Optional.empty();
        }
        Expression later = span.argument(0);
        Expression earlier = span.argument(1);
        return length(bound).flatMap(length -> {
            if (Clock.decides(later) && !Clock.isIn(earlier)) {
                return Optional.of(List.of(IN_UTC.call(Function.SUBTRACT, later, length), earlier));
            }
            return Clock.decides(earlier) && !Clock.isIn(later)
                    ? Optional.of(List.of(later, IN_UTC.call(Function.ADD, earlier, length)))
                    : Optional.empty();
        });
    }

    /** Without months and days, which count as 30 days and 24 hours where intervals are compared. */
    private static Optional<Constant> length(Expression bound) {
        BigDecimal seconds = switch (bound) {
            case Constant(Interval span, Type _) ->
                BigDecimal.valueOf(30L * span.months() + span.days())
                        .multiply(SECONDS_PER_DAY)
                        .add(BigDecimal.valueOf(span.micros(), 6));
            case Constant(BigDecimal number, Type _) -> number;
            case Expression _ -> null;
        };
        return Optional.ofNullable(seconds)
                .filter(exact -> exact.scale() <= 6 && exact.abs().compareTo(MOST_SECONDS) < 0)
                .map(exact ->
                        new Constant(new Interval(0, 0, exact.movePointRight(6).longValueExact()), Type.INTERVAL));
    }
}
