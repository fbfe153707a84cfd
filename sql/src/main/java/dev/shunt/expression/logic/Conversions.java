package dev.shunt.expression.logic;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.expression.builtin.DateFields;
import dev.shunt.expression.builtin.DatePattern;
import dev.shunt.value.CalendarUnit;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The normal form of casts, and of the truncations that they combine with. */
final class Conversions {
    private Conversions() {}

    /** From an integer to a numeric, or from a date to a timestamp: nothing is lost, and order is kept. */
    static boolean isExactWidening(Call call) {
        Kind from = call.argument(0).type().kind();
        return call.function() == Function.CAST
                && (from.integral()
                        ? call.type().equals(Type.NUMERIC)
                        : from == Kind.DATE && call.type().equals(Type.TIMESTAMP));
    }

    static Expression cast(Call cast) {
        Expression value = cast.argument(0);
        Type type = cast.type();
        if (type.includes(value.type())) {
            return value;
        }
        if (!(value instanceof Call inner)) {
            return cast;
        }
        if (type.equals(Type.TIMESTAMP) && isInstantInUtc(inner)) {
            return inner.argument(0);
        }
        if (isExactWidening(inner)
                && (type.kind().number() || type.kind() == Kind.DATE || type.kind() == Kind.TIMESTAMP)) {
            return Normalizer.build(Function.CAST, inner.arguments(), type);
        }
        if (type.kind() == Kind.TIMESTAMP && isDateOfTimestamp(inner)) {
            return truncation(CalendarUnit.DAY, inner.argument(0));
        }
        if (type.kind() == Kind.DATE
                && unitOf(inner).filter(unit -> divides(unit, CalendarUnit.DAY)).isPresent()) {
            return Normalizer.build(Function.CAST, List.of(inner.argument(1)), type);
        }
        return cast;
    }

    static Expression truncate(Call call) {
        return unitOf(call).map(unit -> truncation(unit, call.argument(1))).orElse(call);
    }

    /** A calendar field is the same for all moments within a unit that divides its own. */
    static Expression extract(Call call) {
        boolean ofTheDay =
                call.argument(0) instanceof Constant(String name, Type _) && DateFields.followsFromTheDay(name);
        Optional<CalendarUnit> field = ofTheDay
                ? Optional.of(CalendarUnit.DAY)
                : unitNamed(call.argument(0)).filter(unit -> unit.micros() == 0);
        if (field.isEmpty() || call.arguments().size() > 2) {
            return call;
        }
        Expression source = call.argument(1);
        while (source instanceof Call inner) {
            if (isDateOfTimestamp(inner) || isExactWidening(inner)) {
                source = inner.argument(0);
            } else if (unitOf(inner).filter(unit -> divides(unit, field.get())).isPresent()) {
                source = inner.argument(1);
            } else {
                break;
            }
        }
        return new Call(
                Function.EXTRACT, List.of(ofTheDay ? call.argument(0) : name(field.get()), source), call.type());
    }

    /** A pattern that shows only the date gives the same text for a moment and for its hour or day. */
    static Expression format(Call call) {
        boolean showsOnlyDate =
                call.argument(1) instanceof Constant(String pattern, Type _) && !DatePattern.mayShowTime(pattern);
        return showsOnlyDate
                        && call.argument(0) instanceof Call inner
                        && unitOf(inner)
                                .filter(unit -> divides(unit, CalendarUnit.DAY))
                                .isPresent()
                ? new Call(Function.TO_CHAR, List.of(inner.argument(1), call.argument(1)), call.type())
                : call;
    }

    private static Expression truncation(CalendarUnit unit, Expression timestamp) {
        if (timestamp instanceof Call inner) {
            Optional<CalendarUnit> already = isExactWidening(inner) ? Optional.of(CalendarUnit.DAY) : unitOf(inner);
            if (already.filter(earlier -> divides(unit, earlier)).isPresent()) {
                return timestamp;
            }
            if (unitOf(inner).filter(earlier -> divides(earlier, unit)).isPresent()) {
                return truncation(unit, inner.argument(1));
            }
        }
        return new Call(Function.DATE_TRUNC, List.of(name(unit), timestamp), Type.TIMESTAMP);
    }

    /** Whether every boundary of the coarse unit is one of the fine. Weeks straddle months, and decades centuries. */
    private static boolean divides(CalendarUnit fine, CalendarUnit coarse) {
        return fine == coarse
                || (fine.compareTo(coarse) < 0 && fine != CalendarUnit.WEEK && fine != CalendarUnit.DECADE);
    }

    private static boolean isInstantInUtc(Call call) {
        return call.function() == Function.CAST
                && call.type().equals(Type.TIMESTAMPTZ)
                && call.argument(0).type().kind() == Kind.TIMESTAMP;
    }

    private static boolean isDateOfTimestamp(Call call) {
        return call.function() == Function.CAST
                && call.type().kind() == Kind.DATE
                && call.argument(0).type().kind() == Kind.TIMESTAMP;
    }

    /** The unit, if the call truncates a timestamp. */
    private static Optional<CalendarUnit> unitOf(Call call) {
        return call.function() == Function.DATE_TRUNC && call.type().kind() == Kind.TIMESTAMP
                ? unitNamed(call.argument(0))
                : Optional.empty();
    }

    private static Optional<CalendarUnit> unitNamed(Expression name) {
        return name instanceof Constant(String text, Type _) ? CalendarUnit.named(text) : Optional.empty();
    }

    private static Constant name(CalendarUnit unit) {
        return new Constant(unit.name().toLowerCase(Locale.ROOT), Type.TEXT);
    }
}
