package dev.shunt.query;

import dev.shunt.algebra.AggregateCall;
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
import dev.shunt.query.operator.JoinKeys;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.query.operator.Ranker;
import dev.shunt.query.operator.Sorter;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.query.spill.KeyedOperator;
import dev.shunt.query.spill.KeyedOperator.Holds;
import dev.shunt.query.spill.Spill;
import dev.shunt.value.ChainedCursor;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Turns a relation into a tree of cursors, leaving to the shards all that they can do. Building reads no row. */
final class OperatorBuilder {
    private final Snapshot snapshot;
    private final MemoryAllowance memory;
    private final Optional<Spill> spill;

    OperatorBuilder(Snapshot snapshot, MemoryAllowance memory, Optional<Spill> spill) {
        this.spill = spill;
        this.snapshot = snapshot;
        this.memory = memory;
    }

    RowCursor build(Relation relation) {
        return switch (relation) {
            case Relation.Scan scan -> ShardRead.of(scan.name(), snapshot);
            case Relation.Values values -> Cursors.values(values.rows());
            case Relation.Filter filter -> filter(build(filter.input()), filter.condition());
            case Relation.Project project -> project(build(project.input()), project.columns());
            case Relation.Join join -> join(join);
            case Relation.Aggregate aggregate -> aggregate(aggregate);
            case Relation.Rank rank ->
                keyed(
                        new KeyedOperator(
                                Holds.ROWS,
                                List.of(rank.partition()),
                                rows -> new Ranker(rank, rows.getFirst(), memory)),
                        rank.input());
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

    /** A part of a spilled join cannot ask for its right rows again, so it filters those that it has. */
    private RowCursor join(Relation.Join join) {
        var keys = new JoinKeys(join);
        var keyed = new KeyedOperator(
                Holds.ROWS,
                List.of(keys.of(true), keys.of(false)),
                sides -> new HashJoin(
                        join,
                        sides.getFirst(),
                        sides.getLast(),
                        predicate -> spill.isPresent()
                                ? Cursors.filter(sides.getLast(), predicate)
                                : build(PushDownFilters.apply(new Relation.Filter(join.right(), predicate))),
                        memory));
        return keyed(keyed, join.left(), join.right());
    }

    private RowCursor aggregate(Relation.Aggregate aggregate) {
        Holds holds = aggregate.calls().stream().anyMatch(AggregateCall::distinct) ? Holds.ROWS : Holds.KEYS;
        return keyed(
                new KeyedOperator(
                        holds,
                        List.of(aggregate.keys()),
                        rows -> new HashAggregate(aggregate, rows.getFirst(), memory)),
                aggregate.input());
    }

    private RowCursor setOperation(Relation.SetOperation operation) {
        Relation left = operation.left();
        Relation right = operation.right();
        if (operation.operator() == SetOperator.UNION) {
            if (operation.all()) {
                // Both are built at once, so that a failing view fails the query whichever branch reads it.
                return new ChainedCursor<>(List.of(build(left), build(right)), branch -> branch);
            }
            // Without ALL, a union is both inputs except nothing.
            left = new Relation.SetOperation(SetOperator.UNION, true, left, right);
            right = new Relation.Values(List.of(), operation.types());
        }
        List<Expression> row = Expressions.identity(operation.types());
        return keyed(
                new KeyedOperator(
                        Holds.KEYS,
                        List.of(row, row),
                        sides -> new HashSetOperation(operation, sides.getFirst(), sides.getLast(), memory)),
                left,
                right);
    }

    private RowCursor keyed(KeyedOperator keyed, Relation... inputs) {
        List<RowCursor> rows = Stream.of(inputs).map(this::build).toList();
        return spill.isEmpty() || keyed.keys().getFirst().isEmpty()
                ? keyed.operator().apply(rows)
                : spill.get().run(keyed, rows);
    }

    private RowCursor sort(Relation.Sort sort) {
        long limit = sort.limit().orElse(Long.MAX_VALUE);
        long end = limit > Long.MAX_VALUE - sort.offset() ? Long.MAX_VALUE : limit + sort.offset();
        RowCursor input = build(sort.input());
        return Cursors.slice(
                sort.order().isEmpty() ? input : new Sorter(input, sort.order(), end, memory), sort.offset(), end);
    }
}
