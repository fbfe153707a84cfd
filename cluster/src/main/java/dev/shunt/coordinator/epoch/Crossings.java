package dev.shunt.coordinator.epoch;

import dev.shunt.dataflow.Semantics;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.SemanticsNote;
import dev.shunt.planner.CrossedJoins;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for {@link CrossedJoins} in what an earlier release has planned, and in nothing else. A store that has been built again
 * can be as suspect as the one that it replaced.
 *
 * @param logged the semantics in the ledger
 */
record Crossings(Semantics logged, ClusterState state, Planner planner) {
    private static final Logger LOG = LoggerFactory.getLogger(Crossings.class);

    /** What must be set aside, and what must begin again. */
    record Found(Set<StoreId> stores, Set<Long> migrations) {}

    /** Slow, and safe from any thread. */
    Found find() {
        if (!logged.mayCrossKeys()) {
            return new Found(Set.of(), Set.of());
        }
        boolean isNoted = logged.equals(Semantics.UNRECORDED) && SemanticsNote.rulesOutCrossedJoins(state);
        GraphVersion live = state.journal().live();
        var found = new Found(new LinkedHashSet<>(isNoted ? Set.of() : storesIn(live)), new HashSet<>());
        for (RunningMigration current : state.journal().inTransition()) {
            Plan plan = current.plan();
            if (isNoted && SemanticsNote.knowsOf(plan, state)) {
                continue;
            }
            if (current.isUndoing()) {
                // The way back fills copies of the old stores, by the old joins.
                found.stores.addAll(storesIn(plan.next()));
            } else if (ifPlannable(() -> CrossedJoins.areAddedBy(plan, live, planner, firstFreeNumber()), false)) {
                found.migrations.add(current.migration().id());
            }
        }
        return found;
    }

    private Set<StoreId> storesIn(GraphVersion version) {
        return ifPlannable(() -> CrossedJoins.storesToStop(version, planner, firstFreeNumber()), Set.of());
    }

    private int firstFreeNumber() {
        return state.journal().firstFreeNumber();
    }

    /** What this release cannot plan, it could not build again either. */
    private static <T> T ifPlannable(Supplier<T> search, T otherwise) {
        try {
            return search.get();
        } catch (RuntimeException failure) {
            LOG.warn("this release cannot plan a version, so its joins stay as they were planned", failure);
            return otherwise;
        }
    }
}
