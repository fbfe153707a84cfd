package dev.shunt.planner;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.planner.normalize.NormalView;
import dev.shunt.planner.reuse.Label;
import dev.shunt.planner.wiring.Part;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the views that an edit must have designed again. All others go on being read as they are.
 *
 * <p>Safety: as for {@link SettledViews}, a view's live flows and checks are right for as long as it has the normal form, the
 * types and the hazards under which they were made. So leaving a view out can only cost a chance to share state. To keep
 * that chance, an edit also reaches its {@link dev.shunt.planner.reuse.Neighbours}.
 */
final class Reach {
    private final GraphVersion live;
    private final Map<StoreId, Store> stores;
    private final Map<StoreId, Label> labels;
    private final List<NormalView> views;
    /** With the views that are dropped. */
    private final Set<String> changed;

    Reach(GraphVersion live, Map<StoreId, Label> labels, Map<String, Catalog.Writable> tables, List<NormalView> views) {
        this.live = live;
        this.stores = live.dataflow().storesById();
        this.labels = labels;
        this.views = views;
        Set<String> belowAlteredTables = readersOf(tables.keySet().stream()
                .filter(name -> !tables.get(name).equals(live.catalog().tables().get(name)))
                .collect(Collectors.toSet()));
        changed = new HashSet<>(live.views().keySet());
        for (NormalView view : views) {
            if (isAsBuilt(view) && !belowAlteredTables.contains(view.name())) {
                changed.remove(view.name());
            } else {
                changed.add(view.name());
            }
        }
    }

    /** The views that are new or dropped, or have another text, form or hazard. */
    Set<String> changed() {
        return changed;
    }

    Set<String> all() {
        return Stream.concat(changed.stream(), live.views().keySet().stream()).collect(Collectors.toSet());
    }

    boolean editsSomeAndDropsNone() {
        return !changed.isEmpty()
                && views.stream().filter(view -> changed.contains(view.name())).count() == changed.size();
    }

    /**
     * The version, in which the other views have their very flows and labels. Ones that only mean the same would put them into
     * the plan's footprint, and so in the way of other migrations.
     */
    GraphVersion leavingTheRest(GraphVersion next, Set<String> reached) {

        Set<StoreId> unmoved = next.dataflow().stores().stream()
                .filter(store -> stores.containsKey(store.id()) && keepsPositions(stores.get(store.id()), store))
                .map(Store::id)
                .collect(Collectors.toSet());
        var relations = new LinkedHashMap<>(next.catalog().relations());
        for (String view : next.views().keySet()) {
            Catalog.Readable old = live.catalog().relations().get(view);
            Set<StoreId> read = relations.get(view).stores().collect(Collectors.toSet());
            if (!reached.contains(view)
                    && unmoved.containsAll(read)
                    && old.stores().collect(Collectors.toSet()).equals(read)) {
                relations.put(view, old);
            }
        }
        return new GraphVersion(
                next.number(),
                next.sources(),
                new Catalog(next.catalog().tables(), relations),
                next.dataflow(),
                next.labels().stream().map(label -> withOwner(label, reached)).toList(),
                next.views(),
                next.retainMillis());
    }

    /** Accumulators may come or go at the end. */
    private static boolean keepsPositions(Store before, Store after) {
        List<Part> old = Part.of(before);
        List<Part> now = Part.of(after);
        int common = Math.min(old.size(), now.size());
        return old.subList(0, common).equals(now.subList(0, common));
    }

    private Label withOwner(Label label, Set<String> reached) {
        Label old = labels.get(label.store());
        return old == null || reached.contains(old.view()) || !live.views().containsKey(old.view())
                ? label
                : label.of(old.view());
    }

    /** The live checks of a view's own hazards, for each that has one. */
    List<StoreId> checksOf(NormalView view) {
        List<StoreId> checks = live.catalog().relations().get(view.name()).checks();
        return view.hazards().stream()
                .map(NormalView.Hazard::checkId)
                .flatMap(id -> checks.stream()
                        .filter(check -> labels.get(check).id().equals(id))
                        .limit(1))
                .toList();
    }

    private boolean isAsBuilt(NormalView view) {
        ViewDigest digest = live.views().get(view.name());
        return ViewDigest.of(view).equals(digest)
                && live.catalog()
                        .relations()
                        .get(view.name())
                        .fields()
                        .equals(view.definition().fields())
                && live.catalog()
                        .relations()
                        .get(view.name())
                        .index()
                        .equals(view.definition().index())
                && checksOf(view).size() == view.hazards().size();
    }

    private Set<String> readersOf(Set<String> names) {
        var readers = new HashSet<String>();
        for (NormalView view : views) {
            if (!Collections.disjoint(names, view.inputs()) || !Collections.disjoint(readers, view.inputs())) {
                readers.add(view.name());
            }
        }
        return readers;
    }
}
