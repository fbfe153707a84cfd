package dev.shunt.algebra.rewrite;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.Relation.Aggregate;
import dev.shunt.algebra.Relation.Filter;
import dev.shunt.algebra.Relation.Join;
import dev.shunt.algebra.Relation.Project;
import dev.shunt.algebra.Relation.Rank;
import dev.shunt.algebra.Relation.Scan;
import dev.shunt.algebra.Relation.SetOperation;
import dev.shunt.algebra.Relation.Sort;
import dev.shunt.algebra.Relation.Values;
import dev.shunt.algebra.SetOperator;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Drops every column, aggregate and rank that nothing above uses, as early as possible. */
public final class PruneColumns {
    /** From an operator and those of its columns that are used above it, the columns that it must give. */
    private final BiFunction<Relation, BitSet, BitSet> demand;

    private PruneColumns(BiFunction<Relation, BitSet, BitSet> demand) {
        this.demand = demand;
    }

    public static Relation apply(Relation relation) {
        return apply(relation, (_, used) -> used);
    }

    static Relation apply(Relation relation, BiFunction<Relation, BitSet, BitSet> demand) {
        return new PruneColumns(demand).keep(relation, range(0, relation.types().size()));
    }

    /** The relation with exactly the wanted columns, in their old order. */
    private Relation keep(Relation relation, BitSet wanted) {
        BitSet demanded = demand.apply(relation, wanted);
        return narrow(keepOfOperator(relation, demanded), demanded, wanted);
    }

    private Relation keepOfOperator(Relation relation, BitSet wanted) {
        return switch (relation) {
            case Scan _, Values _ -> narrow(relation, range(0, relation.types().size()), wanted);
            case Project(Relation input, List<Expression> all) -> {
                List<Expression> columns = wanted.stream().mapToObj(all::get).toList();
                BitSet used = with(new BitSet(), columns.stream());
                yield new Project(keep(input, used), renumber(columns, used));
            }
            case Filter(Relation input, Expression condition) -> {
                BitSet used = with(wanted, Stream.of(condition));
                yield narrow(new Filter(keep(input, used), renumber(condition, used)), used, wanted);
            }
            case Sort(Relation input, List<SortKey> order, long offset, var limit) -> {
                BitSet used = with(wanted, order.stream().map(SortKey::value));
                yield narrow(new Sort(keep(input, used), renumberOrder(order, used), offset, limit), used, wanted);
            }
            case Join join -> keepOfJoin(join, wanted);
            case Aggregate aggregate -> keepOfAggregate(aggregate, wanted);
            case Rank rank -> keepOfRank(rank, wanted);
            case Relation.Window window -> keepOfWindow(window, wanted);
            case Relation.Expand(Relation input, Expression count) -> {
                BitSet given = with(wanted, Stream.of(count));
                given.set(input.types().size());
                BitSet used = given.get(0, input.types().size());
                yield narrow(new Relation.Expand(keep(input, used), renumber(count, used)), given, wanted);
            }
            case SetOperation(SetOperator operator, boolean all, Relation left, Relation right) -> {
                // The other operators compare whole rows.
                BitSet used = operator == SetOperator.UNION && all
                        ? wanted
                        : range(0, left.types().size());
                yield narrow(new SetOperation(operator, all, keep(left, used), keep(right, used)), used, wanted);
            }
        };
    }

    private Relation keepOfJoin(Join join, BitSet wanted) {
        int leftWidth = join.left().types().size();
        int rightWidth = join.right().types().size();
        BitSet used = with(wanted, Stream.of(join.condition()));
        Relation left = keep(join.left(), used.get(0, leftWidth));
        Relation right = keep(join.right(), used.get(leftWidth, leftWidth + rightWidth));
        BitSet given = join.kind().keepsRightColumns() ? used : used.get(0, leftWidth);
        return narrow(new Join(join.kind(), left, right, renumber(join.condition(), used)), given, wanted);
    }

