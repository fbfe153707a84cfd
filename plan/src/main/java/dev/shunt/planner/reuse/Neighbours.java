package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.layout.Design;
import dev.shunt.planner.layout.GroupDesign;
import dev.shunt.planner.layout.Precedent;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Part;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the views that have a stake in the designs of others, and so must be laid out with them. Say an edit needs one more column in
 * an index. Unless its other readers move to the wider one, the rows would be kept twice. See journal/what-an-edit-reaches.md.
 */
public final class Neighbours {
    private final LiveState live;
    private final Set<StoreId> kept = new HashSet<>();

    /** Those that a design may replace, or that a changed view gives up. */
    private final Set<StoreId> disturbed = new HashSet<>();

    private final Set<String> views = new HashSet<>();
    private boolean keepsAll = true;

    /** @param changed the views whose definitions are new, other or gone */
    public Neighbours(LiveState live, List<Design> designs, Set<String> changed) {
        this.live = live;
        designs.forEach(this::consider);
        List<Label> inUse = live.labelsInUse();
        inUse.stream()
                .filter(label -> changed.contains(label.view()) && !kept.contains(label.store()))
                .forEach(label -> disturbed.add(label.store()));
        if (disturbed.isEmpty()) {
            return;
        }
        for (Label label : inUse) {
            if (disturbed.contains(label.store()) || isFedByDisturbed(live.store(label))) {
                views.add(label.view());
            }
        }
        var unownedChecks = new HashSet<>(disturbed);
        for (String view : live.viewNames()) {
            if (!changed.contains(view)
                    && (unownedChecks.removeAll(live.checksOf(view)) || readDisturbed(live.edgesOf(view)))) {
                views.add(view);
            }
        }
    }

    /** They may include some that have been laid out already. */
    public Set<String> views() {
        return views;
    }

    /** Whether a live store has all that each design needs. */
    public boolean keepsAll() {
        return keepsAll;
    }

    private void consider(Design design) {
        switch (design) {
            case GroupDesign groups ->
                KeepGroups.holderOf(groups, live)
                        .ifPresentOrElse(holder -> keep(groups, holder), () -> keepsAll = false);
            case RowDesign rows ->
                KeepRows.holderOf(rows, live).ifPresentOrElse(holder -> kept.add(holder.store()), () -> replace(rows));
        }
    }

    /** Groups gain accumulators in place, which concerns no reader. But their inputs must then be laid out. */
    private void keep(GroupDesign groups, Label holder) {
        kept.add(holder.store());
        if (groups.stands() && StandingStores.columnsOf(groups, holder).isEmpty()) {
            views.add(holder.view());
        }
    }

    private void replace(RowDesign rows) {
        keepsAll = false;
        for (Label narrower : live.holdingRowsOf(rows)) {
            disturbed.add(narrower.store());
            views.add(narrower.view());
        }
        rows.indexed().stream()
                .flatMap(wanted -> live.indexesLike(wanted).stream()
                        .filter(index -> index.rows().unfiltered().equals(wanted.unfiltered())))
                .map(Precedent.LiveIndex::store)
                .forEach(disturbed::add);
    }

    private boolean isFedByDisturbed(Store store) {
        return Part.of(store).stream()
                .anyMatch(part -> readDisturbed(live.circuit().edgesInto(part)));
    }

    private boolean readDisturbed(List<Edge> edges) {
        return edges.stream().flatMap(edge -> edge.input().stores().stream()).anyMatch(disturbed::contains);
    }
}
