package dev.shunt.sql.bind;

import dev.shunt.algebra.Field;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Function;
import dev.shunt.expression.Typing;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.TypeDescriptor;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** The functions that read JSON objects as rows. Their alias names the members that are wanted, and gives each a type. */
enum RecordFunction {
    JSON_TO_RECORD(Kind.JSON, false),
    JSON_TO_RECORDSET(Kind.JSON, true),
    JSONB_TO_RECORD(Kind.JSONB, false),
    JSONB_TO_RECORDSET(Kind.JSONB, true);

    private final Kind kind;
    private final boolean many;

    RecordFunction(Kind kind, boolean many) {
        this.kind = kind;
        this.many = many;
    }

    static Optional<RecordFunction> named(String name) {
        return Stream.of(values())
                .filter(function -> function.name().toLowerCase(Locale.ROOT).equals(name))
                .findFirst();
    }

    SetFunction.Rows rows(Typing typing, List<Expression> arguments, List<Field> fields) {
        if (arguments.size() != 1
                || !List.of(kind, Kind.UNKNOWN)
                        .contains(arguments.getFirst().type().kind())) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION,
                    "%s() takes one argument, of type %s"
                            .formatted(
                                    name().toLowerCase(Locale.ROOT),
                                    Type.of(kind).sqlName()));
        }
        if (fields.stream().map(Field::name).distinct().count() < fields.size()) {
            throw new SqlException(SqlState.DUPLICATE_COLUMN, "a column name is specified more than once");
        }
        if (fields.stream()
                .anyMatch(field -> field.type().kind().isArray()
                        && isJson(field.type().kind().element()))) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "an array of JSON is not supported here; take the member as JSON");
        }

        Expression objects = typing.call(
                Function.JSON_RECORDS,
                typing.implicit(arguments.getFirst(), Type.of(kind)),
                new Constant(many, Type.BOOLEAN));
        Expression count = typing.call(Function.CARDINALITY, objects);
        return new SetFunction.Rows(
                many ? count : typing.call(Function.COALESCE, count, new Constant(1L, Type.INT)),
                number -> fields.stream()
                        .map(field -> member(typing, typing.call(Function.ELEMENT, objects, number), field))
                        .toList());
    }

    /** A member is read from its text, as a literal of its type would be. JSON's null is NULL, even as JSON. */
    private static Expression member(Typing typing, Expression object, Field field) {
        var key = new Constant(field.name(), Type.TEXT);
        Expression json = typing.operator("->", object, key);
        Expression text = typing.operator("->>", object, key);
        Type type = field.type();
        if (isJson(type.kind())) {
            return Aggregator.when(Aggregator.isPresent(text), typing.cast(respelled(typing, json, text), type));
        }
        Expression written = type.kind().isArray() ? typing.call(Function.JSON_AS_TEXTS, json) : text;
        return type.kind().element().descriptor().category() == TypeDescriptor.Category.STRING
                ? typing.assign(written, type)
                : typing.cast(written, type);
    }

    /** A string of a JSON loses the escapes that it does not need. */
    private static Expression respelled(Typing typing, Expression json, Expression text) {
        if (json.type().kind() == Kind.JSONB) {
            return json;
        }
        Expression isString =
                typing.operator("=", typing.call(Function.JSON_TYPEOF, json), new Constant("string", Type.TEXT));
        return typing.call(Function.CASE, isString, typing.call(Function.TO_JSON, text), json);
    }

    private static boolean isJson(Kind kind) {
        return kind == Kind.JSON || kind == Kind.JSONB;
    }
}
