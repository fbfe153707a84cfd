package dev.shunt.planner.normalize;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Percentile;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * An aggregation without the windows through which the binder computes its percentiles and modes. A window reads a whole group at each
 * write. A percentile becomes an accumulator, and a mode the first row of a ranking of each value's count.
 *
 * <p>Safety: such a window lies directly under the aggregation, and its partitions are the groups. It gives its result to one row
 * of each, from which a MAX picks it up. So that MAX is the statistic of the window's argument over the group.
 *
 * @param rest has as many columns. In a percentile's place it has the MAX of the values, and in that of a mode a count
 * @param percentiles by the position of their calls
 */
record OrderStatistics(Relation.Aggregate rest, Map<Integer, Percentile> percentiles, Map<Integer, SortKey> modes) {
    /** Empty if it has none that can be taken out. */
    static Optional<OrderStatistics> of(Relation.Aggregate aggregate) {
        var calls = new ArrayList<>(aggregate.calls());
        var percentiles = new TreeMap<Integer, Percentile>();
        var modes = new TreeMap<Integer, SortKey>();
        var taken = new BitSet();
        for (int index = 0; index < calls.size(); index++) {
            AggregateCall call = calls.get(index);
            Optional<Found> found = find(aggregate, call);
            if (found.isEmpty()) {
                continue;
            }
            WindowCall statistic = found.get().call;
            Expression value = statistic.argument();
            if (statistic.kind() == WindowCall.Kind.MODE) {
                modes.put(index, new SortKey(value, found.get().descending, found.get().descending));
                calls.set(index, count());
            } else {
                percentiles.put(index, Percentile.of(statistic, found.get().descending));
                calls.set(index, new AggregateCall(call.kind(), value, false, Expression.TRUE, call.type()));
            }
            taken.or(Expressions.columns(call.argument()));
        }
        return taken.isEmpty()
                ? Optional.empty()
                : Optional.of(new OrderStatistics(
                        new Relation.Aggregate(without(taken, aggregate.input()), aggregate.keys(), List.copyOf(calls)),
                        percentiles,
                        modes));
    }

    private record Found(WindowCall call, boolean descending) {}

    private static Optional<Found> find(Relation.Aggregate aggregate, AggregateCall call) {
        if (call.kind() != AggregateCall.Kind.MAX
                || !call.filter().equals(Expression.TRUE)
                || !(call.argument() instanceof Expression.Column column)) {
            return Optional.empty();
        }
        for (Relation rows = aggregate.input(); rows instanceof Relation.Window window; rows = window.input()) {
            int position = column.index() - Relations.width(window.input());
            if (position >= 0) {
                WindowCall statistic = window.calls().get(position);
                boolean suits = statistic.kind().isForFirstRow()
                        && statistic.kind() != WindowCall.Kind.GATHER
                        && statistic.type().kind().hasOrderedKeys()
                        && window.order().size() == 1
                        && Set.copyOf(window.partition()).equals(Set.copyOf(aggregate.keys()));
                return suits
                        ? Optional.of(
                                new Found(statistic, window.order().getFirst().descending()))
                        : Optional.empty();
            }
        }
        return Optional.empty();
    }

    /** The same columns, with NULL in those that are taken. */
    private static Relation without(BitSet taken, Relation rows) {
        if (!(rows instanceof Relation.Window window)) {
            return rows;
        }
        Relation input = without(taken, window.input());
        var columns = new ArrayList<>(Relations.columns(input));
        int width = columns.size();
        var kept = new ArrayList<WindowCall>();
        for (WindowCall call : window.calls()) {
            if (taken.get(columns.size())) {
                columns.add(new Expression.Constant(null, call.type()));
            } else {
                columns.add(new Expression.Column(width + kept.size(), call.type()));
                kept.add(call);
            }
        }
        return new Relation.Project(
                kept.isEmpty() ? input : new Relation.Window(input, window.partition(), window.order(), kept), columns);
    }

    private static AggregateCall count() {
        return new AggregateCall(AggregateCall.Kind.COUNT, Expression.ONE, false, Expression.TRUE, Type.BIGINT);
    }

    /** The groups of {@link #rest}, with the {@link #modes} in their places. */
    Relation withModes() {
        int keyWidth = rest.keys().size();
        var columns = new ArrayList<>(Relations.columns(rest));
        Relation joined = rest;
        for (Map.Entry<Integer, SortKey> mode : modes.entrySet()) {
            Relation commonest = commonest(mode.getValue());
            List<Expression> added = Relations.shift(Relations.columns(commonest), Relations.width(joined));
            List<Expression> sameGroup = IntStream.range(0, keyWidth)
                    .mapToObj(key -> test(Function.NOT_DISTINCT, columns.get(key), added.get(key)))
                    .toList();
            joined = new Relation.Join(JoinKind.LEFT, joined, commonest, Expressions.and(sameGroup));
            columns.set(keyWidth + mode.getKey(), added.get(keyWidth));
        }
        return new Relation.Project(joined, columns);
    }

    /** Starts with a group's key and its commonest value. A group that has only NULLs has no row. */
    private Relation commonest(SortKey value) {
        int keyWidth = rest.keys().size();
        var counts = new Relation.Aggregate(
                rest.input(), Lists.concatenate(rest.keys(), List.of(value.value())), List.of(count()));
        List<Expression> columns = Relations.columns(counts);
        var ranked = new Relation.Rank(
                new Relation.Filter(counts, Expressions.not(test(Function.IS_NULL, columns.get(keyWidth)))),
                RankKind.ROW_NUMBER,
                columns.subList(0, keyWidth),
                List.of(
                        new SortKey(columns.getLast(), true, true),
                        new SortKey(columns.get(keyWidth), value.descending(), value.nullsFirst())));
        return new Relation.Filter(
                ranked, test(Function.EQUAL, Relations.columns(ranked).getLast(), Expression.ONE));
    }

    private static Expression test(Function function, Expression... arguments) {
        return new Expression.Call(function, List.of(arguments), Type.BOOLEAN);
    }
}
