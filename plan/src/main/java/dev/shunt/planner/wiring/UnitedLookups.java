package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Home;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives edges that have one root the same lookups, so that one pass over its rows serves them all. That is done for the edges
 * into one store, and for all the fills that can start at the same time.
 *
 * <p>Safety: two fills are united only if the same unfinished stores lie above both, copies aside. The stores that they feed are
 * unfinished too, so neither is above the other's lookups, and no cycle is closed.
 */
final class UnitedLookups {
    /** {@code stores} are those that a fill waits for, or the one that any other edge feeds. */
    private record Pass(StoreId root, boolean fill, Set<StoreId> stores) {}

    /** Well within what a port can name. */
    static final int MOST_LOOKUPS = 200;

    private final Circuit circuit;
    private final Map<StoreId, List<Edge>> inputs = new HashMap<>();
    private final Map<StoreId, Set<StoreId>> unfinished = new HashMap<>();

    private final Map<StoreId, Set<StoreId>> followed = new HashMap<>();
    private final boolean mayFollow;

    /** @param mayFollow whether a store may have a {@linkplain #follows second backfill} */
    UnitedLookups(Circuit circuit, List<Part> parts, boolean mayFollow) {
        this.mayFollow = mayFollow;
        this.circuit = circuit;
        parts.forEach(part ->
                inputs.computeIfAbsent(part.store(), _ -> new ArrayList<>()).addAll(circuit.edgesInto(part)));
    }

    /** For these of the parts, which must be all that have a fill or share a store with one of them. */
    Map<Part, List<Edge>> edges(List<Part> wanted) {
        var passes = new HashMap<Pass, List<Edge>>();
        var passesOfEdges = new ArrayDeque<Optional<Pass>>();
        for (Part part : wanted) {
            for (Edge edge : circuit.edgesInto(part)) {
                passesOfEdges.add(passOf(part, edge));
                passesOfEdges
                        .getLast()
                        .ifPresent(pass -> passes.computeIfAbsent(pass, _ -> new ArrayList<>())
                                .add(edge));
            }
        }
        var united = new HashMap<Pass, ArrayDeque<Edge>>();
        passes.forEach(
                (pass, edges) -> united.put(pass, new ArrayDeque<>(fit(edges) ? LookupTree.united(edges) : edges)));
        var result = new HashMap<Part, List<Edge>>();
        for (Part part : wanted) {
            result.put(
                    part,
                    circuit.edgesInto(part).stream()
                            .map(edge -> passesOfEdges
                                    .remove()
                                    .map(pass -> united.get(pass).remove())
                                    .orElse(edge))
                            .toList());
        }
        return result;
    }

    private static boolean fit(List<Edge> edges) {
        return edges.size() == 1
                || edges.stream()
                                .map(Edge::input)
                                .distinct()
                                .mapToInt(input -> input.lookups().size())
                                .sum()
                        <= MOST_LOOKUPS
                || edges.stream()
                                .flatMap(edge -> edge.input().lookups().stream())
                                .distinct()
                                .count()
                        <= MOST_LOOKUPS / 4;
    }

    private Optional<Pass> passOf(Part part, Edge edge) {
        boolean acrossStores = edge.fill() && !servesLookups(part.store());
        return edge.input()
                .root()
                .map(root -> new Pass(
                        root,
                        acrossStores,
                        acrossStores
                                ? above(inputs.get(part.store()).stream()
                                        .filter(Edge::fill)
                                        .filter(other -> follows(edge, part.store()) || !follows(other, part.store())))
                                : Set.of(part.store())));
    }

    /**
     * Whether the edge fills groups from a store that is itself filled from the rows of their other edges, as the distinct values are that
     * they count. Those others need not wait for it, and can then share that store's scan.
     */
    boolean follows(Edge edge, StoreId store) {
        return mayFollow
                && circuit.store(store) instanceof Store.Groups
                && edge.fill()
                && edge.input() instanceof Input.Scan(StoreId read)
                && followed.computeIfAbsent(store, this::followedBy).contains(read);
    }

    private Set<StoreId> followedBy(StoreId store) {
        Set<List<StoreId>> scanned = rowsFilling(store);
        Set<StoreId> beside = inputs.get(store).stream()
                .filter(Edge::fill)
                .flatMap(edge -> edge.input() instanceof Input.Scan(StoreId read) ? Stream.of(read) : Stream.empty())
                .filter(read -> !Collections.disjoint(rowsFilling(read), scanned))
                .collect(Collectors.toSet());
        Set<StoreId> awaited = above(inputs.get(store).stream()
                .filter(edge ->
                        !(edge.fill() && edge.input() instanceof Input.Scan(StoreId read) && beside.contains(read))));
        return beside.stream().allMatch(read -> above(inputs.get(read).stream()).equals(awaited)) ? beside : Set.of();
    }

    private Set<List<StoreId>> rowsFilling(StoreId store) {
        return inputs.get(store).stream()
                .filter(edge -> edge.fill() && !edge.isConstant())
                .map(edge -> edge.input().storesOfRows())
                .collect(Collectors.toSet());
    }

    private Set<StoreId> above(Stream<Edge> edges) {
        var found = new HashSet<StoreId>();
        edges.flatMap(edge -> edge.input().stores().stream())
                .distinct()
                .toList()
                .forEach(store -> found.addAll(unfinishedFrom(store)));
        return found;
    }

    private Set<StoreId> unfinishedFrom(StoreId store) {
        Set<StoreId> found = unfinished.get(store);
        if (found == null) {
            unfinished.put(store, Set.of());
            found = above(inputs.get(store).stream());
            if (inputs.get(store).stream().anyMatch(Edge::fill) && !servesLookups(store)) {
                found.add(store);
            }
            unfinished.put(store, found);
        }
        return found;
    }

    /** Whether it is a copy, demand or referrers. */
    private boolean servesLookups(StoreId store) {
        return Stream.concat(
                        Stream.of(store),
                        inputs.get(store).stream().limit(1).flatMap(edge -> edge.input().root().stream()))
                .flatMap(each -> inputs.get(each).stream().limit(1))
                .flatMap(edge -> edge.columns().stream())
                .anyMatch(column -> Home.keyOf(column).isPresent());
    }
}
