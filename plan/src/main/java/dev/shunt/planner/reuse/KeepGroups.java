package dev.shunt.planner.reuse;

import dev.shunt.planner.layout.GroupDesign;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Keeps live groups of the same rows and keys, and adds the accumulators that they lack.
 *
 * <p>Safety: equal identities mean equal contents.
 */
final class KeepGroups implements ReuseRule<WantedGroups> {
    static Optional<Label> holderOf(GroupDesign design, LiveState live) {
        return live.holding(design.id()).stream().findFirst();
    }

    @Override
    public Proof<Candidate> consider(WantedGroups wanted) {
        return Proof.of(holderOf(wanted.design(), wanted.reuse().live()), "no live groups have its rows and keys")
                .map(holder -> () -> wouldFeedItself(wanted, holder)
                        ? new GroupAssembly(wanted).create(true)
                        : new GroupAssembly(wanted).keep(holder));
    }

    /** A new accumulator cannot be fed from state that is fed by its own groups, or is a fork of them. */
    private static boolean wouldFeedItself(WantedGroups wanted, Label label) {
        return IntStream.range(0, wanted.edges().size())
                .filter(i -> label.find(wanted.cell(i).stateId()).isEmpty())
                .anyMatch(i -> wanted.reuse().comesAfter(wanted.edges().get(i), label.store()));
    }
}
