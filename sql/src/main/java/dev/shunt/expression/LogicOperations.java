package dev.shunt.expression;

import dev.shunt.expression.Operands.Fixed;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.Values;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/** Three-valued logic, comparisons and conditionals. None of these fails unless an argument does. */
final class LogicOperations {
    private LogicOperations() {}

    /** Values of any type but JSON can be compared. */
    static FunctionDescriptor comparison(String symbol, FunctionDescriptor.Implementation implementation) {
        Kind[] ordered = Stream.of(Kind.values())
                .filter(kind -> !List.of(Kind.VARCHAR, Kind.UNKNOWN).contains(kind) && kind.element() != Kind.JSON)
                .toArray(Kind[]::new);
        return FunctionDescriptor.operator(symbol)
                .takes("T, T -> bool", ordered)
                .by(implementation)
                .takes("real, float8 -> bool; float8, real -> bool")
                .as(NumberFunctions.inDoubles(symbol))
                .logic();
    }

    static Evaluator not(Operands operands) {
        Evaluator operand = operands.get(0);
        return row -> Evaluator.valueOf(operand, row) instanceof Boolean truth ? !truth : null;
    }

    static Evaluator isNull(Operands operands) {
        Evaluator operand = operands.get(0);
        return row -> Evaluator.valueOf(operand, row) == null;
    }

    /** A failure counts only if no operand decides, so the order of operands never matters. */
    static Evaluator connective(Evaluator[] operands, boolean deciding) {
        return row -> {
            Boolean result = !deciding;
            SqlException failure = null;
            for (Evaluator operand : operands) {
                try {
                    Boolean truth = (Boolean) Evaluator.valueOf(operand, row);
                    if (truth == null) {
                        result = null;
                    } else if (truth == deciding) {
                        return truth;
                    }
                } catch (SqlException failed) {
                    failure = failure == null ? failed : failure;
                }
            }
            if (failure != null) {
                throw failure;
            }
            return result;
        };
    }

    static Evaluator equality(Evaluator left, Evaluator right, boolean wanted) {
        if (right instanceof Fixed(String constant)) {
            return row -> Evaluator.valueOf(left, row) instanceof String text ? text.equals(constant) == wanted : null;
        }
        return row -> {
            Object a = Evaluator.valueOf(left, row);
            Object b = Evaluator.valueOf(right, row);
            return (a == null || b == null) ? null : (equal(a, b) == wanted);
        };
    }

    /** Tests whether the sign of the comparison is below the limit, or whether it is not. */
    static Evaluator ordering(Evaluator left, Evaluator right, int limit, boolean below) {
        if (left instanceof Fixed && !(right instanceof Fixed)) {
            return ordering(/* left= */ right, /* right= */ left, 1 - limit, !below);
        }
        if (right instanceof Fixed(Object constant) && constant != null) {
            return row -> {
                Object value = Evaluator.valueOf(left, row);
                return value == null ? null : (Values.compare(value, constant) < limit) == below;
            };
        }
        return row -> {
            Object a = Evaluator.valueOf(left, row);
            Object b = Evaluator.valueOf(right, row);
            return (a == null || b == null) ? null : ((Values.compare(a, b) < limit) == below);
        };
    }

    static Evaluator notDistinct(Evaluator left, Evaluator right) {
        return row -> {
            Object a = Evaluator.valueOf(left, row);
            Object b = Evaluator.valueOf(right, row);
            return a == null ? b == null : (b != null && equal(a, b));
        };
    }

    static Evaluator in(Evaluator value, List<Evaluator> items) {
        if (!items.stream().allMatch(Fixed.class::isInstance)) {
            return connective(
                    items.stream().map(item -> equality(value, item, true)).toArray(Evaluator[]::new), true);
        }
        var members = new HashSet<Object>();
        items.forEach(item -> members.add(KeyCodec.canonical(((Fixed) item).value())));
        Boolean absent = members.contains(null) ? null : Boolean.FALSE;
        return row -> {
            Object sought = Evaluator.valueOf(value, row);
            return sought == null ? null : members.contains(KeyCodec.canonical(sought)) ? Boolean.TRUE : absent;
        };
    }

    static Evaluator choice(Evaluator[] arguments) {
        int otherwise = arguments.length - 1;
        return row -> {
            for (int i = 0; i < otherwise; i += 2) {
                if (Evaluator.valueOf(arguments[i], row) instanceof Boolean truth && truth) {
                    return Evaluator.valueOf(arguments[i + 1], row);
                }
            }
            return Evaluator.valueOf(arguments[otherwise], row);
        };
    }

    static Evaluator coalesce(Evaluator[] arguments) {
        return row -> {
            for (Evaluator argument : arguments) {
                Object value = Evaluator.valueOf(argument, row);
                if (value != null) {
                    return value;
                }
            }
            return null;
        };
    }

    static Evaluator nullIf(Evaluator left, Evaluator right) {
        return row -> {
            Object a = Evaluator.valueOf(left, row);
            Object b = Evaluator.valueOf(right, row);
            return a != null && b != null && equal(a, b) ? null : a;
        };
    }

    /** Of equal values the first wins, which shows in a numeric's scale. */
    static Evaluator extreme(Evaluator[] arguments, int direction) {
        return row -> {
            Object best = null;
            for (Evaluator argument : arguments) {
                Object value = Evaluator.valueOf(argument, row);
                if (value != null && (best == null || direction * Values.compare(value, best) > 0)) {
                    best = value;
                }
            }
            return best;
        };
    }

    private static boolean equal(Object left, Object right) {
        return left instanceof String text ? text.equals(right) : Values.compare(left, right) == 0;
    }
}
