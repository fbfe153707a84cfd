package dev.shunt.planner.tables;

import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.TypeDescriptor.Category;
import java.util.List;
import java.util.Optional;

/** What another type means for a column's values. None is ever rounded or cut short: one that would be does not fit. */
record TypeChange(Type from, Type to) {
    /** A zone such as Europe/London may have no offset on that day, and is lost all the same. */
    private static final String NAMES_NO_ZONE_BUT_UTC =
            "^([^a-z]|[tz]|utc|gmt|[ap]m|bc|ad|infinity|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec|mon|tue|wed|thu|fri|sat|sun)[a-z]*)*$";

    /** Why no value can be converted, if none can. */
    Optional<String> obstacle() {
        if (losesNothing()) {
            return Optional.empty();
        }
        try {
            var _ = fits(new Expression.Column(0, from));
            return Optional.empty();
        } catch (SqlException noCast) {
            return Optional.of("there is no cast between the two that could keep its values");
        }
    }

    /** Stored values are cast in UTC. */
    boolean dependsOnTheZone() {
        return (from.kind().element() == Kind.TIMESTAMPTZ) != (to.kind().element() == Kind.TIMESTAMPTZ);
    }

    /** Whether each value that fits is stored just as it was. */
    boolean keepsForm() {
        boolean pads = to.kind().element() == Kind.CHAR;
        return to.includes(from) || (from.includes(to) && from.scale() == to.scale() && !pads);
    }

    /** Whether every value fits, so that no row has to be tested. */
    boolean losesNothing() {
        var value = new Expression.Column(0, from);
        return to.includes(from)
                || switch (to.kind()) {
                    case NUMERIC ->
                        Facts.scale(value).isPresent()
                                && (to.precision() == Type.UNCONSTRAINED
                                        || to.scale() >= Facts.scale(value).getAsInt())
                                && !Facts.canFail(convert(value));
                    case DOUBLE -> Type.INT.includes(from);
                    case TIMESTAMP -> from.equals(Type.DATE);
                    case TEXT -> true;
                    default -> false;
                };
    }

    /** NULL where the cast fails, as flows evaluate it. */
    Expression convert(Expression value) {
        return to.equals(from) ? value : new Expression.Call(Function.CAST, List.of(value), to);
    }

    /** For a value that is not NULL. It must be the same when it is cast back, or be text that is read without loss. */
    Expression fits(Expression value) {
        Expression converted = Calls.cast(value, to);
        if (spells(to)) {
            return isSame(converted, value, Type.TEXT);
        } else if (!spells(from)) {
            // Intervals of one length are equal, whatever their parts.
            Type comparedAs = from.kind().element() == Kind.INTERVAL ? Type.TEXT : from.unconstrained();
            return isSame(Calls.cast(converted, from.unconstrained()), value, comparedAs);
        }
        // No type of time has more than six decimals, so a wider one would round them alike.
        Expression isFiner = matches(value, "\\.\\d{7}");
        Expression isRead = switch (to.kind()) {
            case SMALLINT, INT, BIGINT, BOOLEAN, UUID -> Expressions.not(Calls.of(Function.IS_NULL, converted));
            case NUMERIC, REAL, DOUBLE -> isSame(converted, value, Type.NUMERIC);
            case DATE, TIMESTAMP ->
                Expressions.and(List.of(
                        isSame(converted, value, Type.TIMESTAMP),
                        isSame(converted, value, Type.TIMESTAMPTZ),
                        matches(value, NAMES_NO_ZONE_BUT_UTC),
                        Expressions.not(isFiner)));
            case TIMESTAMPTZ ->
                Expressions.and(List.of(isSame(converted, value, Type.TIMESTAMPTZ), Expressions.not(isFiner)));
            case TIME -> Expressions.and(List.of(isSame(converted, value, Type.INTERVAL), Expressions.not(isFiner)));
            // Nothing wider could show what the others drop, such as a key that a JSON object has twice.
            default -> Expression.FALSE;
        };
        return Expressions.or(List.of(isRead, isSame(converted, value, Type.TEXT)));
    }

    private static Expression matches(Expression value, String pattern) {
        return Calls.of(
                Function.MATCHES,
                Calls.of(Function.LOWER, Calls.cast(value, Type.TEXT)),
                new Expression.Constant(pattern, Type.TEXT));
    }

    private static Expression isSame(Expression one, Expression other, Type comparedAs) {
        return Calls.of(
                Function.COALESCE,
                Calls.of(Function.EQUAL, Calls.cast(one, comparedAs), Calls.cast(other, comparedAs)),
                Expression.FALSE);
    }

    private static boolean spells(Type type) {
        return type.kind().descriptor().category() == Category.STRING || type.kind() == Kind.JSON;
    }
}
