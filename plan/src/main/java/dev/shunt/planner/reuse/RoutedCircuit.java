package dev.shunt.planner.reuse;

import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Stores;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** A circuit as the shards can run it: with the copies, demand and referrers that its lookups need. */
final class RoutedCircuit {
    private final Circuit plain;
    private final LiveState live;
    private final CopyPlacer copies;
    private final boolean untilSwap;
    private final Circuit routed;
    private final Set<Part> done = new HashSet<>();

    RoutedCircuit(Circuit plain, LiveState live, CopyPlacer copies, boolean untilSwap) {
        this.plain = plain;
        this.live = live;
        this.copies = copies;
        this.untilSwap = untilSwap;
        routed = live.copies().stored().copy();
        plain.stores().forEach(routed::put);
    }

    /** Only the parts that {@link #upstreamOf} has given are sure to have their edges. */
    Circuit circuit() {
        return routed;
    }

    List<Edge> read(List<Edge> edges, Set<StoreId> accustomed) {
        return edges.stream()
                .map(edge -> route(edge, new CopyPlacer.Reader(Optional.empty(), accustomed, false)))
                .toList();
    }

    /** The given parts, and all that is needed to keep them fresh. */
    Set<Part> upstreamOf(Collection<Part> roots) {
        var open = new ArrayDeque<>(roots.stream()
                .sorted(Comparator.<Part>comparingInt(part -> part.store().number())
                        .thenComparingInt(Part::accumulator))
                .toList());
        while (!open.isEmpty()) {
            Part part = open.remove();
            if (done.add(part)) {
                routed.connect(part, edgesInto(part));
                open.addAll(routed.feedersOf(part));
            }
            if (open.isEmpty()) {
                copies.takeWidened().stream()
                        .map(Part::whole)
                        .filter(done::remove)
                        .forEach(open::add);
            }
        }
        return routed.upstreamOf(roots);
    }

    private List<Edge> edgesInto(Part part) {
        StoreId store = part.store();
        if (copies.store(store).isPresent()) {
            return route(
                    List.of(untilSwap ? copies.edgeUntilSwapInto(store) : copies.edgeInto(store)), store, Set.of());
        }
        if (!live.copies().stored().has(part)) {
            return route(plain.edgesInto(part), store, Set.of());
        }
        List<Edge> before = live.copies().stored().edgesInto(part);
        boolean stays = !plain.has(part)
                || (plain.edgesInto(part).equals(live.circuit().edgesInto(part))
                        && !(copies.replacesAny()
                                && storesReadBy(before).stream().anyMatch(copies::isReplaced)));
        return stays ? before : route(plain.edgesInto(part), store, storesReadBy(before));
    }

    private static Set<StoreId> storesReadBy(List<Edge> edges) {
        return edges.stream().flatMap(edge -> edge.input().stores().stream()).collect(Collectors.toSet());
    }

    private List<Edge> route(List<Edge> edges, StoreId store, Set<StoreId> accustomed) {
        return edges.stream()
                .map(edge -> route(
                        edge,
                        new CopyPlacer.Reader(
                                Optional.of(store), accustomed, untilSwap && copies.hasRowsAtOnce(edge, store))))
                .toList();
    }

    private Edge route(Edge edge, CopyPlacer.Reader reader) {
        Edge result = copies.route(edge, reader);
        result.input()
                .stores()
                .forEach(id -> copies.store(id)
                        .ifPresent(store ->
                                routed.put(untilSwap ? store : Stores.like(store, id, List.of(), Optional.empty()))));
        return result;
    }
}
