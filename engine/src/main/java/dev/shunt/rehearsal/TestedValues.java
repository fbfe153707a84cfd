package dev.shunt.rehearsal;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.planner.GraphVersion;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a dataflow tests of each base column, however many stores lie between the two. Rows are drawn from this, so that
 * most pass its filters and some fall just outside.
 */
final class TestedValues {
    /** A column of a store. For a table, it is a slot. */
    record StoredColumn(StoreId store, int position) {}

    /**
     * The tests of one column.
     * @param filters the conjuncts that read nothing else, each over a row of one column
     * @param edited those of the filters that only one of two versions has
     */
    record Tests(Set<Expression.Constant> constants, Set<Expression> filters, Set<Expression> edited) {
        Tests() {
            this(new LinkedHashSet<>(), new LinkedHashSet<>(), new LinkedHashSet<>());
        }

        private Tests along(Tests other) {
            var both = new Tests();
            for (Tests version : List.of(this, other)) {
                both.constants.addAll(version.constants);
                both.filters.addAll(version.filters);
            }
            both.filters.stream()
                    .filter(filter -> filters.contains(filter) != other.filters.contains(filter))
                    .forEach(both.edited::add);
            return both;
        }
    }

    private static final Set<Function> MATCHING = EnumSet.of(
            Function.IN, Function.NOT_DISTINCT, Function.NULLIF, Function.LIKE, Function.ILIKE, Function.STARTS_WITH);

    private final Map<StoreId, Store> stores;
    /** Whether a column is traced back only as far as a total or a rank. */
    private final boolean endsAtTotals;

    private final Map<StoredColumn, Set<StoredColumn>> origins = new HashMap<>();
    private final Map<StoredColumn, Tests> tests = new HashMap<>();

    TestedValues(Dataflow dataflow) {
        this(dataflow, false);
    }

    private TestedValues(Dataflow dataflow, boolean endsAtTotals) {
        this.stores = dataflow.storesById();
        this.endsAtTotals = endsAtTotals;
    }

    /** By slot. In a first build, no filter counts as edited. */
    static Map<StoredColumn, Tests> of(Excerpt excerpt, GraphVersion live, GraphVersion next) {
        Map<StoredColumn, Tests> after = of(excerpt.after(), next.catalog(), false);
        if (live.views().isEmpty()) {
            return after;
        }
        Map<StoredColumn, Tests> before = of(excerpt.before(), live.catalog(), false);
        var both = new HashMap<>(before);
        both.putAll(after);
        both.replaceAll(
                (slot, _) -> before.getOrDefault(slot, new Tests()).along(after.getOrDefault(slot, new Tests())));
        return both;
    }

    /** What either version tests of counts, sums and ranks. */
    static Map<StoredColumn, Tests> ofTotals(Excerpt excerpt, GraphVersion live, GraphVersion next) {
        var both = new HashMap<>(of(excerpt.after(), next.catalog(), true));
        of(excerpt.before(), live.catalog(), true).forEach((column, tests) -> both.merge(column, tests, Tests::along));
        Set<StoreId> tables = excerpt.transition().stores().stream()
                .filter(Store.Table.class::isInstance)
                .map(Store::id)
                .collect(Collectors.toSet());
        both.keySet().removeIf(column -> tables.contains(column.store));
        return both;
    }

    /** The slots of base tables that the first so many columns of a store's key are computed from. */
    Set<StoredColumn> ofKey(Store store, int width) {
        return store.keyColumns().stream()
                .limit(width)
                .flatMap(position -> originsOf(new StoredColumn(store.id(), position)).stream())
                .collect(Collectors.toSet());
    }

    /** What the dataflow's inputs test, and those flows of the catalog that read it. */
    private static Map<StoredColumn, Tests> of(Dataflow dataflow, Catalog catalog, boolean endsAtTotals) {
        var tested = new TestedValues(dataflow, endsAtTotals);
        for (Store store : dataflow.stores()) {
            if (store instanceof Store.Derived derived) {
                derived.inputs().forEach(input -> tested.note(input.flow()));
            }
        }
        new TreeMap<>(catalog.relations())
                .values().stream()
                        .flatMap(readable -> readable.flows().stream())
                        .filter(flow -> flow.source().stores().allMatch(tested.stores::containsKey))
                        .forEach(tested::note);
        return tested.tests;
    }

