package dev.shunt.planner.wiring;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lets one pass over the changes of some facts serve flows that differ only in lookups by the facts' own key. A change to such
 * a lookup touches one fact, so it costs the flows that do not need it next to nothing.
 *
 * <p>The engine applies this to what it compiles. A plan's flows keep just their own lookups, as those say what depends on what.
 */
public final class SharedLookups {
    /** Flows can share a pass if this is equal. */
    public record Kinship(StoreId facts, Set<StoreId> referredToByMany) {}

    private SharedLookups() {}

    /** Empty if the source has no lookups that would be worth sharing. */
    public static Optional<Kinship> kinshipOf(Source source, java.util.function.Function<StoreId, Store> stores) {
        if (!(source instanceof Source.LookedUp lookedUp)) {
            return Optional.empty();
        }
        Store facts = stores.apply(lookedUp.rows().store());
        boolean oneToOne = !(facts instanceof Store.Index)
                && facts.partitionWidth() == facts.keyColumns().size();
        Set<StoreId> others = lookedUp.lookups().stream()
                .filter(lookup -> !oneToOne || lookup.referrers().isPresent())
                .map(lookup -> lookup.side().store())
                .collect(Collectors.toSet());
        return Optional.of(new Kinship(facts.id(), others)).filter(_ -> !others.isEmpty());
    }

    /** False if the sources, which are equal or akin, have too many lookups for one. */
    public static boolean fit(List<Source> sources) {
        return sources.size() == 1
                || sources.stream()
                                .distinct()
                                .mapToInt(source -> source instanceof Source.LookedUp lookedUp
                                        ? lookedUp.lookups().size()
                                        : 0)
                                .sum()
                        <= UnitedLookups.MOST_LOOKUPS;
    }

    /** The same flows, over one source. Theirs must {@link #fit}. */
    public static List<Flow> overOneSource(List<Flow> flows, java.util.function.Function<StoreId, Store> stores) {
        if (flows.stream()
                .allMatch(flow -> flow.source().equals(flows.getFirst().source()))) {
            return flows;
        }
        var circuit = new Circuit();
        flows.stream()
                .flatMap(flow -> flow.source().stores())
                .distinct()
                .map(stores)
                .forEach(circuit::put);
        List<Edge> edges = LookupTree.united(Lifting.lift(flows, circuit));
        var source =
                new LookupSource(edges, (expression, store) -> Lowering.toPositions(expression, circuit.store(store)));
        return edges.stream().map(source::flow).toList();
    }
}
