package dev.shunt.planner;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import java.util.EnumSet;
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
        boolean pairsAll = store instanceof Store.Derived derived
                && !(store instanceof Store.Check)
                && derived.inputs().stream()
                        .anyMatch(input -> input.flow().source() instanceof Source.Joined join && triesAllRows(join));
        return Optional.of(
                        "%s has a join that compares each written row with all rows of its key. If a key has many, give it both a lower and an upper bound.")
                .filter(_ -> pairsAll);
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
