package dev.shunt.expression;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.util.ArrayList;
import java.util.List;

/** Types the calls that take any number of arguments, or arguments of any type. */
final class SpecialForms {
    private SpecialForms() {}

    static Expression and(Typing typing, List<Expression> arguments) {
        return Expressions.and(typing.arguments(arguments, Type.BOOLEAN));
    }

    static Expression or(Typing typing, List<Expression> arguments) {
        return Expressions.or(typing.arguments(arguments, Type.BOOLEAN));
    }

    static Expression isNull(Typing typing, List<Expression> arguments) {
        return new Call(Function.IS_NULL, typing.known(arguments), Type.BOOLEAN);
    }

    static Expression hash(Typing typing, List<Expression> arguments) {
        return new Call(Function.HASH, typing.known(arguments), Type.BIGINT);
    }

    static Expression failureOf(Typing typing, List<Expression> arguments) {
        return new Call(Function.FAILURE_OF, typing.known(arguments), Type.TEXT);
    }

    static Expression singleValue(Typing typing, List<Expression> arguments) {
        List<Expression> known = typing.known(arguments);
        return new Call(Function.SINGLE_VALUE, known, known.getLast().type());
    }

    static Expression unlessFailed(Typing typing, List<Expression> arguments) {
        List<Expression> known = typing.known(arguments);
        return new Call(Function.UNLESS_FAILED, known, known.getLast().type());
    }

    static Object unknownSetting(Object name) {
        throw new SqlException(SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + '"');
    }

    static Expression coalesce(Typing typing, List<Expression> arguments) {
        return ofCommonType(Function.COALESCE, typing, arguments);
    }

    static Expression greatest(Typing typing, List<Expression> arguments) {
        return ofCommonType(Function.GREATEST, typing, arguments);
    }

    static Expression least(Typing typing, List<Expression> arguments) {
        return ofCommonType(Function.LEAST, typing, arguments);
    }

    static Expression in(Typing typing, List<Expression> arguments) {
        Expression value = arguments.getFirst();
        for (Expression item : arguments.subList(1, arguments.size())) {
            // Fails if the two cannot be compared.
            Overloads.choose(Function.EQUAL, List.of(value, item));
        }
        Type type = commonType(arguments).unconstrained();
        if (type.kind() == Kind.REAL
                || types(arguments).stream().anyMatch(each -> each.kind() == Kind.CHAR)
                || mixesKinds(arguments, type)) {
            return oneByOne(typing, value, arguments.subList(1, arguments.size()));
        }
        return new Call(Function.IN, typing.arguments(arguments, type), Type.BOOLEAN);
    }

    /** Whether a column in the list would decide how a literal is read, or make other items be compared as doubles. */
    private static boolean mixesKinds(List<Expression> arguments, Type common) {
        List<Expression> items = arguments.subList(1, arguments.size());
        Kind own = arguments.getFirst().type().kind();
        return own != common.kind()
                && !own.textual()
                && items.stream().anyMatch(item -> !Expressions.columns(item).isEmpty())
                && (common.kind() == Kind.DOUBLE || types(items).contains(Type.UNKNOWN));
    }

    static Expression choice(Typing typing, List<Expression> arguments) {
        // PostgreSQL looks at ELSE first, which decides between TEXT and VARCHAR.
        var results = new ArrayList<>(List.of(arguments.getLast()));
        for (int i = 1; i < arguments.size(); i += 2) {
            results.add(arguments.get(i));
        }
        Type type = commonType(results);
        var converted = new ArrayList<Expression>();
        for (int i = 0; i < arguments.size(); i++) {
            boolean condition = i % 2 == 0 && i + 1 < arguments.size();
            converted.add(typing.argument(arguments.get(i), condition ? Type.BOOLEAN : type));
        }
        return new Call(Function.CASE, List.copyOf(converted), type);
    }

    static Expression nullIf(Typing typing, List<Expression> arguments) {
        var equal = (Call) typing.call(Function.EQUAL, arguments);
        Expression value = arguments.getFirst();
        Kind kind = value.type().kind();
        Kind compared = equal.argument(0).type().kind();
        // PostgreSQL compares these with their wider kin directly, so the first keeps its own type.
        if (kind != compared && (kind == Kind.DATE || kind == Kind.TIMESTAMP || kind == Kind.REAL)) {
            return typing.call(Function.CASE, equal, new Constant(null, value.type()), value);
        }
        Expression first = compared.integral() && kind.integral() ? value : equal.argument(0);
        return new Call(
                Function.NULLIF, List.of(first, equal.argument(1)), compared.textual() ? Type.TEXT : first.type());
    }

    static Expression only(String function, List<Expression> arguments) {
        if (arguments.size() != 1) {
            throw Overloads.undefined(function, false, arguments);
        }
        return arguments.getFirst();
    }

    static Type commonType(List<Expression> values) {
        return Coercions.commonType(types(values));
    }

    /**
     * For the types whose equality depends on the other side's. PostgreSQL gives the constants of a list one type if there
     * are several, and compares with every other item by itself.
     */
    private static Expression oneByOne(Typing typing, Expression value, List<Expression> items) {
        List<Expression> constants = items.stream()
                .filter(item -> Expressions.columns(item).isEmpty())
                .toList();
        Type shared = commonType(Lists.concatenate(List.of(value), constants)).unconstrained();
        return Expressions.or(items.stream()
                .map(item -> constants.size() > 1 && Expressions.columns(item).isEmpty()
                        ? typing.argument(item, shared)
                        : item)
                .map(item -> typing.call(Function.EQUAL, value, item))
                .toList());
    }

    private static Expression ofCommonType(Function function, Typing typing, List<Expression> arguments) {
        Type type = commonType(arguments);
        return new Call(function, typing.arguments(arguments, type), type);
    }

    private static List<Type> types(List<Expression> values) {
        return values.stream().map(Expression::type).toList();
    }
}
