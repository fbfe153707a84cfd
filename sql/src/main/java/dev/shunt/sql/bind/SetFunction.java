package dev.shunt.sql.bind;

import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.expression.Typing;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every function that returns a set, as the number of its rows and a formula for the row with a given number. */
@SuppressWarnings("ImmutableEnumChecker") // The formulas have no state.
enum SetFunction {
    GENERATE_SERIES(SetFunction::series),
    UNNEST((_, a) -> elements(a)),
    GENERATE_SUBSCRIPTS((typing, a) ->
            new Rows(typing.call(Function.ARRAY_LENGTH, a), number -> List.of(Calls.cast(number, Type.INT)))),
    STRING_TO_TABLE((typing, a) -> elements(List.of(typing.call(Function.STRING_TO_ARRAY, a)))),
    REGEXP_SPLIT_TO_TABLE((typing, a) -> elements(List.of(typing.call(Function.REGEXP_SPLIT_TO_ARRAY, a)))),
    REGEXP_MATCHES(SetFunction::matches),
    JSON_ARRAY_ELEMENTS(json(Type.Kind.JSON, false, Function.JSON_ELEMENTS), "value"),
    JSON_ARRAY_ELEMENTS_TEXT(json(Type.Kind.JSON, true, Function.JSON_ELEMENTS), "value"),
    JSON_OBJECT_KEYS(json(Type.Kind.JSON, false, Function.JSON_KEYS)),
    JSON_EACH(json(Type.Kind.JSON, false, Function.JSON_KEYS, Function.JSON_VALUES), "key", "value"),
    JSON_EACH_TEXT(json(Type.Kind.JSON, true, Function.JSON_KEYS, Function.JSON_VALUES), "key", "value"),
    JSONB_ARRAY_ELEMENTS(json(Type.Kind.JSONB, false, Function.JSON_ELEMENTS), "value"),
    JSONB_ARRAY_ELEMENTS_TEXT(json(Type.Kind.JSONB, true, Function.JSON_ELEMENTS), "value"),
    JSONB_OBJECT_KEYS(json(Type.Kind.JSONB, false, Function.JSON_KEYS)),
    JSONB_EACH(json(Type.Kind.JSONB, false, Function.JSON_KEYS, Function.JSON_VALUES), "key", "value"),
    JSONB_EACH_TEXT(json(Type.Kind.JSONB, true, Function.JSON_KEYS, Function.JSON_VALUES), "key", "value");

    /** {@code columns} takes a number from 1 up to the count, or NULL, for which it gives NULLs. */
    record Rows(Expression count, java.util.function.Function<Expression, List<Expression>> columns) {}

    private interface Formula {
        Rows apply(Typing typing, List<Expression> arguments);
    }

    private final Formula formula;
    private final List<String> columnNames;

    SetFunction(Formula formula, String... columnNames) {
        this.formula = formula;
        this.columnNames = List.of(columnNames);
    }

    static Optional<SetFunction> named(String name) {
        return Stream.of(values())
                .filter(function -> function.name().toLowerCase(Locale.ROOT).equals(name))
                .findFirst();
    }

    /** Empty if its columns are named after the function. */
    List<String> columnNames() {
        return columnNames;
    }

    Rows bind(Expr.Invocation call, List<Expression> arguments, Binding binding) {
        Rows rows = SourceError.at(call.offset(), () -> {
            try {
                return formula.apply(binding.typing(), arguments);
            } catch (SqlException refused) {
                if (refused.state() != SqlState.UNDEFINED_FUNCTION && refused.state() != SqlState.DATATYPE_MISMATCH) {
                    throw refused;
                }
                String types = arguments.stream()
                        .map(argument -> argument.type().sqlName())
                        .collect(Collectors.joining(", "));
                throw new SqlException(
                        SqlState.UNDEFINED_FUNCTION,
                        "function %s(%s) does not exist or is not supported".formatted(call.name(), types));
            }
        });
        Expression count = binding.typed(call.offset(), rows::count);
        return this == GENERATE_SERIES && binding.isDefinition()
                ? new Rows(Calls.of(Function.BOUNDED_COUNT, count), rows.columns)
                : rows;
    }

    private static Rows series(Typing typing, List<Expression> arguments) {
        List<Expression> three =
                arguments.size() == 2 ? Lists.concatenate(arguments, List.of(new Constant(1L, Type.INT))) : arguments;
        var count = (Call) typing.call(Function.SERIES_LENGTH, typing.withZone(three));
        Type type = Calls.commonType(
                count.arguments().subList(0, count.argument(2).type().kind().number() ? 3 : 2).stream()
                        .map(Expression::type)
                        .toList());
        Type result = type.equals(Type.SMALLINT) ? Type.INT : type.unconstrained();
        return new Rows(
                count,
                number -> List.of(new Call(
                        Function.SERIES_VALUE,
                        List.of(count.argument(0), number, count.argument(2), count.argument(3)),
                        result)));
    }

    /** Several arrays are read side by side, up to the end of the longest. */
    private static Rows elements(List<Expression> arrays) {
        return new Rows(
                Calls.of(
                        Function.GREATEST,
                        arrays.stream()
                                .map(array -> Calls.of(Function.CARDINALITY, array))
                                .toList()),
                number -> arrays.stream()
                        .map(array -> Calls.of(Function.ELEMENT, array, number))
                        .toList());
    }

    private static Rows matches(Typing typing, List<Expression> arguments) {
        Expression all = typing.call(Function.REGEXP_ALL_MATCHES, arguments);
        return new Rows(
                Calls.of(Function.CARDINALITY, all),
                number -> List.of(new Call(Function.ELEMENT, List.of(all, number), Type.TEXT.array())));
    }

    /** With {@code asText}, the last column is given as {@code ->>} would give it. */
    private static Formula json(Type.Kind kind, boolean asText, Function... parts) {
        return (typing, arguments) -> {
            List<Expression> document = arguments.stream()
                    .map(argument -> typing.implicit(argument, Type.of(kind)))
                    .toList();
            Rows rows = elements(
                    Stream.of(parts).map(part -> typing.call(part, document)).toList());
            return !asText
                    ? rows
                    : new Rows(rows.count, number -> {
                        var columns = new ArrayList<>(rows.columns.apply(number));
                        columns.add(Calls.of(
                                Function.JSON_PATH_TEXT,
                                columns.removeLast(),
                                new Constant(ArrayValue.EMPTY, Type.TEXT.array())));
                        return columns;
                    });
        };
    }
}
