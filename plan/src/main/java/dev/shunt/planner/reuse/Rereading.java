package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.wiring.Circuit;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Lowering;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.RankLimits;
import dev.shunt.planner.wiring.UsedCalls;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * New flows for some views, over the very state that they read now, as after a rename or a new formula. It gives what a
 * {@link Transition} would, but looks only at the stores behind those views.
 *
 * <p>Safety: the new edges need all the parts that the old ones did, and only parts that are in use, fed and labelled as they are. So nothing is built, freed or
 * moved, and no other view can tell.
 *
 * @param readAlike those of the views that are computed from the same state in the same way
 */
public record Rereading(Map<String, List<Flow>> flows, Set<String> readAlike) {
    /** Empty if any store would have to change. */
    static Optional<Rereading> of(ReuseState reuse, Map<String, List<Edge>> readers, Collection<StoreId> checks) {
        LiveState live = reuse.live();
        Set<Part> needed = reuse.circuit().upstreamOf(Transition.rootsOf(readers, checks, reuse.circuit()));
        if (!needed.stream().allMatch(part -> staysAsItIs(part, reuse))
                || !passTheSameRanks(readers, live)
                || !leaveNoCallUnread(readers, live)) {
            return Optional.empty();
        }
        var routed =
                new RoutedCircuit(live.circuit(), live, new CopyPlacer(reuse, Set.of(), new HashSet<>(), 0), false);
        var edges = new HashMap<String, List<Edge>>();
        readers.forEach((view, own) -> edges.put(view, routed.read(own, live.readBy(view))));
        Circuit stored = live.copies().stored();
        Set<Part> roots = Transition.rootsOf(edges, checks, routed.circuit());
        if (!live.storedInUse().containsAll(roots)
                || !stored.upstreamOf(roots).containsAll(live.storedBehind(readers::containsKey))) {
            return Optional.empty();
        }

        Lowering lowering = Lowering.forReadersOf(stored);
        var result = new Rereading(new HashMap<>(), new HashSet<>());
        edges.forEach((view, own) -> {
            List<Flow> flows = own.stream().map(lowering::flow).toList();
            result.flows.put(view, flows);
            if (live.hasView(view) && live.edgesOf(view).equals(live.copies().withoutCopies(flows))) {
                result.readAlike.add(view);
            }
        });
        return Optional.of(result);
    }

    private static boolean staysAsItIs(Part part, ReuseState reuse) {
        LiveState live = reuse.live();
        List<Edge> edges = live.circuit().edgesInto(part);
        return live.inUse().contains(part)
                && reuse.rewirings().getOrDefault(part, edges).equals(edges)
                && reuse.circuit().store(part.store()).equals(live.circuit().store(part.store()))
                && (!live.labels().containsKey(part.store())
                        || live.labels()
                                .get(part.store())
                                .hasContentsOf(reuse.labels().get(part.store())));
    }

    private static boolean leaveNoCallUnread(Map<String, List<Edge>> readers, LiveState live) {
        var before = new UsedCalls(live.circuit());
        var after = new UsedCalls(live.circuit());
        readers.forEach((view, edges) -> {
            before.admit(live.hasView(view) ? live.edgesOf(view) : List.of());
            after.admit(edges);
        });
        return after.includes(before);
    }

    private static boolean passTheSameRanks(Map<String, List<Edge>> readers, LiveState live) {
        var before = new RankLimits();
        var after = new RankLimits();
        readers.forEach((view, edges) -> {
            before.admit(live.hasView(view) ? live.edgesOf(view) : List.of());
            after.admit(edges);
        });
        return before.agreeWith(after, store -> live.circuit().store(store) instanceof Store.Ranking);
    }
}
