package dev.shunt.coordinator.migration;

import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import java.util.Optional;

/**
 * At the first feature level, ledgers take no ticks for a clock that is not live. So a version that brings the first one would
 * show the time of its plan while it is held, and just after a backfill of live rows.
 */
final class FirstClock {
    private FirstClock() {}

    /** One that edits nothing only builds live views again, and cannot be refused. */
    static Optional<String> refusal(PlannedChange planned, boolean hold, GraphVersion live, ClusterShape shape) {
        boolean wouldStandStill = shape.featureLevel() == Format.FIRST_FEATURE_LEVEL
                && !live.hasClock()
                && planned.plan().next().hasClock()
                && Plan.outlastsItsTime(planned.plan().tables(), hold);
        return wouldStandStill && !planned.edits().isEmpty() ? Optional.of("""
                The first view that uses the time would stand still until it is live, as the cluster is at feature level 1. Nothing was changed.
                Run shunt upgrade --finish once all nodes run the new release, or first apply a view such as SELECT now() by itself.""") : Optional.empty();
    }
}
