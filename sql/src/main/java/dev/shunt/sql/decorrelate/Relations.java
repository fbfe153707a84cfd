package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SetOperator;
import dev.shunt.algebra.SortKey;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Expressions;
import dev.shunt.value.Lists;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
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

    public static Stream<Expression> leaves(Expression expression) {
        return expression instanceof Expression.Call call
                ? call.arguments().stream().flatMap(Relations::leaves)
                : Stream.of(expression);
    }

    /** Outer references included. */
    public static Set<Parameter> parameters(Relation root) {
        var parameters = new LinkedHashSet<Parameter>();
        // A WITH query that is read twice is one object, and walking it twice would compound along a chain of them.
        Set<Relation> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        var pending = new ArrayDeque<>(List.of(root));
        while (!pending.isEmpty()) {
            Relation relation = pending.pop();
            if (seen.add(relation)) {
                pending.addAll(inputs(relation));
                expressions(relation).stream().flatMap(Relations::leaves).forEach(leaf -> {
                    if (leaf instanceof Parameter parameter) {
                        parameters.add(parameter);
                    }
                });
            }
        }
        return parameters;
    }

    /** Those of this operator alone. */
    static List<Expression> expressions(Relation relation) {
        return switch (relation) {
            case Relation.Scan _, Relation.SetOperation _ -> List.of();
            case Relation.Values values ->
                values.rows().stream().flatMap(List::stream).toList();
            case Relation.Filter filter -> List.of(filter.condition());
            case Relation.Project project -> project.columns();
            case Relation.Join join -> List.of(join.condition());
            case Relation.Aggregate aggregate ->
                Lists.concatenate(
                        aggregate.keys(),
                        aggregate.calls().stream().flatMap(Relations::operands).toList());
            case Relation.Rank rank -> Lists.concatenate(rank.partition(), SortKey.values(rank.order()));
            case Relation.Window window -> window.expressions();
            case Relation.Expand expand -> List.of(expand.count());
            case Relation.Sort sort -> SortKey.values(sort.order());
        };
    }

    public static Stream<Expression> operands(AggregateCall call) {
        return Stream.of(call.argument(), call.filter());
    }

    public static AggregateCall rewrite(AggregateCall call, UnaryOperator<Expression> change) {
        return new AggregateCall(
                call.kind(), change.apply(call.argument()), call.distinct(), change.apply(call.filter()), call.type());
    }

    public static List<SortKey> rewrite(List<SortKey> order, UnaryOperator<Expression> change) {
        return order.stream()
                .map(key -> new SortKey(change.apply(key.value()), key.descending(), key.nullsFirst()))
                .toList();
    }

    public static List<Relation> inputs(Relation relation) {
        return switch (relation) {
            case Relation.Scan _, Relation.Values _ -> List.of();
            case Relation.Filter filter -> List.of(filter.input());
            case Relation.Project project -> List.of(project.input());
            case Relation.Join join -> List.of(join.left(), join.right());
            case Relation.Aggregate aggregate -> List.of(aggregate.input());
            case Relation.Rank rank -> List.of(rank.input());
            case Relation.Window window -> List.of(window.input());
            case Relation.Expand expand -> List.of(expand.input());
            case Relation.SetOperation operation -> List.of(operation.left(), operation.right());
            case Relation.Sort sort -> List.of(sort.input());
        };
    }
}
