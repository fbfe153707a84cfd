package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.layout.LiveRoots;
import dev.shunt.planner.layout.LiveRoots.Origin;
import dev.shunt.planner.layout.LiveRoots.Pair;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Lookup;
import dev.shunt.planner.wiring.Part;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the {@link LiveRoots} from live edges. Nothing else records them. */
final class RootFinder {
    private final Circuit circuit;
    private final ToLongFunction<StoreId> outlineOf;
    private final Map<StoreId, Origin> origins = new HashMap<>();

    RootFinder(Circuit circuit, ToLongFunction<StoreId> outlineOf) {
        this.circuit = circuit;
        this.outlineOf = outlineOf;
    }

    /** In a sum, a full join is an edge from the kept side, and a later one from the other side that looks up the first. */
    LiveRoots in(Stream<List<Edge>> sums) {
        var found = new LiveRoots(new HashSet<>(), new HashSet<>(), new HashSet<>());
        sums.forEach(sum -> {
            var earlierRoots = new HashSet<Long>();
            for (Edge edge : sum) {
                edge.input().root().map(this::originOf).ifPresent(root -> {
                    found.roots().add(root);
                    for (Lookup lookup : edge.input().lookups()) {
                        Origin other = originOf(lookup.store());
                        found.lookups().add(new Pair(root, other));
                        if (!Collections.disjoint(other.outlines(), earlierRoots)
                                && !earlierRoots.containsAll(root.outlines())) {
                            found.fullJoins().add(new Pair(other, root));
                        }
                    }
                    earlierRoots.addAll(root.outlines());
                });
            }
        });
        return found;
    }

    /** An index only holds the rows of other stores. */
    private Origin originOf(StoreId store) {
        Origin origin = origins.get(store);
        if (origin == null) {
            origin = new Origin(
                    circuit.store(store) instanceof Store.Index
                            ? circuit.edgesInto(Part.whole(store)).stream()
                                    .flatMap(edge -> edge.input().storesOfRows().stream())
                                    .flatMap(input -> originOf(input).outlines().stream())
                                    .collect(Collectors.toSet())
                            : Set.of(outlineOf.applyAsLong(store)));
            origins.put(store, origin);
        }
        return origin;
    }
}
