package dev.shunt.algebra.rewrite;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Set;

/** Decides whether a formula can tell apart keys that are equal but look different, as 1.0 and 1.00 do. */
final class EqualValues {
    /** Each gives equal results for equal arguments of any type, as comparisons do. */
    private static final Set<Function> OF_ANY_TYPE = Set.of(
            Function.IN,
            Function.IS_NULL,
            Function.NOT_DISTINCT,
            Function.HASH,
            Function.CASE,
            Function.COALESCE,
            Function.NULLIF,
            Function.LEAST,
            Function.GREATEST);

    /** The same, from numbers to a number. A quotient is not, as its digits depend on the operands' scales. */
    private static final Set<Function> OF_NUMBERS = Set.of(
            Function.CAST,
            Function.ADD,
            Function.SUBTRACT,
            Function.MULTIPLY,
            Function.NEGATE,
            Function.ABS,
            Function.SIGN,
            Function.ROUND,
            Function.TRUNC,
            Function.CEIL,
            Function.FLOOR);

    private EqualValues() {}

    /** Whether the formula is sure to give equal results within each group. Its columns are the groups' keys. */
    static boolean areTreatedAlike(Expression formula, List<Expression> keys) {
        return !(formula instanceof Call call)
                || call.arguments().stream()
                        .allMatch(argument -> areTreatedAlike(argument, keys)
                                && (!mayLookDifferent(argument, keys) || respectsEquality(call, argument)));
    }

    private static boolean mayLookDifferent(Expression value, List<Expression> keys) {
        return value.type().hasInexactEquality()
                && !Predicates.usesOnly(
                        value,
                        column -> Facts.equalMeansSame(keys.get(column))
                                || isPaddedAlike(keys.get(column).type()));
    }

    private static boolean isPaddedAlike(Type type) {
        return type.kind() == Type.Kind.CHAR && type.precision() != Type.UNCONSTRAINED;
    }

    private static boolean respectsEquality(Call call, Expression argument) {
        return call.function().comparison()
                || OF_ANY_TYPE.contains(call.function())
                || (OF_NUMBERS.contains(call.function())
                        && argument.type().kind().number()
                        && call.type().kind().number());
    }
}
