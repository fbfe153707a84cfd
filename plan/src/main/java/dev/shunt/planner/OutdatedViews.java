package dev.shunt.planner;

import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.Type;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What was planned under other semantics in a way that it would not be now. It is found by planning the
 * same text again, with none of the {@link SettledViews}.
 *
 * @param stores those that must not be used any more
 */
public record OutdatedViews(List<String> views, Set<StoreId> stores) {
    public static final OutdatedViews NONE = new OutdatedViews(List.of(), Set.of());

    /** A version's own text is planned again only with these. Nothing was edited, so nothing is refreshed for that. */
    public static final PlanOptions OPTIONS = new PlanOptions(true, false, false, Optional.empty());

    public static OutdatedViews of(GraphVersion version, Planner planner, int firstFreeNumber) {
        Plan plan = planner.plan(version, version.sources(), OPTIONS, firstFreeNumber);
        List<String> views = plan.tables().stream()
                .map(TableChange::name)
                .filter(version.views()::containsKey)
                .toList();
        Map<StoreId, Store> all = version.dataflow().storesById();
        var stores = new LinkedHashSet<StoreId>();
        for (String view : views) {
            Catalog.Readable planned = plan.next().catalog().relations().get(view);
            version.catalog()
                    .relations()
                    .get(view)
                    .stores()
                    .filter(store -> all.get(store) instanceof Store.Derived
                            && (planned == null || planned.stores().noneMatch(store::equals)))
                    .forEach(stores::add);
        }
        return new OutdatedViews(views, stores);
    }

    /** Before semantics were recorded, a patch could leave rows that differed only in padding. Nothing says if one did. */
    public static List<StoreId> perhapsPatchedWrongly(GraphVersion version) {
        return version.dataflow().stores().stream()
                .filter(store -> version.number() > 1 && holdsPaddedText(store))
                .map(Store::id)
                .toList();
    }

    private static boolean holdsPaddedText(Store store) {
        return store instanceof Store.Derived derived
                && derived.inputs().stream()
                        .flatMap(input -> input.flow().columns().stream())
                        .anyMatch(column -> column.type().kind() == Type.Kind.CHAR);
    }
}
