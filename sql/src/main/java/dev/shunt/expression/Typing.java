package dev.shunt.expression;

import dev.shunt.expression.Coercions.Context;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.Zone;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Builds calls with the types that PostgreSQL would give them. Mistakes are {@link SqlException}s. Whatever depends on
 * the time zone has it written into the call, so an expression means the same wherever it is evaluated.
 *
 * <p>An UNKNOWN literal is parsed as soon as it gets a type, and an UNKNOWN parameter becomes a typed one. An argument
 * is cast only if that could change it, so the operands of one call share a Java class but may differ in type: INT
 * beside BIGINT, or VARCHAR beside TEXT.
 *
 * @param literalZone where a literal without a zone is read. A prepared statement keeps the one in which it was written.
 */
public record Typing(Zone zone, Zone literalZone) {
    public Typing(Zone zone) {
        this(zone, zone);
    }

    public static boolean hasFunction(String name) {
        return Names.function(name).isPresent();
    }

    /** LIKE is {@code ~~} and ILIKE {@code ~~*}, negated by a leading {@code !}. */
    public Expression operator(String symbol, Expression... operands) {
        if (symbol.startsWith("!~")) {
            return Expressions.not(operator(symbol.substring(1), operands));
        }
        if (operands.length == 1) {
            return prefix(symbol, operands[0]);
        }
        return call(
                Names.operator(symbol).orElseThrow(() -> Overloads.undefined(symbol, true, List.of(operands))),
                operands);
    }

    /**
     * Special syntax has PostgreSQL's internal form: {@code extract(field, value)}, {@code position(text, sought)},
     * {@code substring(text, from, count)}, {@code btrim(text, characters)} and {@code timezone(zone, value)}.
     */
    public Expression function(String name, List<Expression> arguments) {
        return call(Names.function(name).orElseThrow(() -> Overloads.undefined(name, false, arguments)), arguments);
    }

    public Expression call(Function function, Expression... arguments) {
        return call(function, List.of(arguments));
    }

    /** Any function but the casts, which need a type. */
    public Expression call(Function function, List<Expression> arguments) {
        Optional<FunctionDescriptor.Rewrite> special = function.descriptor().specialTyping();
        if (special.isPresent() && !arguments.isEmpty()) {
            return special.get().apply(this, arguments);
        }
        FunctionDescriptor.Overload overload = Overloads.choose(function, arguments);
        Signature signature = overload.signature();
        var converted = new Expression[arguments.size()];
        Arrays.setAll(
                converted,
                i -> argument(arguments.get(i), Type.of(signature.parameters().get(i))));
        return overload.rewrite()
                .map(rewrite -> rewrite.apply(this, List.of(converted)))
                .orElseGet(() -> new Call(function, List.of(converted), Type.of(signature.result())));
    }

    /** {@code value symbol ANY (array)}, or with {@code all}, {@code value symbol ALL (array)}. */
    public Expression quantified(String symbol, boolean all, Expression value, Expression array) {
        return Quantifiers.of(this, symbol, all, value, array);
    }

    /** As {@code CAST(value AS type)}. */
    public Expression cast(Expression value, Type type) {
        return coerce(value, type, Context.EXPLICIT);
    }

    /** As when the value is stored in a column of this type. */
    public Expression assign(Expression value, Type type) {
        return coerce(value, type, Context.ASSIGNMENT);
    }

    /** As when the value is used where this type is expected. */
    public Expression implicit(Expression value, Type type) {
        return coerce(value, type, Context.IMPLICIT);
    }

    /** The arguments, and then the name of the zone. */
    public List<Expression> withZone(List<Expression> arguments) {
        return Lists.concatenate(arguments, List.of(new Constant(zone.name(), Type.TEXT)));
    }

    /** Converts an argument, but leaves out a cast that would change nothing, so that a column stays a column. */
    Expression argument(Expression value, Type type) {
        return !(value instanceof Constant) && type.includes(value.type()) ? value : implicit(value, type);
    }

    List<Expression> arguments(List<Expression> values, Type type) {
        return values.stream().map(value -> argument(value, type)).toList();
    }

    /** What has no type yet is text. */
    List<Expression> known(List<Expression> values) {
        return values.stream()
                .map(value -> value.type().kind() == Kind.UNKNOWN ? implicit(value, Type.TEXT) : value)
                .toList();
    }

    private Expression coerce(Expression value, Type type, Context context) {
        return new Coercions(zone, literalZone, context).coerce(value, type);
    }

    private Expression prefix(String symbol, Expression operand) {
        return switch (symbol) {
            case "-" ->
                operand instanceof Constant
                        ? Expressions.fold(call(Function.NEGATE, operand))
                        : call(Function.NEGATE, operand);
            case "+" -> implicit(operand, call(Function.ABS, operand).type());
            case "@" -> call(Function.ABS, operand);
            default -> throw Overloads.undefined(symbol, true, List.of(operand));
        };
    }
}
