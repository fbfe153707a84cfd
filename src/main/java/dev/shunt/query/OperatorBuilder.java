package dev.shunt.query;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SetOperator;
import dev.shunt.algebra.rewrite.PushDownFilters;
import dev.shunt.database.Snapshot;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.query.operator.Cursors;
import dev.shunt.query.operator.HashAggregate;
import dev.shunt.query.operator.HashJoin;
import dev.shunt.query.operator.HashSetOperation;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.query.operator.Ranker;
import dev.shunt.query.operator.Sorter;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.value.ChainedCursor;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Type;
import java.util.List;

/** Turns a relation into a tree of cursors, leaving to the shards all that they can do. Building reads no row. */
final class OperatorBuilder {
    private final Snapshot snapshot;
    private final MemoryAllowance memory;

    OperatorBuilder(Snapshot snapshot, MemoryAllowance memory) {
        this.snapshot = snapshot;
        this.memory = memory;
    }

    RowCursor build(Relation relation) {
        return switch (relation) {
            case Relation.Scan scan -> ShardRead.of(scan.name(), snapshot);
            case Relation.Values values -> Cursors.values(values.rows());
            case Relation.Filter filter -> filter(build(filter.input()), filter.condition());
            case Relation.Project project -> project(build(project.input()), project.columns());
            case Relation.Join join ->
                new HashJoin(
                        join,
                        build(join.left()),
                        build(join.right()),
                        predicate -> build(PushDownFilters.apply(new Relation.Filter(join.right(), predicate))),
                        memory);
            case Relation.Aggregate aggregate -> new HashAggregate(aggregate, build(aggregate.input()), memory);
            case Relation.Rank rank -> new Ranker(rank, build(rank.input()), memory);
            case Relation.SetOperation operation -> setOperation(operation);
            case Relation.Sort sort -> sort(sort);
        };
    }

    /** The shards would turn a failure into NULL, so they pass the rows on which a conjunct fails, to fail here. */
    private static RowCursor filter(RowCursor input, Expression condition) {
        if (!(input instanceof ShardRead read)) {
            return Cursors.filter(input, condition);
        }
        List<Expression> conjuncts = Expressions.conjuncts(condition);
        List<Expression> risky = conjuncts.stream().filter(Facts::canFail).toList();
        ShardRead filtered = read.filter(Expressions.and(conjuncts.stream()
                .map(conjunct -> risky.contains(conjunct) ? holdsOrFails(conjunct) : conjunct)
                .toList()));
        return risky.isEmpty() ? filtered : Cursors.filter(filtered, Expressions.and(risky));
    }

    private static Expression holdsOrFails(Expression predicate) {
        var failure = new Expression.Call(Function.FAILURE_OF, List.of(predicate), Type.TEXT);
        return Expressions.or(List.of(predicate, Expressions.not(Calls.of(Function.IS_NULL, failure))));
    }

    private static RowCursor project(RowCursor input, List<Expression> columns) {
        return input instanceof ShardRead read && columns.stream().noneMatch(Facts::canFail)
                ? read.project(columns)
                : Cursors.project(input, columns);
    }

    private RowCursor setOperation(Relation.SetOperation operation) {
        if (operation.operator() != SetOperator.UNION) {
            return new HashSetOperation(operation, build(operation.left()), build(operation.right()), memory);
        }
        RowCursor both = new ChainedCursor<>(List.of(operation.left(), operation.right()), this::build);
        // Without ALL, a union is both inputs except nothing.
        return operation.all() ? both : new HashSetOperation(operation, both, Cursors.values(List.of()), memory);
    }

    private RowCursor sort(Relation.Sort sort) {
        long limit = sort.limit().orElse(Long.MAX_VALUE);
        long end = limit > Long.MAX_VALUE - sort.offset() ? Long.MAX_VALUE : limit + sort.offset();
        RowCursor input = build(sort.input());
        return Cursors.slice(
                sort.order().isEmpty() ? input : new Sorter(input, sort.order(), end, memory), sort.offset(), end);
    }
}
