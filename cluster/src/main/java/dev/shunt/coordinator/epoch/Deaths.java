package dev.shunt.coordinator.epoch;

import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.Trail;
import dev.shunt.topology.NodeId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Finds the stores in which nodes have twice run out of memory. One death may be chance, as a query can take the heap too. */
final class Deaths {
    private record Known(NodeId node, Trail.Death death) {}

    private final Set<Known> seen = new HashSet<>();
    private final Map<StoreId, Integer> counts = new HashMap<>();
    private final Map<StoreId, Long> blamedAtMillis = new HashMap<>();

    /**
     * Each death counts once, and a store that is returned starts again from none. Nodes tell of a death only when they are back, so
     * those that had died by then are not held against it again.
     *
     * @param origins gives the stores that answer for those of an epoch, among which there may be twins
     * @param computed whether the store is being kept fresh or built
     * @param built whether a migration builds it. If not, the backfill that a node died in is over
     */
    List<StoreId> culprits(
            Map<NodeId, List<Trail.Death>> reports,
            long nowMillis,
            UnaryOperator<List<StoreId>> origins,
            Predicate<StoreId> computed,
            Predicate<StoreId> built) {
        reports.forEach((node, deaths) -> deaths.stream()
                .filter(death -> seen.add(new Known(node, death)))
                .flatMap(death -> Stream.concat(
                                origins.apply(death.inEpoch()).stream(),
                                death.inBackfill().stream().filter(built))
                        .distinct()
                        .filter(store -> death.atMillis() > blamedAtMillis.getOrDefault(store, Long.MIN_VALUE)))
                .forEach(store -> counts.merge(store, 1, Integer::sum)));
        List<StoreId> twice = counts.keySet().stream()
                .filter(store -> counts.get(store) >= 2)
                .sorted(Comparator.comparingInt(StoreId::number))
                .toList();
        twice.forEach(counts::remove);
        twice.forEach(store -> blamedAtMillis.put(store, nowMillis));
        return twice.stream().filter(computed).toList();
    }
}
