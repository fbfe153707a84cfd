package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import dev.shunt.planner.reuse.BuildStep.Method;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Part;
import java.util.List;
import java.util.Optional;

/**
 * Computes an index, a ranking or a window again, into a fork of the one that it replaces, so that its readers can be patched.
 *
 * <p>Safety: see {@link Recomputation}.
 */
final class RecomputeRows implements ReuseRule<WantedRows> {
    @Override
    public Proof<Candidate> consider(WantedRows wanted) {
        return Proof.of(
                wanted.predecessors().all().stream()
                        .filter(store -> wanted.reuse().mayRecompute(wanted.design(), store)
                                && !wanted.reuse().followsClock(wanted.edges()))
                        .flatMap(store -> into(store, wanted).stream())
                        .findFirst(),
                "no other state reads live rows with its keys and columns");
    }

    @Override
    public Optional<Shortcut> shortcut() {
        return Optional.of(Shortcut.RECOMPUTE);
    }

    /** With a column more or less, every row would differ. */
    private static Optional<Candidate> into(Store.Derived old, WantedRows wanted) {
        ReuseState reuse = wanted.reuse();
        List<Edge> before = reuse.circuit().edgesInto(Part.whole(old.id()));
        return wanted.positionsAmong(before, (_, _) -> false)
                .flatMap(positions -> wanted.arranged(old, positions, (_, _) -> false)
                        .map(after -> () -> wanted.fork(
                                old, positions, Method.RECOMPUTE, Recomputation.of(old, after, reuse), after)));
    }
}
