package dev.shunt.planner.tables;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Refusal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/**
 * Adds the work on tables to a plan whose views were planned as if every table had its rows already.
 *
 * <pre>
 * live table --+--> check: the rows that do not fit
 *              +--> index that {@linkplain Store.Index#becomes becomes} the new table --> the views' new state
 * </pre>
 *
 * Both are derived stores, so they are backfilled, saved, held and caught up as any other. A table that keeps its store has only the check.
 */
public final class RefitPlanning {
    /** The feature level from which every voter voids a swap that comes before a check of all writes. */
    public static final int LEVEL = 6;

    private RefitPlanning() {}

    public static Refusal tooNew(Refit refit, int featureLevel) {
        return new Refusal(("This change of %s needs feature level %d, and the cluster is at %d. Nothing was changed."
                        + " Start all nodes with the new release, and end any hold with shunt upgrade --finish.")
                .formatted(refit.table().definition().name(), LEVEL, featureLevel));
    }

    public static Plan addTo(Plan plan, List<Refit> refits) {
        if (refits.isEmpty()) {
            return plan;
        }
        var numbers = new AtomicInteger(plan.nextFreeNumber());
        var stores = new LinkedHashMap<StoreId, Store>();
        plan.transition().stores().stream()
                .filter(Store.Table.class::isInstance)
                .forEach(table -> stores.put(table.id(), table));
        var work = new LinkedHashMap<String, Plan.Work>();
        for (Refit refit : refits) {
            List<Store.Derived> own = refit.stores(numbers::getAndIncrement);
            own.forEach(store -> stores.putLast(store.id(), store));
            StoreId table = refit.table().store().id();
            work.put(
                    refit.table().definition().name(),
                    new Plan.Work(
                            new Dataflow(List.copyOf(own))
                                    .fills().stream().sorted().toList(),
                            own.stream().map(Store::id).toList(),
                            own.stream()
                                    .filter(store -> store instanceof Store.Check
                                            || store.id().equals(table))
                                    .map(Store::id)
                                    .toList()));
        }
        plan.transition().stores().forEach(store -> stores.putIfAbsent(store.id(), store));
        work.putAll(plan.work());
        return new Plan(plan.tables(), new Dataflow(List.copyOf(stores.values())), plan.next(), numbers.get(), work);
    }

    static List<StoreInput> filled(Flow flow, int fill) {
        return List.of(new StoreInput(flow, List.of(), OptionalInt.of(fill)));
    }

    /** The stores that report a row which keeps a table from its next definition. */
    public static Set<StoreId> checksOf(Plan plan) {
        return plan.work().entrySet().stream()
                .filter(work -> plan.next().catalog().tables().containsKey(work.getKey()))
                .flatMap(work -> work.getValue().checks().stream())
                .collect(Collectors.toSet());
    }

    /** The live tables whose rows a plan tests or copies. */
    public static Set<StoreId> tablesReadBy(Plan plan) {
        Set<StoreId> checks = checksOf(plan);
        if (checks.isEmpty()) {
            return Set.of();
        }
        Map<StoreId, Store> stores = plan.transition().storesById();
        return Downstream.withOrigins(checks, plan.transition()).stream()
                .filter(store -> stores.get(store) instanceof Store.Table)
                .collect(Collectors.toSet());
    }
}
