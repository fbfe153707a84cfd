package dev.shunt.planner.reuse;

import java.util.Optional;

/** One way to come by a store that the next version needs. A rule has no state, and decides nothing by being asked. */
interface ReuseRule<W> {
    /** Nothing is added to the plan until it is placed. */
    interface Candidate {
        PlacedStore place();
    }

    Proof<Candidate> consider(W wanted);

    /** Present if a plan can do without this rule. */
    default Optional<Shortcut> shortcut() {
        return Optional.empty();
    }
}
