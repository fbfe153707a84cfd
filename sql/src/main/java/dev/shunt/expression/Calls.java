package dev.shunt.expression;

import dev.shunt.expression.Coercions.Context;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Builds calls with the types that PostgreSQL would give them. Mistakes are {@link SqlException}s.
 *
 * <p>An UNKNOWN literal is parsed as soon as it gets a type, and an UNKNOWN parameter becomes a typed one. An argument
 * is cast only if that could change it, so the operands of one call share a Java class but may differ in type: INT
 * beside BIGINT, or VARCHAR beside TEXT.
 */
public final class Calls {
    private Calls() {}

    /** LIKE is {@code ~~} and ILIKE {@code ~~*}, negated by a leading {@code !}. ESCAPE is their third operand. */
    public static Expression operator(String symbol, Expression... operands) {
        if (symbol.startsWith("!~")) {
            return Expressions.not(operator(symbol.substring(1), operands));
        }
        if (operands.length == 3 && symbol.startsWith("~~")) {
            return operator(symbol, operands[0], of(Function.LIKE_ESCAPE, operands[1], operands[2]));
        }
        if (operands.length == 1) {
            return prefix(symbol, operands[0]);
        }
        return of(
                Names.operator(symbol).orElseThrow(() -> Overloads.undefined(symbol, true, List.of(operands))),
                operands);
    }

