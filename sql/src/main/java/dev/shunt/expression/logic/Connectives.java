package dev.shunt.expression.logic;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.value.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The normal form of AND, OR, NOT and IN. Each rule holds in three-valued logic. */
final class Connectives {
    private Connectives() {}

    /** Flat, sorted and without repeats. Equalities of one value with constants become IN, or under AND, NOT IN. */
    static Expression connect(Function connective, List<Expression> nested) {
        boolean any = connective == Function.OR;
        List<Expression> flat =
                any ? Expressions.disjuncts(Expressions.or(nested)) : Expressions.conjuncts(Expressions.and(nested));
        Constant deciding = any ? Expression.TRUE : Expression.FALSE;
        if (flat.contains(deciding)) {
            return deciding;
        }
        var operands = new TreeSet<>(ExpressionOrder::compare);
        var lists = new LinkedHashMap<Expression, Set<Expression>>();
        for (Expression operand : flat) {
            List<Expression> test = listTest(operand, any);
            if (test.isEmpty()) {
                operands.add(operand);
            } else {
                lists.computeIfAbsent(test.getFirst(), _ -> new TreeSet<>(ExpressionOrder::compare))
                        .addAll(test.subList(1, test.size()));
            }
        }
        lists.forEach((value, items) -> operands.add(listTest(value, items, any)));
        return any ? Expressions.or(List.copyOf(operands)) : Expressions.and(List.copyOf(operands));
    }

    static Expression membership(Call in) {
        return connect(
                Function.OR,
                in.arguments().stream()
                        .skip(1)
                        .map(item -> Normalizer.build(Function.EQUAL, List.of(in.argument(0), item), Type.BOOLEAN))
                        .toList());
    }

    /** Pushes NOT inwards. Every type is totally ordered, NaN included, so a comparison has an exact opposite. */
    static Expression negate(Expression condition) {
        if (!(condition instanceof Call call)) {
            return condition instanceof Constant
                    ? Expressions.fold(Expressions.not(condition))
                    : Expressions.not(condition);
        }
        List<Expression> arguments = call.arguments();
        return switch (call.function()) {
            case NOT -> call.argument(0);
            case AND ->
                connect(Function.OR, arguments.stream().map(Connectives::negate).toList());
            case OR ->
                connect(
                        Function.AND,
                        arguments.stream().map(Connectives::negate).toList());
            case EQUAL -> new Call(Function.NOT_EQUAL, arguments, Type.BOOLEAN);
            case NOT_EQUAL -> new Call(Function.EQUAL, arguments, Type.BOOLEAN);
            case LESS -> new Call(Function.LESS_OR_EQUAL, List.copyOf(arguments.reversed()), Type.BOOLEAN);
            case LESS_OR_EQUAL -> new Call(Function.LESS, List.copyOf(arguments.reversed()), Type.BOOLEAN);
            default -> Expressions.not(call);
        };
    }

    /** The value and the constants of a test that it is one of them, or none of them. Otherwise empty. */
    private static List<Expression> listTest(Expression operand, boolean oneOf) {
        if (!(operand instanceof Call call) || call.function() == Function.OR) {
            return List.of();
        }
        Expression positive = oneOf ? operand : negate(operand);
        return positive instanceof Call test
                        && (test.function() == Function.EQUAL || test.function() == Function.IN)
                        && test.argument(1) instanceof Constant
                ? test.arguments()
                : List.of();
    }

    private static Expression listTest(Expression value, Set<Expression> items, boolean oneOf) {
        var test = new Call(
                items.size() == 1 ? Function.EQUAL : Function.IN,
                Stream.concat(Stream.of(value), items.stream()).toList(),
                Type.BOOLEAN);
        return oneOf ? test : negate(test);
    }
}
