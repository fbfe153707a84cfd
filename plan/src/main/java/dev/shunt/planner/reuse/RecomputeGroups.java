package dev.shunt.planner.reuse;

import dev.shunt.dataflow.Store;
import java.util.Optional;

/**
 * Computes groups again, into a fork of those that they replace, so that their readers can be patched. A single group is no cheaper to
 * patch than to replace.
 *
 * <p>Safety: see {@link Recomputation}.
 */
final class RecomputeGroups implements ReuseRule<WantedGroups> {
    @Override
    public Proof<Candidate> consider(WantedGroups wanted) {
        Optional<Store.Derived> old = wanted.predecessors().all().stream()
                .filter(store -> !store.keyColumns().isEmpty() && wanted.reuse().mayRecompute(wanted.design(), store))
                .findFirst()
                .filter(_ -> !wanted.canRollUp()
                        && !wanted.reuse().followsClock(wanted.edges().getFirst()));
        return Proof.of(old, "no other state reads live groups with its keys")
                .map(store -> () -> new GroupAssembly(wanted).fork((Store.Groups) store));
    }

    @Override
    public Optional<Shortcut> shortcut() {
        return Optional.of(Shortcut.RECOMPUTE);
    }
}
