package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SetOperator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Builds and inspects relations. */
public final class Relations {
    public static final Relation ONE_EMPTY_ROW = new Relation.Values(List.of(List.of()), List.of());

    private Relations() {}

    public static int width(Relation relation) {
        return relation.types().size();
    }

    public static List<Expression> columns(Relation relation) {
        return Expressions.identity(relation.types());
    }

    public static Relation filter(Relation input, List<Expression> conditions) {
        Expression condition = Expressions.and(conditions);
        return condition.equals(Expression.TRUE) ? input : new Relation.Filter(input, condition);
    }

    public static Relation firstColumns(Relation input, int count) {
        return width(input) == count
                ? input
                : new Relation.Project(input, List.copyOf(columns(input).subList(0, count)));
    }

    /** Balanced, so that many parts do not make a deep tree. */
    public static Relation unionAll(List<? extends Relation> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        int middle = parts.size() / 2;
        Relation left = unionAll(parts.subList(0, middle));
        return new Relation.SetOperation(SetOperator.UNION, true, left, unionAll(parts.subList(middle, parts.size())));
    }

    public static List<Expression> shift(List<Expression> expressions, int offset) {
        return expressions.stream()
                .map(expression -> Expressions.shift(expression, offset))
                .toList();
    }

    /** Whether the expression can fail over the relation's rows, counting the formulas that its columns stand for. */
    public static boolean canFailOver(Relation relation, Expression expression) {
        return Facts.canFail(expression)
                || Expressions.columns(expression).stream().anyMatch(column -> canFailIn(relation, column));
    }

    /** Whether anything that the relation computes can fail. */
    public static boolean canFail(Relation root) {
        return expressions(root).anyMatch(Facts::canFail);
    }

    public static boolean canFailOnBadInput(Relation root) {
        return expressions(root).anyMatch(Facts::canFailOnBadInput);
    }

    /** Those of all its operators. */
    public static Stream<Expression> expressions(Relation root) {
        return operators(root).stream().flatMap(relation -> relation.expressions().stream());
    }

    private static boolean canFailIn(Relation relation, int column) {
        return switch (relation) {
            case Relation.Project project ->
                canFailOver(project.input(), project.columns().get(column));
            case Relation.Filter filter -> canFailIn(filter.input(), column);
            case Relation.Sort sort -> canFailIn(sort.input(), column);
            case Relation.Join join -> {
                int width = width(join.left());
                yield column < width ? canFailIn(join.left(), column) : canFailIn(join.right(), column - width);
            }
            // These have computed their columns by now.
            case Relation.Scan _, Relation.Values _, Relation.Aggregate _, Relation.SetOperation _ -> false;
            case Relation.Rank _, Relation.Window _, Relation.Expand _ -> false;
        };
    }

    /** Whether it is an equality with columns on both sides, which may be all that averts a product. */
    public static boolean equatesColumns(Expression condition) {
        return condition instanceof Expression.Call call
                && call.function() == Function.EQUAL
                && call.arguments().stream()
                        .noneMatch(side -> Expressions.columns(side).isEmpty());
    }

    public static Stream<Expression> leaves(Expression expression) {
        return expression instanceof Expression.Call call
                ? call.arguments().stream().flatMap(Relations::leaves)
                : Stream.of(expression);
    }

    /** Outer references included. */
    public static Set<Parameter> parameters(Relation root) {
        var parameters = new LinkedHashSet<Parameter>();
        for (Relation relation : operators(root)) {
            relation.expressions().stream().flatMap(Relations::leaves).forEach(leaf -> {
                if (leaf instanceof Parameter parameter) {
                    parameters.add(parameter);
                }
            });
        }
        return parameters;
    }

    /** Whether the part itself is in the relation, and not just its equal. */
    @SuppressWarnings("ReferenceEquality")
    static boolean reads(Relation root, Relation part) {
        return operators(root).stream().anyMatch(operator -> operator == part);
    }

    /** A WITH query that is read twice is one object, and walking it twice would compound along a chain of them. */
    static List<Relation> operators(Relation root) {
        var operators = new ArrayList<Relation>();
        Set<Relation> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        var pending = new ArrayDeque<>(List.of(root));
        while (!pending.isEmpty()) {
            Relation relation = pending.pop();
            if (seen.add(relation)) {
                pending.addAll(relation.inputs());
                operators.add(relation);
            }
        }
        return operators;
    }

    public static Stream<Expression> operands(AggregateCall call) {
        return Stream.of(call.argument(), call.filter());
    }
}