    private void note(Flow flow) {
        noteFilter(flow.filter(), flow.source());
        flow.columns().forEach(column -> note(column, flow.source()));
        if (flow.source() instanceof Source.LookedUp lookedUp) {
            noteFilter(lookedUp.filter(), lookedUp);
            lookedUp.sides().forEach(side -> noteFilter(side.filter(), new Source.Stored(side.store())));
        }
        if (flow.source() instanceof Source.Joined join) {
            noteFilter(join.condition(), join);
            noteFilter(join.left().filter(), new Source.Stored(join.left().store()));
            noteFilter(join.right().filter(), new Source.Stored(join.right().store()));
        }
    }

    private void noteFilter(Expression filter, Source source) {
        note(filter, source);
        for (Expression conjunct : Expressions.conjuncts(filter)) {
            if (Expressions.columns(conjunct).cardinality() == 1 && !looksForFailure(conjunct)) {
                originsOf(conjunct, source)
                        .forEach(slot -> testsOf(slot).filters.add(Expressions.remap(conjunct, _ -> 0)));
            }
        }
    }

    /** As an index that feeds a check may. A row that passes makes its view fail. */
    private static boolean looksForFailure(Expression filter) {
        return filter instanceof Expression.Call call
                && (call.function() == Function.FAILURE_OF
                        || call.arguments().stream().anyMatch(TestedValues::looksForFailure));
    }

    private Tests testsOf(StoredColumn slot) {
        return tests.computeIfAbsent(slot, _ -> new Tests());
    }

    private void note(Expression expression, Source source) {
        if (!(expression instanceof Expression.Call call)) {
            return;
        }
        if (call.function().comparison() || MATCHING.contains(call.function())) {
            for (Expression argument : call.arguments()) {
                if (argument instanceof Expression.Constant constant && constant.value() != null) {
                    originsOf(call, source)
                            .forEach(slot -> testsOf(slot).constants.add(constant));
                }
            }
        }
        call.arguments().forEach(argument -> note(argument, source));
    }

    /** The slots of base tables that the expression is computed from. */
    Set<StoredColumn> originsOf(Expression expression, Source source) {
        var found = new HashSet<StoredColumn>();
        Expressions.columns(expression).stream().forEach(column -> found.addAll(originsOf(source, column)));
        return found;
    }

    private Set<StoredColumn> originsOf(Source source, int column) {
        return switch (source) {
            case Source.Unit _, Source.FedValues _ -> Set.of();
            case Source.Stored(StoreId store) -> originsOf(new StoredColumn(store, column));
            case Source.LookedUp lookedUp -> originsOf(lookedUp.sides(), column);
            case Source.Joined join -> originsOf(List.of(join.left(), join.right()), column);
        };
    }

    private Set<StoredColumn> originsOf(List<Source.Side> sides, int column) {
        Source.Side first = sides.getFirst();
        return column < first.columns().size()
                ? originsOf(first.columns().get(column), new Source.Stored(first.store()))
                : originsOf(
                        sides.subList(1, sides.size()), column - first.columns().size());
    }

    private Set<StoredColumn> originsOf(StoredColumn column) {
        if (!(stores.get(column.store) instanceof Store.Derived store)
                || (endsAtTotals && isTotal(store, column.position))) {
            return Set.of(column);
        }
        Set<StoredColumn> found = origins.get(column);
        if (found == null) {
            found = new HashSet<>();
            for (StoreInput input : store.inputs()) {
                int given = positionIn(input, store, column.position);
                if (given >= 0 && given < input.flow().columns().size()) {
                    found.addAll(originsOf(
                            input.flow().columns().get(given), input.flow().source()));
                }
            }
            origins.put(column, found);
        }
        return found;
    }

    private static boolean isTotal(Store.Derived store, int position) {
        return switch (store) {
            case Store.Groups groups ->
                position >= groups.keyWidth()
                        && !groups.accumulators()
                                .get(position - groups.keyWidth())
                                .kind()
                                .keepsValues();
            case Store.Ranking ranking ->
                ranking.inputs().stream()
                        .allMatch(input -> position >= input.flow().columns().size());
            case Store.Index _, Store.Check _, Store.Output _ -> false;
        };
    }

    /** Negative for an accumulator that the input leaves alone. */
    private static int positionIn(StoreInput input, Store store, int position) {
        if (!(store instanceof Store.Groups groups) || position < groups.keyWidth()) {
            return position;
        }
        int index = input.accumulators()
                .indexOf(groups.accumulators().get(position - groups.keyWidth()).id());
        return index < 0 ? -1 : groups.keyWidth() + index;
    }
}
