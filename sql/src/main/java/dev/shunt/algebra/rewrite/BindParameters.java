package dev.shunt.algebra.rewrite;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.List;

/** Replaces each parameter of a query by its value. */
public final class BindParameters {
    private final List<Object> values;

    private BindParameters(List<Object> values) {
        this.values = values;
    }

    public static Relation apply(Relation relation, List<Object> values) {
        return values.isEmpty() ? relation : new BindParameters(values).bind(relation);
    }

    private Relation bind(Relation relation) {
        return switch (relation) {
            case Relation.Scan _ -> relation;
            case Relation.Values(var rows, var types) ->
                new Relation.Values(rows.stream().map(this::bindAll).toList(), types);
            case Relation.Filter(var input, var condition) -> new Relation.Filter(bind(input), bind(condition));
            case Relation.Project(var input, var columns) -> new Relation.Project(bind(input), bindAll(columns));
            case Relation.Join(var kind, var left, var right, var condition) ->
                new Relation.Join(kind, bind(left), bind(right), bind(condition));
            case Relation.Aggregate(var input, var keys, var calls) ->
                new Relation.Aggregate(
                        bind(input),
                        bindAll(keys),
                        calls.stream().map(this::bind).toList());
            case Relation.Rank(var input, var kind, var partition, var order) ->
                new Relation.Rank(bind(input), kind, bindAll(partition), bindOrder(order));
            case Relation.Window(var input, var partition, var order, var calls) ->
                new Relation.Window(
                        bind(input), bindAll(partition), bindOrder(order), WindowCall.rewrite(calls, this::bind));
            case Relation.Expand(var input, var count) -> new Relation.Expand(bind(input), bind(count));
            case Relation.SetOperation(var operator, var all, var left, var right) ->
                new Relation.SetOperation(operator, all, bind(left), bind(right));
            case Relation.Sort(var input, var order, var offset, var limit) ->
                new Relation.Sort(bind(input), bindOrder(order), offset, limit);
        };
    }

    private AggregateCall bind(AggregateCall call) {
        return new AggregateCall(call.kind(), bind(call.argument()), call.distinct(), bind(call.filter()), call.type());
    }

    private Expression bind(Expression expression) {
        return Expressions.bindParameters(expression, values);
    }

    private List<Expression> bindAll(List<Expression> expressions) {
        return expressions.stream().map(this::bind).toList();
    }

    private List<SortKey> bindOrder(List<SortKey> order) {
        return order.stream()
                .map(key -> new SortKey(bind(key.value()), key.descending(), key.nullsFirst()))
                .toList();
    }
}
