package dev.shunt.expression;

import static dev.shunt.expression.FunctionDescriptor.function;
import static dev.shunt.expression.FunctionDescriptor.operator;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.builtin.Jsons;
import dev.shunt.expression.builtin.SqlArrays;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Jsonb;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** The descriptors of functions of arrays. */
final class ArrayFunctions {
    private ArrayFunctions() {}

    static Expression construct(Typing typing, List<Expression> elements) {
        Type type = SpecialForms.commonType(elements);
        if (type.kind().isArray()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "an array of more than one dimension is not supported");
        }
        return new Call(Function.ARRAY, typing.arguments(elements, type), type.array());
    }

    /** An empty array has no dimension, and so no bounds. */
    static FunctionDescriptor bound(ToIntFunction<ArrayValue> bound) {
        return function()
                .takes("T[], int -> int")
                .by(o -> o.binary((ArrayValue array, Long dimension) ->
                        dimension == 1 && array.size() > 0 ? (Object) (long) bound.applyAsInt(array) : null))
                .givesNulls()
                .neverFails();
    }

    static FunctionDescriptor takingNulls(String signatures, Operands.Unary<Object[]> operation) {
        return function()
                .takes(signatures)
                .by(o -> o.withNulls(operation))
                .takesNulls()
                .neverFails();
    }

    static FunctionDescriptor toText() {
        Kind[] zoneless = Stream.of(Kind.values())
                .filter(kind -> kind.array().isPresent() && kind != Kind.TIMESTAMPTZ)
                .toArray(Kind[]::new);
        return function()
                .takes("T[], text -> text; T[], text, text -> text", zoneless)
                .by(o -> o.withNulls(
                        a -> SqlArrays.join((ArrayValue) a[0], (String) a[1], a.length > 2 ? (String) a[2] : null)))
                .takes("T[], text -> text; T[], text, text -> text", Kind.TIMESTAMPTZ)
                .as((typing, a) -> typing.call(
                        Function.ARRAY_TO_STRING,
                        Lists.concatenate(
                                List.of(typing.cast(a.getFirst(), Type.TEXT.array())), a.subList(1, a.size()))))
                .takesNulls()
                .neverFails();
    }

    static FunctionDescriptor containment(String symbol, boolean mirrored) {
        return operator(symbol)
                .takes("T[], T[] -> bool")
                .by(o -> o.binary(
                        (ArrayValue a, ArrayValue b) -> SqlArrays.contains(mirrored ? b : a, mirrored ? a : b)))
                .takes("jsonb, jsonb -> bool")
                .by(o -> o.binary((Jsonb a, Jsonb b) -> Jsons.contains(mirrored ? b : a, mirrored ? a : b)))
                .neverFails();
    }

    static Evaluator anyElement(Operands operands) {
        Call call = operands.call();
        List<Type> types =
                List.of(call.argument(0).type(), call.argument(1).type().element());
        Function function = Function.valueOf((String) operands.fixed(2).orElseThrow());
        Evaluator test = Evaluator.strict(new Call(function, Expressions.identity(types), Type.BOOLEAN));
        return operands.withNulls(a -> {
            if (!(a[1] instanceof ArrayValue array)) {
                return null;
            }
            Boolean found = false;
            for (Object element : array.elements()) {
                Object outcome = test.evaluate(new Object[] {a[0], element});
                if (a[3].equals(outcome)) {
                    return true;
                }
                found = outcome == null ? null : found;
            }
            return found;
        });
    }
}
