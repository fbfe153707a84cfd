package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.util.List;
import java.util.Optional;

/** Types ANY and ALL over an array. One whose elements are known becomes a list, which keys and proofs can use. */
final class Quantifiers {
    private Quantifiers() {}

    static Expression of(Typing typing, String symbol, boolean all, Expression given, Expression givenArray) {
        boolean untyped = givenArray.type().kind() == Kind.UNKNOWN;
        if (!untyped && !givenArray.type().kind().isArray()) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
        }
        boolean negated = symbol.startsWith("!~");
        Expression sample = untyped
                ? new Constant(null, Type.UNKNOWN)
                : new Column(0, givenArray.type().element());
        if (!(typing.operator(negated ? symbol.substring(1) : symbol, given, sample) instanceof Call test)
                || !test.type().equals(Type.BOOLEAN)) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires operator to yield boolean");
        }
        Expression value = test.argument(0);
        Expression array = typing.argument(givenArray, test.argument(1).type().array());
        // ALL is the negation of: some element fails the test.
        boolean sought = all == negated;
        Expression some = elements(array)
                .map(elements -> among(test.function(), value, elements, sought))
                .orElseGet(() -> new Call(
                        Function.ANY_ELEMENT,
                        List.of(
                                value,
                                array,
                                new Constant(test.function().name(), Type.TEXT),
                                new Constant(sought, Type.BOOLEAN)),
                        Type.BOOLEAN));
        return all ? Expressions.not(some) : some;
    }

    private static Optional<List<Expression>> elements(Expression array) {
        if (array instanceof Constant(ArrayValue values, Type type)) {
            return Optional.of(values.elements().stream()
                    .<Expression>map(element -> new Constant(element, type.element()))
                    .toList());
        }
        return array instanceof Call call && call.function() == Function.ARRAY
                ? Optional.of(call.arguments())
                : Optional.empty();
    }

    private static Expression among(Function test, Expression value, List<Expression> elements, boolean sought) {
        if (!elements.isEmpty() && test == (sought ? Function.EQUAL : Function.NOT_EQUAL)) {
            return new Call(Function.IN, Lists.concatenate(List.of(value), elements), Type.BOOLEAN);
        }
        return Expressions.or(elements.stream()
                .map(element -> new Call(test, List.of(value, element), Type.BOOLEAN))
                .map(outcome -> sought ? outcome : Expressions.not(outcome))
                .toList());
    }
}