    private Relation keepOfAggregate(Aggregate aggregate, BitSet wanted) {
        int keyWidth = aggregate.keys().size();
        BitSet given = range(0, keyWidth);
        given.or(wanted);
        List<AggregateCall> calls = given.stream()
                .skip(keyWidth)
                .mapToObj(column -> aggregate.calls().get(column - keyWidth))
                .toList();
        BitSet used = with(
                with(new BitSet(), aggregate.keys().stream()),
                calls.stream().flatMap(call -> Stream.of(call.argument(), call.filter())));
        var renumbered = new ArrayList<AggregateCall>();
        for (AggregateCall call : calls) {
            Expression argument = renumber(call.argument(), used);
            renumbered.add(new AggregateCall(
                    call.kind(), argument, call.distinct(), renumber(call.filter(), used), call.type()));
        }
        var pruned =
                new Aggregate(keep(aggregate.input(), used), renumber(aggregate.keys(), used), List.copyOf(renumbered));
        return narrow(pruned, given, wanted);
    }

    private Relation keepOfRank(Rank rank, BitSet wanted) {
        int inputWidth = rank.input().types().size();
        if (!wanted.get(inputWidth)) {
            return keep(rank.input(), wanted);
        }
        BitSet given = with(
                wanted,
                Stream.concat(rank.partition().stream(), rank.order().stream().map(SortKey::value)));
        BitSet used = given.get(0, inputWidth);
        var pruned = new Rank(
                keep(rank.input(), used),
                rank.kind(),
                renumber(rank.partition(), used),
                renumberOrder(rank.order(), used));
        return narrow(pruned, given, wanted);
    }

    private Relation keepOfWindow(Relation.Window window, BitSet wanted) {
        int inputWidth = window.input().types().size();
        List<WindowCall> calls = wanted.stream()
                .filter(column -> column >= inputWidth)
                .mapToObj(column -> window.calls().get(column - inputWidth))
                .toList();
        if (calls.isEmpty()) {
            return keep(window.input(), wanted);
        }
        BitSet given = with(
                wanted,
                new Relation.Window(window.input(), window.partition(), window.order(), calls).expressions().stream());
        BitSet used = given.get(0, inputWidth);
        var pruned = new Relation.Window(
                keep(window.input(), used),
                renumber(window.partition(), used),
                renumberOrder(window.order(), used),
                WindowCall.rewrite(calls, argument -> renumber(argument, used)));
        return narrow(pruned, given, wanted);
    }

    /** Projects a relation that gives some of the old columns down to the wanted ones. */
    private static Relation narrow(Relation relation, BitSet given, BitSet wanted) {
        if (given.equals(wanted)) {
            return relation;
        }
        List<Expression> columns = Expressions.identity(relation.types());
        return new Project(
                relation,
                wanted.stream()
                        .mapToObj(column -> columns.get(position(column, given)))
                        .toList());
    }

    private static BitSet with(BitSet columns, Stream<Expression> users) {
        var all = (BitSet) columns.clone();
        users.forEach(user -> all.or(Expressions.columns(user)));
        return all;
    }

    private static BitSet range(int start, int end) {
        var columns = new BitSet();
        columns.set(start, end);
        return columns;
    }

    private static int position(int column, BitSet kept) {
        return kept.get(0, column).cardinality();
    }

    private static Expression renumber(Expression expression, BitSet kept) {
        return Expressions.remap(expression, column -> position(column, kept));
    }

    private static List<Expression> renumber(List<Expression> expressions, BitSet kept) {
        return expressions.stream()
                .map(expression -> renumber(expression, kept))
                .toList();
    }

    private static List<SortKey> renumberOrder(List<SortKey> order, BitSet kept) {
        return order.stream()
                .map(key -> new SortKey(renumber(key.value(), kept), key.descending(), key.nullsFirst()))
                .toList();
    }
}
