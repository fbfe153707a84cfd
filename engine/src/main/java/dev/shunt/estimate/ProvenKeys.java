package dev.shunt.estimate;

import dev.shunt.dataflow.Source;
import dev.shunt.planner.wiring.Lifting;
import dev.shunt.planner.wiring.Uniqueness;

/** Tells which joins of a transition find at most one partner for a row, going by primary keys and GROUP BY. */
final class ProvenKeys {
    private final Uniqueness uniqueness;

    ProvenKeys(Scope scope) {
        uniqueness = new Uniqueness(Lifting.lift(scope.asFinished()));
    }

    /** Whether no two rows of the side share a value of the join's key. */
    boolean isUnique(Source.Joined join, Source.Side side) {
        return uniqueness.holdsForKey(side.store(), join.keyWidth());
    }
}
