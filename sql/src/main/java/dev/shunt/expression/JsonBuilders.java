package dev.shunt.expression;

import static dev.shunt.expression.FunctionDescriptor.function;
import static dev.shunt.expression.FunctionDescriptor.unnamed;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.builtin.JsonTexts;
import dev.shunt.expression.builtin.JsonTexts.Layout;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.util.List;
import java.util.stream.IntStream;

/** The functions that write a JSON. Each converts its parts with {@code to_json}, and joins them in some {@link Layout}. */
public final class JsonBuilders {
    private JsonBuilders() {}

    /** Takes an array of JSON. */
    public static Expression joined(Expression parts, Layout layout) {
        return Calls.of(Function.JSON_OF_PARTS, parts, new Constant(layout.name(), Type.TEXT));
    }

    /** Keys and values in turn, as an array of JSON. */
    public static Expression members(Typing typing, List<Expression> keysAndValues) {
        return typing.call(
                Function.ARRAY,
                IntStream.range(0, keysAndValues.size())
                        .mapToObj(index -> index % 2 == 0
                                ? keyOf(typing, keysAndValues.get(index))
                                : typing.call(Function.TO_JSON, keysAndValues.get(index)))
                        .toList());
    }

    /** A constant key is written at once, so that the object cannot fail by it. */
    private static Expression keyOf(Typing typing, Expression key) {
        Kind kind = key.type().kind();
        boolean scalar = !kind.isArray() && kind != Kind.JSON && kind != Kind.JSONB;
        Expression written =
                Calls.of(Function.JSON_KEY, typing.call(Function.TO_JSON, key), new Constant(scalar, Type.BOOLEAN));
        return key instanceof Constant ? Expressions.fold(written) : written;
    }

    static FunctionDescriptor toJson() {
        return function()
                .typedBy((typing, a) -> new Call(
                        Function.TO_JSON,
                        typing.withZone(typing.known(List.of(SpecialForms.only("to_json", a)))),
                        Type.of(Kind.JSON)))
                .by(o -> o.inZone((a, zone) -> JsonTexts.of(a[0], o.kind(0).element() == Kind.JSON, zone)))
                .grows()
                .neverFails();
    }

    static FunctionDescriptor key() {
        return unnamed()
                .takes("json, bool -> json")
                .by(o -> o.withNulls(a -> JsonTexts.key((String) a[0], Boolean.TRUE.equals(a[1]))))
                .takesNulls();
    }

    static FunctionDescriptor ofParts() {
        return unnamed()
                .takes("json[], text -> json")
                .by(o -> o.binary((ArrayValue parts, String layout) ->
                        Layout.valueOf(layout).join(parts)))
                .givesNulls()
                .grows()
                .neverFails();
    }

    static FunctionDescriptor buildArray() {
        return empty(Layout.ARRAY, Kind.JSON)
                .typedBy((typing, a) -> joined(
                        typing.call(
                                Function.ARRAY,
                                a.stream()
                                        .map(value -> typing.call(Function.TO_JSON, value))
                                        .toList()),
                        Layout.ARRAY));
    }

    static FunctionDescriptor buildObject() {
        return empty(Layout.OBJECT, Kind.JSON).typedBy((typing, a) -> {
            if (a.size() % 2 == 1) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE, "json_build_object() takes a value after each key");
            }
            return joined(members(typing, a), Layout.OBJECT);
        });
    }

    /** The overload without arguments, which JSONB's functions have too. */
    static FunctionDescriptor empty(Layout layout, Kind kind) {
        return function()
                .takes("-> T", kind)
                .as((_, _) -> Calls.cast(
                        joined(new Constant(ArrayValue.EMPTY, Type.of(Kind.JSON).array()), layout), Type.of(kind)));
    }
}
