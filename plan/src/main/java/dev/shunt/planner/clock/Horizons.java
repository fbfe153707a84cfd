package dev.shunt.planner.clock;

import dev.shunt.algebra.Expiry;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.Interval;
import dev.shunt.value.Type;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps rows that a view of the last days can never have again out of its stores. {@code at > now() - INTERVAL '14 days'} gains the
 * condition {@code at > '2026-12-26'}, its <em>horizon</em>, which comes before the join with the clock. To the rest of the planner that is a
 * filter like any other, so moving it is a patch.
 *
 * <p>Safety: the time in views never goes back beyond a floor, which the clock's table holds. The horizon is the cutoff of a time before that
 * floor, and the cutoff is made only of functions that rise with the time, but for steps back that the margin covers. So the written condition
 * implies the new one.
 */
final class Horizons {
    private static final Duration LEAST_STEP = Duration.ofHours(1);

    /** A horizon moves by an eighth of its window, so a view stores up to that much more than it shows. */
    private static final int STEPS_IN_A_WINDOW = 8;

    /** Local time goes back when the clocks of a zone are changed. */
    private static final Duration MARGIN_OF_A_ZONE = Duration.ofHours(3);

    /** A month before 28 March at noon is later than a month before 31 March at dawn. */
    private static final Duration MARGIN_OF_MONTHS = Duration.ofDays(4);

    private static final Set<Type.Kind> TIMES = Set.of(Type.Kind.DATE, Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ);
    private static final Set<Function> SHIFTS = Set.of(Function.ADD, Function.SUBTRACT, Function.ADD_IN_ZONE);
    private static final Set<Function> CONVERSIONS =
            Set.of(Function.CAST, Function.CAST_IN_ZONE, Function.DATE, Function.DATE_TRUNC, Function.TIMEZONE);

    /** Its windows are measured from here, so that their steps do not vary with the length of a month. */
    private static final Instant YARDSTICK = Instant.parse("2001-01-01T00:00:00Z");

    private Horizons() {}

    /** A condition without the time that this one implies from the floor on. Empty unless it is a lower bound that rises with the time. */
    static Optional<Expression> of(Expression condition, Instant floor) {
        if (!(condition instanceof Call test)) {
            return Optional.empty();
        }
        int side = switch (test.function()) {
            case GREATER, GREATER_OR_EQUAL -> 1;
            case LESS, LESS_OR_EQUAL -> 0;
            default -> -1;
        };
        if (side < 0 || Clock.isIn(test.argument(1 - side)) || Facts.canFail(test.argument(1 - side))) {
            return Optional.empty();
        }
        Expression cutoff = test.argument(side);
        return marginOf(cutoff)
                .flatMap(margin -> stepOf(cutoff)
                        .flatMap(step -> valueAt(lastStep(floor, step).minus(margin), cutoff)))
                .map(horizon -> new Call(
                        test.function(),
                        side == 1 ? List.of(test.argument(0), horizon) : List.of(horizon, test.argument(1)),
                        test.type()));
    }

    /** A time such that the value is never less than it was that long ago, or longer. Empty if none is known. */
    private static Optional<Duration> marginOf(Expression value) {
        if (!(value instanceof Call call) || !TIMES.contains(call.type().kind())) {
            return Optional.empty();
        } else if (call.function() == Function.CLOCK) {
            return Optional.of(Duration.ZERO);
        }
        List<Expression> timed = call.arguments().stream().filter(Clock::isIn).toList();
        if (timed.size() != 1
                || !Clock.decides(call)
                || !(SHIFTS.contains(call.function()) || CONVERSIONS.contains(call.function()))) {
            return Optional.empty();
        }
        boolean hasMonths = call.arguments().stream()
                .filter(argument -> argument.type().kind() == Type.Kind.INTERVAL)
                .anyMatch(argument -> !(Expressions.fold(argument) instanceof Constant(Interval shift, var _)
                        && shift.months() == 0));
        boolean hasZone = call.function() == Function.TIMEZONE
                || call.function() == Function.ADD_IN_ZONE
                || call.function() == Function.CAST_IN_ZONE
                || (call.function() == Function.DATE_TRUNC && call.arguments().size() > 2);
        Duration own = hasMonths ? MARGIN_OF_MONTHS : hasZone ? MARGIN_OF_A_ZONE : Duration.ZERO;
        return marginOf(timed.getFirst()).map(own::plus);
    }

    private static Optional<Duration> stepOf(Expression cutoff) {
        return valueAt(YARDSTICK, cutoff).map(start -> {
            long windowMicros = Expiry.positionOf(Clock.constant(YARDSTICK).value()) - Expiry.positionOf(start.value());
            return LEAST_STEP.multipliedBy(
                    Math.max(1, windowMicros / STEPS_IN_A_WINDOW / (LEAST_STEP.toNanos() / 1000)));
        });
    }

    private static Instant lastStep(Instant time, Duration step) {
        return Instant.ofEpochSecond(Math.floorDiv(time.getEpochSecond(), step.toSeconds()) * step.toSeconds());
    }

    private static Optional<Constant> valueAt(Instant time, Expression cutoff) {
        return Expressions.fold(Clock.at(Clock.constant(time), cutoff)) instanceof Constant found
                        && found.value() != null
                ? Optional.of(found)
                : Optional.empty();
    }
}
