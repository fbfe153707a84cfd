package dev.shunt.planner;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Grants;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.reuse.Label;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Carries a plan over to a later version than the one that it was made from. What lies in its {@link PlanFootprint} is taken
 * from the plan, and all else from that version.
 *
 * <p>Safety: no migration that overlaps the plan may have swapped in between. Then all that the plan reads is still as it
 * was planned against, so its stores and views give the rows that they would have. And whatever reads something that the
 * plan changes is still as the planner saw it, so it is either in the footprint or was found to need no change.
 *
 * @param edits of the definitions' text
 */
public record Rebase(Plan plan, PlanFootprint footprint, List<DefinitionEdit> edits) {
    /** One plan from that version for all these, only to be read from or shown. It may keep state that nothing needs. */
    public static Plan together(List<Rebase> all, GraphVersion live) {
        Dataflow transition = live.dataflow();
        GraphVersion next = live;
        for (Rebase each : all) {
            transition = each.transitionOver(transition);
            next = each.next(next, each::merged);
        }
        return new Plan(
                all.stream().flatMap(each -> each.plan.tables().stream()).toList(), transition, next, 0, Map.of());
    }

    /** A dataflow, which may have other transitions in it, with this one too. */
    public Dataflow transitionOver(Dataflow dataflow) {
        return overlay(dataflow, plan.transition());
    }

    /** The dataflow after a swap, before anything is freed that the plan itself does not free. */
    public Dataflow nextOver(Dataflow live) {
        return overlay(live, plan.next().dataflow());
    }

    /**
     * The version that a swap makes live. It retains what the plan was asked to, and frees all else that is not needed.
     *
     * @param pinned the stores that other running migrations use
     */
    public GraphVersion swappedInto(GraphVersion live, Set<StoreId> pinned) {
        return swappedInto(live, pinned, this::merged);
    }

    /** @param merging gives the live files with the edits in them. It is called only if the plan was made from an earlier version */
    public GraphVersion swappedInto(GraphVersion live, Set<StoreId> pinned, UnaryOperator<List<SourceFile>> merging) {
        return next(live, merging).pruned(plan.next().retainsPrior() ? List.of(live) : List.of(), pinned);
    }

    /** The tables after a swap, without the views. */
    public Catalog tablesOver(Catalog live) {
        return new Catalog(overlay(live.tables(), plan.next().catalog().tables()), Map.of());
    }

    /** Whether the plan was made from this version, so that its own files, as they were written, are the next. */
    public boolean isPlannedFrom(GraphVersion live) {
        return plan.next().number() == live.number() + 1;
    }

    private GraphVersion next(GraphVersion live, UnaryOperator<List<SourceFile>> merging) {
        GraphVersion own = plan.next();
        return new GraphVersion(
                live.number() + 1,
                isPlannedFrom(live) ? own.sources() : merging.apply(live.sources()),
                new Catalog(
                        overlay(live.catalog().tables(), own.catalog().tables()),
                        overlay(live.catalog().relations(), own.catalog().relations()),
                        new Grants(overlay(
                                live.catalog().grants().byName(),
                                own.catalog().grants().byName()))),
                nextOver(live.dataflow()),
                labels(live),
                overlay(live.views(), own.views()),
                own.retainMillis());
    }

    private List<SourceFile> merged(List<SourceFile> live) {
        return edits.isEmpty() ? live : new GraphText(GraphText.mended(live)).with(edits);
    }

    private <V> Map<String, V> overlay(Map<String, V> live, Map<String, V> own) {
        var merged = new LinkedHashMap<>(live);
        footprint.changed().forEach(name -> merged.compute(name, (_, _) -> own.get(name)));
        return merged;
    }

    private List<Label> labels(GraphVersion live) {
        var labels = new LinkedHashMap<StoreId, Label>();
        live.labels().stream()
                .filter(label -> !footprint.owns(label.store()))
                .forEach(label -> labels.put(label.store(), label));
        for (Label own : plan.next().labels()) {
            Label old = labels.get(own.store());
            // A store that stays as it is may be put down to another view, if its first is renamed or dropped.
            if (footprint.owns(own.store())
                    || (old != null && footprint.changed().contains(old.view()) && old.hasContentsOf(own))) {
                labels.put(own.store(), own);
            }
        }
        return List.copyOf(labels.values());
    }

    private Dataflow overlay(Dataflow live, Dataflow own) {
        var stores = new LinkedHashMap<StoreId, Store>();
        // The plan's order comes first, so that with nothing else going on this is the plan's own dataflow.
        own.stores().forEach(store -> stores.put(store.id(), store));
        Map<StoreId, Store> liveStores = live.storesById();
        stores.keySet().removeIf(id -> !footprint.owns(id) && !liveStores.containsKey(id));
        live.stores().stream()
                .filter(store -> !footprint.owns(store.id()))
                .forEach(store -> stores.put(store.id(), store));
        var ordered = new LinkedHashMap<StoreId, Store>();
        stores.keySet().forEach(id -> addAfterInputs(id, stores, ordered));
        return new Dataflow(List.copyOf(ordered.values()));
    }

    private static void addAfterInputs(StoreId id, Map<StoreId, Store> stores, Map<StoreId, Store> ordered) {
        if (!ordered.containsKey(id)) {
            Downstream.originsOf(stores.get(id)).forEach(input -> addAfterInputs(input, stores, ordered));
            ordered.put(id, stores.get(id));
        }
    }
}
