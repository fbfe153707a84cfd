package dev.shunt.expression;

import static dev.shunt.expression.FunctionDescriptor.function;
import static dev.shunt.expression.FunctionDescriptor.operator;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.builtin.JsonTexts.Layout;
import dev.shunt.expression.builtin.Jsons;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The descriptors of functions of JSON and JSONB. */
final class JsonFunctions {
    private JsonFunctions() {}

    static FunctionDescriptor child(String symbol, boolean asText) {
        return operator(symbol)
                .takes(asText ? "T, text -> text; T, int -> text" : "T, text -> T; T, int -> T", Kind.JSON, Kind.JSONB)
                .by(o -> o.binary(
                        (json, step) -> asText ? Jsons.text(Jsons.child(json, step)) : Jsons.child(json, step)))
                .givesNulls()
                .neverFails();
    }

    static FunctionDescriptor path(String symbol, boolean asText) {
        return operator(symbol)
                .takes(asText ? "T, text[] -> text" : "T, text[] -> T", Kind.JSON, Kind.JSONB)
                .by(o -> o.binary((Object json, ArrayValue path) ->
                        asText ? Jsons.text(Jsons.follow(json, path)) : Jsons.follow(json, path)))
                .givesNulls()
                .neverFails();
    }

    static FunctionDescriptor extractPath(Kind kind, String symbol) {
        return function().typedBy((typing, a) -> {
            if (a.size() < 2) {
                throw Overloads.undefined(kind.descriptor().catalogName() + "_extract_path", false, a);
            }
            Expression path = typing.call(Function.ARRAY, typing.arguments(a.subList(1, a.size()), Type.TEXT));
            return typing.operator(symbol, typing.argument(a.getFirst(), Type.of(kind)), path);
        });
    }

    static FunctionDescriptor toJsonb() {
        return function()
                .typedBy((typing, a) -> new Call(
                        Function.TO_JSONB,
                        typing.withZone(typing.known(List.of(SpecialForms.only("to_jsonb", a)))),
                        Type.JSONB))
                .by(o -> o.inZone((a, zone) -> Jsons.of(a[0], o.kind(0).element() == Kind.JSON, zone)));
    }

    static FunctionDescriptor buildArray() {
        return JsonBuilders.empty(Layout.ARRAY, Kind.JSONB)
                .typedBy((typing, a) -> new Call(Function.JSONB_BUILD_ARRAY, each(typing, a), Type.JSONB))
                .by(o -> o.withNulls(Jsons::array))
                .takesNulls()
                .neverFails();
    }

    static FunctionDescriptor buildObject() {
        return JsonBuilders.empty(Layout.OBJECT, Kind.JSONB)
                .typedBy((typing, a) ->
                        new Call(Function.JSONB_BUILD_OBJECT, each(typing, withPrintedKeys(typing, a)), Type.JSONB))
                .by(o -> o.withNulls(Jsons::object))
                .takesNulls();
    }

    /** A key is the number's own text, such as 1e+20, which JSONB would write out. */
    private static List<Expression> withPrintedKeys(Typing typing, List<Expression> parts) {
        var result = new ArrayList<>(parts);
        for (int key = 0; key < parts.size(); key += 2) {
            if (Set.of(Type.DOUBLE, Type.REAL).contains(parts.get(key).type())) {
                result.set(key, typing.cast(parts.get(key), Type.TEXT));
            }
        }
        return result;
    }

    private static List<Expression> each(Typing typing, List<Expression> values) {
        return values.stream()
                .map(value -> typing.call(Function.TO_JSONB, value))
                .toList();
    }
}