    /**
     * Special syntax has PostgreSQL's internal form: {@code extract(field, value)}, {@code position(text, sought)},
     * {@code substring(text, from, count)} and {@code btrim(text, characters)}.
     */
    public static Expression function(String name, List<Expression> arguments) {
        if (Names.isNotDeterministic(name) || (name.equals("age") && arguments.size() == 1)) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, name + " is not supported, because it is not deterministic");
        }
        if (name.equals("date") && arguments.size() == 1) {
            return cast(arguments.getFirst(), Type.DATE);
        }
        if (name.equals("substring") && arguments.stream().skip(1).allMatch(Calls::isText)) {
            throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "substring with a pattern is not supported");
        }
        return of(Names.function(name).orElseThrow(() -> Overloads.undefined(name, false, arguments)), arguments);
    }

    public static Expression of(Function function, Expression... arguments) {
        return of(function, List.of(arguments));
    }

    /** Any function but CAST and ASSIGN, which need a type. */
    public static Expression of(Function function, List<Expression> arguments) {
        if (arguments.isEmpty()) {
            throw Overloads.undefined(function.sqlName(), false, arguments);
        }
        return switch (function) {
            case AND -> Expressions.and(convert(arguments, Type.BOOLEAN));
            case OR -> Expressions.or(convert(arguments, Type.BOOLEAN));
            case NOT -> Expressions.not(implicit(arguments.getFirst(), Type.BOOLEAN));
            case IS_NULL -> new Call(function, known(arguments), Type.BOOLEAN);
            case IN -> in(arguments);
            case CASE -> choice(arguments);
            case COALESCE, GREATEST, LEAST -> {
                Type type = commonType(types(arguments));
                yield new Call(function, convert(arguments, type), type);
            }
            case NULLIF -> nullIf(arguments);
            case CONCATENATE -> concatenate(arguments);
            case HASH -> new Call(function, known(arguments), Type.BIGINT);
            case CONCAT, FAILURE_OF -> new Call(function, known(arguments), Type.TEXT);
            case CONCAT_WS -> {
                if (arguments.size() < 2 || !isText(arguments.getFirst())) {
                    throw Overloads.undefined(function.sqlName(), false, arguments);
                }
                yield new Call(function, known(arguments), Type.TEXT);
            }
            case SINGLE_VALUE ->
                new Call(function, known(arguments), known(arguments).getLast().type());
            default -> Overloads.call(function, arguments);
        };
    }

    /** As {@code CAST(value AS type)}. */
    public static Expression cast(Expression value, Type type) {
        return Coercions.coerce(value, type, Context.EXPLICIT);
    }

    /** As when the value is stored in a column of this type. */
    public static Expression assign(Expression value, Type type) {
        return Coercions.coerce(value, type, Context.ASSIGNMENT);
    }

    /** As when the value is used where this type is expected. */
    public static Expression implicit(Expression value, Type type) {
        return Coercions.coerce(value, type, Context.IMPLICIT);
    }

    /** The type of a UNION's column, a CASE or a VALUES list. If all are UNKNOWN, it is TEXT. */
    public static Type commonType(List<Type> types) {
        return Coercions.commonType(types);
    }

    /** Words in the name are separated by one space. Empty if the type is unknown or not supported. */
    public static Optional<Type> typeNamed(String name, List<Integer> modifiers) {
        return Names.type(name, modifiers);
    }

    private static Expression prefix(String symbol, Expression operand) {
        return switch (symbol) {
            case "-" ->
                operand instanceof Constant
                        ? Expressions.fold(of(Function.NEGATE, operand))
                        : of(Function.NEGATE, operand);
            case "+" -> implicit(operand, of(Function.ABS, operand).type());
            case "@" -> of(Function.ABS, operand);
            default -> throw Overloads.undefined(symbol, true, List.of(operand));
        };
    }

    private static Expression in(List<Expression> arguments) {
        Expression value = arguments.getFirst();
        for (Expression item : arguments.subList(1, arguments.size())) {
            // Fails if the two cannot be compared.
            Overloads.choose(Function.EQUAL, List.of(value, item));
        }
        return new Call(
                Function.IN, convert(arguments, commonType(types(arguments)).unconstrained()), Type.BOOLEAN);
    }

    private static Expression choice(List<Expression> arguments) {
        // PostgreSQL looks at ELSE first, which decides between TEXT and VARCHAR.
        var results = new ArrayList<>(List.of(arguments.getLast()));
        for (int i = 1; i < arguments.size(); i += 2) {
            results.add(arguments.get(i));
        }
        Type type = commonType(types(results));
        var converted = new ArrayList<Expression>();
        for (int i = 0; i < arguments.size(); i++) {
            boolean condition = i % 2 == 0 && i + 1 < arguments.size();
            converted.add(Coercions.argument(arguments.get(i), condition ? Type.BOOLEAN : type));
        }
        return new Call(Function.CASE, List.copyOf(converted), type);
    }

    private static Expression nullIf(List<Expression> arguments) {
        Call equal = Overloads.call(Function.EQUAL, arguments);
        Expression value = arguments.getFirst();
        Kind compared = equal.argument(0).type().kind();
        if (value.type().kind() == Kind.DATE && compared == Kind.TIMESTAMP) {
            return of(Function.CASE, equal, new Constant(null, Type.DATE), value);
        }
        // PostgreSQL compares integers of any widths directly, so the first keeps its own.
        boolean direct = compared.integral() && value.type().kind().integral();
        Expression first = direct ? value : equal.argument(0);
        return new Call(
                Function.NULLIF, List.of(first, equal.argument(1)), compared.textual() ? Type.TEXT : first.type());
    }

    private static Expression concatenate(List<Expression> operands) {
        if (operands.stream().noneMatch(Calls::isText)) {
            throw Overloads.undefined(Function.CONCATENATE.sqlName(), true, operands);
        }
        return Overloads.call(
                Function.CONCATENATE,
                operands.stream()
                        .map(operand -> isText(operand) ? operand : cast(operand, Type.TEXT))
                        .toList());
    }

    private static boolean isText(Expression value) {
        return value.type().kind().textual() || value.type().kind() == Kind.UNKNOWN;
    }

    private static List<Expression> known(List<Expression> values) {
        return values.stream()
                .map(value -> value.type().kind() == Kind.UNKNOWN ? implicit(value, Type.TEXT) : value)
                .toList();
    }

    private static List<Expression> convert(List<Expression> values, Type type) {
        return values.stream().map(value -> Coercions.argument(value, type)).toList();
    }

    private static List<Type> types(List<Expression> values) {
        return values.stream().map(Expression::type).toList();
    }
}
