package dev.shunt.sql.bind;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.Frame;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Typing;
import dev.shunt.expression.logic.Facts;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;

/**
 * Aggregates over a group, or over a whole partition.
 *
 * @param partition empty for a group
 * @param order that of the call, or of its window
 */
record GroupAggregator(
        SelectScope scope,
        int offset,
        Optional<List<Expression>> partition,
        List<SortKey> order,
        boolean distinct,
        Expression filter)
        implements Aggregator {
    @Override
    public Expression of(AggregateCall.Kind kind, Expression argument, Type type) {
        return defer(new AggregateCall(kind, argument, distinct, filter, type));
    }

    @Override
    public Typing typing() {
        return scope.binding().typing();
    }

    @Override
    public Expression concatenate(Expression array) {
        return gather(WindowCall.Kind.GATHER, array, distinct);
    }

    @Override
    public Expression ordered(WindowCall.Kind kind, Expression argument, Object parameter) {
        return gather(kind, argument, parameter);
    }

    private Expression gather(WindowCall.Kind kind, Expression argument, Object parameter) {
        Type type = argument.type().unconstrained();
        var call = new WindowCall(kind, Aggregator.when(filter, argument), Frame.WHOLE, parameter, type);
        Deferred onFirstRow = partition
                .<Deferred>map(keys -> new Deferred.Framed(keys, order, call))
                .orElse(new Deferred.Gathered(SortKey.rewrite(order, this::guarded), call));
        return defer(new AggregateCall(
                AggregateCall.Kind.MAX, scope.defer(onFirstRow, offset), false, Expression.TRUE, type));
    }

    /** FILTER keeps a row from the call's own order too. A key that cannot fail stays as it is, so that calls can share a sort. */
    private Expression guarded(Expression key) {
        boolean mayFail = Facts.canFail(key)
                || Relations.leaves(key).anyMatch(leaf -> scope.deferred(leaf).isPresent());
        return mayFail ? Aggregator.when(filter, key) : key;
    }

    private Expression defer(AggregateCall call) {
        return scope.defer(
                partition.<Deferred>map(keys -> new Deferred.Total(call, keys)).orElse(new Deferred.Aggregate(call)),
                offset);
    }
}
