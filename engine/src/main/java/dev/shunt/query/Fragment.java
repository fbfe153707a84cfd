package dev.shunt.query;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.database.ShardWork;
import dev.shunt.database.Snapshot;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.query.scan.ScanOrder;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;

/**
 * A part of a query that the shards could run alone: a scan, with filters and projections over it.
 *
 * @param read has those that cannot fail, as a flow would turn a failure into NULL
 * @param steps the others, over a scan that stands for the read
 */
record Fragment(String name, ShardRead read, Relation steps) {
    static Optional<Fragment> of(Relation relation, Snapshot snapshot, boolean usesKeys) {
        return switch (relation) {
            case Relation.Scan scan ->
                Optional.of(new Fragment(scan.name(), ShardRead.of(scan.name(), snapshot), scan));
            case Relation.Filter filter ->
                of(filter.input(), snapshot, usesKeys).map(input -> input.filter(filter.condition(), usesKeys));
            case Relation.Project project ->
                of(project.input(), snapshot, usesKeys).map(input -> input.project(project.columns()));
            case Relation _ -> Optional.empty();
        };
    }

    /** The order in which each shard should scan so that its rows need no sorting, if there is one. */
    Optional<ScanOrder.Served> serving(List<SortKey> order) {
        return order.isEmpty()
                ? Optional.of(new ScanOrder.Served(ShardWork.Order.ASCENDING, 0))
                : read.serving(order.stream()
                        .map(key -> new SortKey(overRead(key.value(), steps), key.descending(), key.nullsFirst()))
                        .toList());
    }

    private static Expression overRead(Expression value, Relation steps) {
        return switch (steps) {
            case Relation.Filter filter -> overRead(value, filter.input());
            case Relation.Project project ->
                overRead(Expressions.substitute(value, project.columns()), project.input());
            case Relation _ -> value;
        };
    }

    /** The flow passes the rows on which a conjunct fails, so that they fail in the steps. */
    private Fragment filter(Expression condition, boolean usesKeys) {
        if (!(steps instanceof Relation.Scan)) {
            return new Fragment(name, read, new Relation.Filter(steps, condition));
        }
        List<Expression> conjuncts = Expressions.conjuncts(condition);
        List<Expression> risky = conjuncts.stream().filter(Facts::canFail).toList();
        ShardRead filtered = read.filter(Expressions.and(conjuncts.stream()
                .map(conjunct -> risky.contains(conjunct) ? holdsOrFails(conjunct) : conjunct)
                .map(conjunct -> usesKeys ? conjunct : hiddenFromKeys(conjunct))
                .toList()));
        return new Fragment(
                name, filtered, risky.isEmpty() ? steps : new Relation.Filter(steps, Expressions.and(risky)));
    }

    /** It passes the same rows, but has no form from which a prefix or a range of keys is read. */
    private static Expression hiddenFromKeys(Expression predicate) {
        return new Expression.Call(Function.COALESCE, List.of(predicate, Expression.FALSE), Type.BOOLEAN);
    }

    private static Expression holdsOrFails(Expression predicate) {
        var failure = new Expression.Call(Function.FAILURE_OF, List.of(predicate), Type.TEXT);
        return Expressions.or(List.of(predicate, Expressions.not(Calls.of(Function.IS_NULL, failure))));
    }

    private Fragment project(List<Expression> columns) {
        var projected = new Relation.Project(steps, columns);
        return steps instanceof Relation.Scan && columns.stream().noneMatch(Facts::canFail)
                ? new Fragment(name, read.project(columns), new Relation.Scan(name, projected.types()))
                : new Fragment(name, read, projected);
    }
}
