package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.layout.Design;
import dev.shunt.planner.layout.GroupDesign;
import dev.shunt.planner.layout.RowDesign;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.LookupTree;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Port;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/** Gives each design a real store, after those that it reads. */
public final class Placer {
    private final ReuseState reuse;
    private final Predicate<Design> isBuiltAnew;
    private final Map<StoreId, Design> designs = new HashMap<>();
    private final Map<StoreId, PlacedStore> placements = new HashMap<>();

    /** Some stores are built anew, whatever is live. Those of the views that are not laid out stay theirs. */
    public Placer(
            LiveState live,
            Collection<Store.Table> tables,
            List<Design> all,
            Predicate<String> isLaidOut,
            Predicate<Design> isBuiltAnew,
            Abstentions abstentions,
            int featureLevel,
            IntSupplier numbers) {
        this.reuse = new ReuseState(live, abstentions, featureLevel, numbers);
        this.isBuiltAnew = isBuiltAnew;
        for (Store.Table table : tables) {
            reuse.circuit().put(table);
            reuse.circuit().connect(Part.whole(table.id()), List.of());
        }
        live.labelsInUse().stream()
                .filter(label -> !isLaidOut.test(label.view()))
                .forEach(label -> reuse.claim(label.store()));
        for (Design design : all) {
            designs.put(design.shape().id(), design);
            holderOf(design).ifPresent(label -> reuse.claim(label.store()));
        }
        all.forEach(design -> place(design.shape().id()));
    }

    /** The real store for a placeholder. */
    public StoreId bind(StoreId store) {
        return designs.containsKey(store) ? place(store).store() : store;
    }

    /** The same edges, over real stores. */
    public List<Edge> bind(List<Edge> edges) {
        return edges.stream()
                .map(edge -> edge.map(
                        this::bind, expression -> Port.move(expression, port -> bind(edge.storeAt(port), port))))
                .map(LookupTree::trimmed)
                .toList();
    }

    /** The dataflows that serve these bound readers and checks, and if asked, keep the live state fresh too. */
    public Transition transition(
            Map<String, List<Edge>> readers,
            Collection<StoreId> checks,
            Set<String> edited,
            Set<String> refreshed,
            boolean retain,
            int featureLevel) {
        return new Transition(reuse, readers, checks, edited, refreshed, retain, featureLevel);
    }

    /** Present if these readers, which may be only some of the views, need no transition. */
    public Optional<Rereading> rereading(Map<String, List<Edge>> readers, Collection<StoreId> checks) {
        return Rereading.of(reuse, readers, checks);
    }

    private Port bind(StoreId store, Port port) {
        return designs.containsKey(store) ? new Port(port.side(), place(store).column(port.column())) : port;
    }

    private Optional<Label> holderOf(Design design) {
        return switch (design) {
            case GroupDesign groups -> KeepGroups.holderOf(groups, reuse.live());
            case RowDesign rows -> KeepRows.holderOf(rows, reuse.live());
        };
    }

    private PlacedStore place(StoreId placeholder) {
        PlacedStore placement = placements.get(placeholder);
        if (placement == null) {
            placement = place(designs.get(placeholder));
            placements.put(placeholder, placement);
        }
        return placement;
    }

    private PlacedStore place(Design design) {
        if (design.stands()) {
            PlacedStore live = StandingStores.place(design, reuse.live());
            return design instanceof RowDesign rows ? StackCalls.addTo(live, rows, reuse.circuit()) : live;
        }
        boolean anew = isBuiltAnew.test(design);
        return switch (design) {
            case GroupDesign groups -> {
                var wanted = new WantedGroups(
                        groups,
                        groups.columns().stream()
                                .map(column -> bind(column.edges()))
                                .toList(),
                        reuse);
                yield anew
                        ? new GroupAssembly(wanted).create(false)
                        : ReuseRules.apply(ReuseRules.FOR_GROUPS, wanted, reuse);
            }
            case RowDesign rows -> {
                var wanted = new WantedRows(rows, bind(rows.edges()), reuse);
                PlacedStore placed = anew ? wanted.build() : ReuseRules.apply(ReuseRules.FOR_ROWS, wanted, reuse);
                yield StackCalls.addTo(placed, rows, reuse.circuit());
            }
        };
    }
}
