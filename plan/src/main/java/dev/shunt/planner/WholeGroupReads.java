package dev.shunt.planner;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.Home;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the new stores of a plan for which one write reads a whole group, though it may change only one row of the result. */
public final class WholeGroupReads {
    private static final Set<Function> INEQUALITIES =
            EnumSet.of(Function.LESS, Function.LESS_OR_EQUAL, Function.GREATER, Function.GREATER_OR_EQUAL);

    private final Map<StoreId, Store> stores;
    private final Map<StoreId, Set<StoreId>> tables = new HashMap<>();

    private WholeGroupReads(Plan plan) {
        stores = plan.next().dataflow().storesById();
    }

    /** A sentence for each view and cause. The planner knows no sizes, so it says so of small groups too. */
    public static List<String> inWords(Plan plan) {
        var finder = new WholeGroupReads(plan);
        Set<StoreId> forks = plan.transition().stores().stream()
                .filter(store -> store.forkOf().isPresent())
                .map(Store::id)
                .collect(Collectors.toSet());
        return new TreeMap<>(plan.work())
                .entrySet().stream()
                        .flatMap(work -> work.getValue().stores().stream()
                                .filter(id -> !forks.contains(id))
                                .flatMap(id -> finder.causeIn(finder.stores.get(id)).stream())
                                .distinct()
                                .map(cause -> cause.formatted(work.getKey())))
                        .toList();
    }

    private Optional<String> causeIn(Store store) {
        if (store instanceof Store.Ranking ranking && gathersRows(ranking)) {
            return Optional.of(
                    "%s gathers each group's rows in order, as for string_agg, and reads them all when one changes. Keep those groups small.");
        }
        if (store instanceof Store.Derived derived
                && !(store instanceof Store.Check)
                && derived.inputs().stream().anyMatch(input -> meetsOwnTotals(input.flow()))) {
            return Optional.of(
                    "%s joins rows to a total of their own group, as NTILE and a sum over a whole partition do. A write works through all rows of its group. Keep those groups small.");
        }
        boolean pairsAll = store instanceof Store.Derived derived
                && !(store instanceof Store.Check)
                && derived.inputs().stream()
                        .anyMatch(input -> input.flow().source() instanceof Source.Joined join && triesAllRows(join));
        return Optional.of(
                        "%s has a join that compares each written row with all rows of its key. If a key has many, give it both a lower and an upper bound.")
                .filter(_ -> pairsAll);
    }

    /** A copy meets each total once for each shard, however many rows there are. */
    private boolean meetsOwnTotals(Flow flow) {
        return switch (flow.source()) {
            case Source.Joined join ->
                meetsOwnTotals(join.left(), join.right()) || meetsOwnTotals(join.right(), join.left());
            case Source.LookedUp join ->
                !isDemand(stores.get(join.rows().store()))
                        && join.lookups().stream().anyMatch(lookup -> meetsOwnTotals(join.rows(), lookup.side()));
            case Source.Unit _, Source.Stored _, Source.FedValues _ -> false;
        };
    }

    private boolean meetsOwnTotals(Source.Side rows, Source.Side other) {
        Store store = stores.get(rows.store());
        return totalsIn(other)
                .filter(totals -> store instanceof Store.Index
                        || store instanceof Store.Ranking
                        || store.keyColumns().size() > totals.keyWidth()
                        || (store instanceof Store.Table && totals.keyWidth() > 0))
                .anyMatch(totals -> tablesOf(store.id()).containsAll(tablesOf(totals.id())));
    }

    /** The groups of which a side, or the copy that it is of, shows a count or a sum. An extreme seldom changes. */
    private Stream<Store.Groups> totalsIn(Source.Side side) {
        return switch (stores.get(side.store())) {
            case Store.Groups groups ->
                Stream.of(groups)
                        .filter(_ -> side.columns().stream()
                                .flatMapToInt(column -> Expressions.columns(column).stream())
                                .filter(column -> column >= groups.keyWidth())
                                .anyMatch(column -> !groups.accumulators()
                                        .get(column - groups.keyWidth())
                                        .kind()
                                        .keepsValues()));
            case Store.Index copy ->
                copy.inputs().stream()
                        .flatMap(input -> input.flow().source() instanceof Source.LookedUp join
                                        && isDemand(stores.get(join.rows().store()))
                                ? join.lookups().stream().limit(1)
                                : Stream.empty())
                        .flatMap(lookup -> totalsIn(lookup.side()));
            case Store _ -> Stream.empty();
        };
    }

    private static boolean isDemand(Store store) {
        return store instanceof Store.Groups groups
                && groups.inputs().stream()
                        .anyMatch(input ->
                                Home.keyOf(input.flow().columns().getFirst()).isPresent());
    }

    /** The tables that a store's rows come from, without those that they only look up. */
    private Set<StoreId> tablesOf(StoreId id) {
        Set<StoreId> found = tables.get(id);
        if (found == null) {
            found = stores.get(id) instanceof Store.Derived derived
                    ? derived.inputs().stream()
                            .flatMap(input -> input.flow().source() instanceof Source.LookedUp join
                                    ? Stream.of(join.rows().store())
                                    : input.flow().source().stores())
                            .flatMap(source -> tablesOf(source).stream())
                            .collect(Collectors.toSet())
                    : Set.of(id);
            tables.put(id, found);
        }
        return found;
    }

    /** Distinct values are gathered from groups, and are mostly few. */
    private static boolean gathersRows(Store.Ranking ranking) {
        return ranking.window().stream()
                .flatMap(window -> window.calls().stream())
                .anyMatch(call -> call.kind().isForFirstRow() && !Objects.equals(call.parameter(), true));
    }

    private boolean triesAllRows(Source.Joined join) {
        int leftWidth = join.left().columns().size();
        return Stream.of(join.left(), join.right())
                        .allMatch(side -> mayHaveManyRows(stores.get(side.store()), join.keyWidth()))
                && Expressions.conjuncts(join.condition()).stream()
                        .anyMatch(conjunct -> conjunct instanceof Expression.Call test
                                && INEQUALITIES.contains(test.function())
                                && Expressions.columns(test).nextSetBit(0) < leftWidth
                                && Expressions.columns(test).length() > leftWidth);
    }

    /** An index whose key is longer than the join's is sorted by spans. */
    private static boolean mayHaveManyRows(Store side, int keyWidth) {
        return side instanceof Store.Index
                ? side.keyColumns().size() == keyWidth
                : side.keyColumns().size() > keyWidth;
    }
}
