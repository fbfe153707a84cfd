package dev.shunt.planner.reuse;

import java.util.List;
import java.util.Optional;

/**
 * Computes groups again, into a fork of those that they replace, so that their readers can be patched.
 *
 * <p>Safety: see {@link Recomputation}.
 */
final class RecomputeGroups implements ReuseRule<WantedGroups> {
    @Override
    public Proof<Candidate> consider(WantedGroups wanted) {
        List<Predecessor> predecessors = Predecessor.of(wanted.design(), wanted.reuse());
        return Proof.of(
                        Recomputation.of(
                                wanted.design(), predecessors, wanted.reuse().live()),
                        "no other state reads live groups with its keys and aggregates")
                .map(recomputation -> () -> new GroupAssembly(wanted).recompute(recomputation));
    }

    @Override
    public Optional<Shortcut> shortcut() {
        return Optional.of(Shortcut.RECOMPUTE);
    }
}
