package dev.shunt.query;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SetOperator;
import dev.shunt.algebra.rewrite.PushDownFilters;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.query.operator.Cursors;
import dev.shunt.query.operator.HashAggregate;
import dev.shunt.query.operator.HashJoin;
import dev.shunt.query.operator.HashSetOperation;
import dev.shunt.query.operator.JoinKeys;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.query.operator.Ranker;
import dev.shunt.query.operator.Sorter;
import dev.shunt.query.operator.WindowCursor;
import dev.shunt.query.spill.KeyedOperator;
import dev.shunt.query.spill.KeyedOperator.Holds;
import dev.shunt.query.spill.Spill;
import dev.shunt.value.ChainedCursor;
import dev.shunt.value.RowCursor;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Turns a relation into a tree of cursors, leaving to the shards all that they can do. Building reads no row. */
final class OperatorBuilder {
    /** Gives the cursor for a relation that is not built of operators here, as every scan is not. */
    private final java.util.function.Function<Relation, Optional<RowCursor>> sources;

    private final MemoryAllowance memory;
    private final Optional<Spill> spill;

    private OperatorBuilder(
            java.util.function.Function<Relation, Optional<RowCursor>> sources,
            MemoryAllowance memory,
            Optional<Spill> spill) {
        this.sources = sources;
        this.memory = memory;
        this.spill = spill;
    }

    static RowCursor build(Relation query, IndexChoice indexes, MemoryAllowance memory, Optional<Spill> spill) {
        return new OperatorBuilder(
                        relation -> ShardPart.of(relation, indexes)
                                .map(part -> part.opener(memory, spill)
                                        .apply(part.fragment().read())),
                        memory,
                        spill)
                .build(query);
    }

    /** Builds steps whose one scan stands for some rows. */
    static RowCursor over(RowCursor rows, Relation steps, MemoryAllowance memory, Optional<Spill> spill) {
        return new OperatorBuilder(part -> Optional.of(rows).filter(_ -> part instanceof Relation.Scan), memory, spill)
                .build(steps);
    }

    /** A shard's part of a {@link SplitQuery}. Its groups are added up again, so it may give one several times. */
    static RowCursor partial(RowCursor rows, Relation steps, int sortedKeys, MemoryAllowance memory) {
        return switch (steps) {
            case Relation.Aggregate aggregate ->
                HashAggregate.partial(aggregate, over(rows, aggregate.input(), memory, Optional.empty()), memory);
            case Relation.Rank rank -> new Ranker(rank, partial(rows, rank.input(), sortedKeys, memory), memory);
            case Relation.Sort sort
            when sortedKeys > 0 -> {
                RowCursor input = over(rows, sort.input(), memory, Optional.empty());
                yield sortedKeys == sort.order().size()
                        ? Cursors.slice(input, 0, endOf(sort))
                        : sort(Sorter.withTies(input, sort.order().subList(0, sortedKeys), endOf(sort)), sort, memory);
            }
            case Relation _ -> over(rows, steps, memory, Optional.empty());
        };
    }

    /** The number of rows up to the last that is wanted. */
    static long endOf(Relation.Sort sort) {
        long limit = sort.limit().orElse(Long.MAX_VALUE);
        return limit > Long.MAX_VALUE - sort.offset() ? Long.MAX_VALUE : limit + sort.offset();
    }

    private RowCursor build(Relation relation) {
        return sources.apply(relation).orElseGet(() -> operator(relation));
    }

    private RowCursor operator(Relation relation) {
        return switch (relation) {
            case Relation.Scan scan -> throw new IllegalArgumentException("Nothing gives the rows of " + scan.name());
            case Relation.Values values -> Cursors.values(values.rows());
            case Relation.Filter filter -> Cursors.filter(build(filter.input()), filter.condition());
            case Relation.Project project -> Cursors.project(build(project.input()), project.columns());
            case Relation.Join join -> join(join);
            case Relation.Aggregate aggregate -> aggregate(aggregate);
            case Relation.Rank rank ->
                keyed(
                        new KeyedOperator(
                                Holds.ROWS,
                                List.of(rank.partition()),
                                rows -> new Ranker(rank, rows.getFirst(), memory)),
                        rank.input());
            case Relation.Window window ->
                keyed(
                        new KeyedOperator(
                                Holds.ROWS,
                                List.of(window.partition()),
                                rows -> new WindowCursor(window, rows.getFirst(), memory)),
                        window.input());
            case Relation.Expand expand -> Cursors.expand(build(expand.input()), expand.count());
            case Relation.SetOperation operation -> setOperation(operation);
            case Relation.Sort sort -> sort(build(sort.input()), sort, memory);
        };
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

    private static RowCursor sort(RowCursor input, Relation.Sort sort, MemoryAllowance memory) {
        long end = endOf(sort);
        return Cursors.slice(
                sort.order().isEmpty() ? input : new Sorter(input, sort.order(), end, memory), sort.offset(), end);
    }
}
