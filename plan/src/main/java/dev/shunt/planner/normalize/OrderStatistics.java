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
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * An aggregation without those of the binder's windows that need not read a whole group at each write:
 *
 * <ul>
 *   <li>A percentile becomes an accumulator.
 *   <li>A mode is the first row of a ranking of each value's count.
 *   <li>An array of which only the first element is read is the first row of a ranking.
 *   <li>An array of distinct values is gathered from groups by the value.
 * </ul>
 *
 * <p>Safety: such a window lies directly under the aggregation, and its partitions are the groups. It gives its result to one row
 * of each, from which a MAX picks it up. So that MAX is the statistic of the window's argument over the group.
 *
 * @param rest has as many columns. In a percentile's place it has the MAX of the values, and in that of any other a count
 * @param percentiles by the position of their calls
 * @param apart likewise the others, which are computed beside the groups and joined to them
 */
record OrderStatistics(Relation.Aggregate rest, Map<Integer, Percentile> percentiles, Map<Integer, Statistic> apart) {
    /** @param onlyFirst whether its readers use nothing but its first element */
    record Statistic(WindowCall call, List<SortKey> order, boolean onlyFirst) {
        boolean canBeTakenOut() {
            return call.kind() == WindowCall.Kind.GATHER
                    ? onlyFirst || call.parameter().equals(true)
                    : call.kind().isForFirstRow() && call.type().kind().hasOrderedKeys() && order.size() == 1;
        }
    }

    /**
     * Empty if it has none that can be taken out.
     *
     * @param uses all that is computed from its columns
     */
    static Optional<OrderStatistics> of(Relation.Aggregate aggregate, List<Expression> uses) {
        var calls = new ArrayList<>(aggregate.calls());
        var percentiles = new TreeMap<Integer, Percentile>();
        var apart = new TreeMap<Integer, Statistic>();
        var taken = new BitSet();
        for (int index = 0; index < calls.size(); index++) {
            AggregateCall call = calls.get(index);
            if (!(find(aggregate, index, uses).filter(Statistic::canBeTakenOut).orElse(null)
                    instanceof Statistic found)) {
                continue;
            }
            if (found.call.kind() == WindowCall.Kind.MODE || found.call.kind() == WindowCall.Kind.GATHER) {
                apart.put(index, found);
                calls.set(index, count());
            } else {
                percentiles.put(
                        index, Percentile.of(found.call, found.order.getFirst().descending()));
                calls.set(index, max(found.call.argument()));
            }
            taken.or(Expressions.columns(call.argument()));
        }
        return taken.isEmpty()
                ? Optional.empty()
                : Optional.of(new OrderStatistics(
                        new Relation.Aggregate(without(taken, aggregate.input()), aggregate.keys(), List.copyOf(calls)),
                        percentiles,
                        apart));
    }

    private static Optional<Statistic> find(Relation.Aggregate aggregate, int index, List<Expression> uses) {
        AggregateCall call = aggregate.calls().get(index);
        if (call.kind() != AggregateCall.Kind.MAX
                || !call.filter().equals(Expression.TRUE)
                || !(call.argument() instanceof Expression.Column column)
                || aggregate.calls().stream()
                                .filter(other -> other.argument().equals(column))
                                .count()
                        > 1) {
            return Optional.empty();
        }
        for (Relation rows = aggregate.input(); rows instanceof Relation.Window window; rows = window.input()) {
            int position = column.index() - Relations.width(window.input());
            if (position >= 0) {
                boolean onlyFirst = uses.stream()
                        .allMatch(use -> readsOnlyFirst(use, aggregate.keys().size() + index));
                return Optional.of(new Statistic(window.calls().get(position), window.order(), onlyFirst))
                        .filter(_ -> Set.copyOf(window.partition()).equals(Set.copyOf(aggregate.keys())));
            }
        }
        return Optional.empty();
    }

