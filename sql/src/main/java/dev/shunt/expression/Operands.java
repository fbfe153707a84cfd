package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.value.SqlException;
import dev.shunt.value.Supervision;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.Zone;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The compiled arguments of a call, and ways to apply a function of values to them. All arguments are evaluated, and if
 * any is NULL, so is the result. The casts are unchecked because typing has fixed each argument's class.
 */
@SuppressWarnings("unchecked")
record Operands(Call call, List<Evaluator> evaluators) {
    /** An argument that is known when compiling. */
    record Fixed(Object value) implements Evaluator {
        @Override
        public Object evaluate(Object[] row) {
            return value;
        }
    }

    record Slot(int index) implements Evaluator {
        @Override
        public Object evaluate(Object[] row) {
            return row[index];
        }
    }

    /** A lenient call gives NULL if it fails. */
    record UnaryCall(Evaluator first, Unary<Object> function, boolean lenient) implements Evaluator {
        @Override
        public Object evaluate(Object[] row) {
            try {
                Object a = Evaluator.valueOf(first, row);
                return a == null ? null : function.apply(counted(a));
            } catch (SqlException failure) {
                return nullIf(lenient, failure);
            }
        }
    }

    record BinaryCall(Evaluator first, Evaluator second, Binary<Object, Object> function, boolean lenient)
            implements Evaluator {
        @Override
        public Object evaluate(Object[] row) {
            try {
                Object a = Evaluator.valueOf(first, row);
                Object b = Evaluator.valueOf(second, row);
                return a == null || b == null ? null : function.apply(counted(a), counted(b));
            } catch (SqlException failure) {
                return nullIf(lenient, failure);
            }
        }
    }

    /** Most functions of text copy their argument. Those that give more than that reserve the rest themselves. */
    private static Object counted(Object argument) {
        if (argument instanceof String text) {
            Supervision.reserveText(text.length());
        }
        return argument;
    }

    private static Object nullIf(boolean lenient, SqlException failure) {
        if (lenient) {
            return null;
        }
        throw failure;
    }

    interface Unary<A> {
        Object apply(A first);
    }

    interface Binary<A, B> {
        Object apply(A first, B second);
    }

    interface Ternary<A, B, C> {
        Object apply(A first, B second, C third);
    }

    int count() {
        return evaluators.size();
    }

    Evaluator get(int position) {
        return evaluators.get(position);
    }

    Evaluator[] all() {
        return evaluators.toArray(Evaluator[]::new);
    }

    Type type() {
        return call.type();
    }

    Kind kind(int position) {
        return call.argument(position).type().kind();
    }

    /** The argument's value, if it is known when compiling and is not NULL. */
    Optional<Object> fixed(int position) {
        return get(position) instanceof Fixed(Object value) ? Optional.ofNullable(value) : Optional.empty();
    }

    /** Fills in an optional last argument. */
    Operands withDefault(int count, Object value) {
        return count() == count
                ? this
                : new Operands(
                        call,
                        Stream.concat(evaluators.stream(), Stream.of(new Fixed(value)))
                                .toList());
    }

    <A> Evaluator unary(Unary<A> function) {
        return new UnaryCall(get(0), (Unary<Object>) function, false);
    }

    <A, B> Evaluator binary(Binary<A, B> function) {
        return new BinaryCall(get(0), get(1), (Binary<Object, Object>) function, false);
    }

    <A, B, C> Evaluator ternary(Ternary<A, B, C> function) {
        Evaluator first = get(0);
        Evaluator second = get(1);
        Evaluator third = get(2);
        return row -> {
            Object a = first.evaluate(row);
            Object b = second.evaluate(row);
            Object c = third.evaluate(row);
            return a == null || b == null || c == null
                    ? null
                    : function.apply((A) counted(a), (B) counted(b), (C) counted(c));
        };
    }

    /** For any number of arguments, which may be NULL. */
    Evaluator withNulls(Unary<Object[]> function) {
        Evaluator[] arguments = all();
        return row -> {
            var values = new Object[arguments.length];
            // Many texts are large together.
            long uncounted = 0;
            for (int i = 0; i < values.length; i++) {
                values[i] = Evaluator.valueOf(arguments[i], row);
                uncounted += values[i] instanceof String text ? text.length() : 0;
                if (uncounted >= Supervision.LARGE_CHARACTERS) {
                    Supervision.reserveText(uncounted);
                    uncounted = 0;
                }
            }
            return function.apply(values);
        };
    }

    Evaluator many(Unary<Object[]> function) {
        return withNulls(values -> Arrays.asList(values).contains(null) ? null : function.apply(values));
    }

    /** For a call whose last argument names a time zone. If that is fixed and valid, it is looked up only once. */
    Evaluator inZone(Binary<Object[], Zone> function) {
        Evaluator eachTime = many(values -> function.apply(values, Zone.named((String) values[values.length - 1])));
        try {
            return fixed(count() - 1)
                    .map(name -> Zone.named((String) name))
                    .map(zone -> many(values -> function.apply(values, zone)))
                    .orElse(eachTime);
        } catch (SqlException invalid) {
            return eachTime;
        }
    }

    /** For two arguments of which one is a pattern or a unit. If that is fixed and valid, it is prepared only once. */
    <A> Evaluator prepared(int position, java.util.function.Function<String, Unary<A>> prepare) {
        Evaluator eachTime = position == 0
                ? binary((String text, A value) -> prepare.apply(text).apply(value))
                : binary((A value, String text) -> prepare.apply(text).apply(value));
        try {
            return fixed(position)
                    .map(text -> new Operands(call, List.of(get(1 - position))).unary(prepare.apply((String) text)))
                    .orElse(eachTime);
        } catch (SqlException invalid) {
            return eachTime;
        }
    }
}