    private static boolean readsOnlyFirst(Expression use, int array) {
        if (!(use instanceof Expression.Call call)) {
            return !Expressions.columns(use).get(array);
        }
        return (call.function() == Function.ELEMENT
                        && call.argument(0) instanceof Expression.Column
                        && call.argument(1) instanceof Expression.Constant(Long place, Type _)
                        && place == 1)
                || call.arguments().stream().allMatch(argument -> readsOnlyFirst(argument, array));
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

    /** The groups of {@link #rest}, with those that are computed {@link #apart} in their places. */
    Relation joined() {
        int keyWidth = rest.keys().size();
        var columns = new ArrayList<>(Relations.columns(rest));
        Relation joined = rest;
        for (Map.Entry<Integer, Statistic> each : apart.entrySet()) {
            Statistic wanted = each.getValue();
            Relation results = wanted.call.kind() == WindowCall.Kind.MODE
                    ? commonest(wanted)
                    : wanted.onlyFirst ? firstElement(wanted) : distinctElements(wanted);
            List<Expression> added = Relations.shift(Relations.columns(results), Relations.width(joined));
            List<Expression> sameGroup = IntStream.range(0, keyWidth)
                    .mapToObj(key -> test(Function.NOT_DISTINCT, columns.get(key), added.get(key)))
                    .toList();
            joined = new Relation.Join(JoinKind.LEFT, joined, results, Expressions.and(sameGroup));
            columns.set(keyWidth + each.getKey(), added.get(keyWidth));
        }
        return new Relation.Project(joined, columns);
    }

    /** These three give a group's key and its result. A group that has only NULLs may have no row. */
    private Relation commonest(Statistic mode) {
        int keyWidth = rest.keys().size();
        var counts = new Relation.Aggregate(rest.input(), withKeys(List.of(mode.call.argument())), List.of(count()));
        List<Expression> columns = Relations.columns(counts);
        boolean descending = mode.order.getFirst().descending();
        return first(
                counts,
                columns.subList(0, keyWidth),
                List.of(
                        new SortKey(columns.getLast(), true, true),
                        new SortKey(columns.get(keyWidth), descending, descending)),
                columns.get(keyWidth));
    }

    /** Each row brings an array of at least one element, or NULL. */
    private Relation firstElement(Statistic array) {
        return first(rest.input(), rest.keys(), array.order, array.call.argument());
    }

    /** The order of a DISTINCT aggregate has all its arguments. So rows that it ties bring equal arrays, of which one is kept anyway. */
    private Relation distinctElements(Statistic array) {
        int keyWidth = rest.keys().size();
        var values = new Relation.Aggregate(
                rest.input(), withKeys(SortKey.values(array.order)), List.of(max(array.call.argument())));
        List<Expression> columns = Relations.columns(values);
        Iterator<Expression> sortedBy = columns.listIterator(keyWidth);
        var window = new Relation.Window(
                values,
                columns.subList(0, keyWidth),
                SortKey.rewrite(array.order, _ -> sortedBy.next()),
                List.of(array.call.over(columns.getLast())));
        // It must not be taken out again.
        var results = new Relation.Project(window, Relations.columns(window));
        return new Relation.Aggregate(
                results, window.partition(), List.of(max(results.columns().getLast())));
    }

    private List<Expression> withKeys(List<Expression> more) {
        return Lists.concatenate(rest.keys(), more);
    }

    /** For each key, the first value that is not NULL. */
    private static Relation first(Relation rows, List<Expression> keys, List<SortKey> order, Expression value) {
        // Without a filter, the ranking can lie on the stack that has the rows.
        boolean isNeverNull = value instanceof Expression.Call call && call.function() == Function.ARRAY;
        var ranked = new Relation.Rank(
                isNeverNull ? rows : new Relation.Filter(rows, Expressions.not(test(Function.IS_NULL, value))),
                RankKind.ROW_NUMBER,
                keys,
                order);
        return new Relation.Project(
                new Relation.Filter(
                        ranked, test(Function.EQUAL, Relations.columns(ranked).getLast(), Expression.ONE)),
                Lists.concatenate(keys, List.of(value)));
    }

    private static AggregateCall count() {
        return new AggregateCall(AggregateCall.Kind.COUNT, Expression.ONE, false, Expression.TRUE, Type.BIGINT);
    }

    private static AggregateCall max(Expression value) {
        return new AggregateCall(
                AggregateCall.Kind.MAX,
                value,
                false,
                Expression.TRUE,
                value.type().unconstrained());
    }

    private static Expression test(Function function, Expression... arguments) {
        return new Expression.Call(function, List.of(arguments), Type.BOOLEAN);
    }
}
