package dev.shunt.ledger;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.change.Blocker;
import dev.shunt.change.Budget;
import dev.shunt.planner.Plan;
import dev.shunt.planner.PlanFootprint;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * All that decides whether a migration can run beside another.
 *
 * @param builds whether it has state to build, and so takes a while
 * @param stopsViews whether it is a rebuild. Reads know of one point at which views are stopped, so there is one at a time
 * @param crowdedBy the migrations that admission found no room beside, each with the reason. {@link Blocker#LARGE_LOAD} may be one
 */
public record Claim(PlanFootprint footprint, boolean builds, boolean stopsViews, Map<Long, String> crowdedBy) {
    public static Claim of(Plan plan, PlanFootprint footprint) {
        return new Claim(footprint, Migration.needsFilling(plan), plan.rebuild().isPresent(), Map.of());
    }

    public Claim waitingFor(Map<Long, String> migrations) {
        return new Claim(footprint, builds, stopsViews, migrations);
    }

    /** For one that has found a large load in its way. If only a {@link LoadRound} was, this keeps its turn before the next load. */
    public Map<Long, String> crowdedByALoadToo(PlanRequest request) {
        var all = new TreeMap<>(crowdedBy);
        if (!waitsForLoad(request, true)) {
            all.put(Blocker.LARGE_LOAD.migration(), Blocker.LARGE_LOAD.reason());
        }
        return all;
    }

    /**
     * No view can stop in the middle of a large load, and no window can be judged, as the load slows all epochs. A build that
     * the load reaches can end only after it, so no other budget can be judged either. Nor can such a hold become ready, and
     * one that builds nothing would gain nothing by beginning.
     */
    boolean waitsForLoad(PlanRequest request, boolean reached) {
        Budget budget = request.options().budget().orElse(Budget.UNLIMITED);
        return stopsViews
                || crowdedBy.containsKey(Blocker.LARGE_LOAD.migration())
                || (builds && budget.windowMillis().isPresent())
                || (reached
                        && (builds ? !budget.isUnlimited() : request.options().hold()));
    }

    /** Why it cannot begin yet. One that has swapped is in nobody's way, as plans are made from the version that it made. */
    Optional<String> blockedBy(RunningMigration running) {
        if (running.swapped()) {
            return Optional.empty();
        }
        return conflictWith(running.migration().claim())
                .or(() -> Optional.ofNullable(crowdedBy.get(running.migration().id()))
                        .filter(_ -> running.isBuilding()));
    }

    /**
     * Why it should not overtake one that has queued before it. Edits of one definition keep their order. Otherwise one
     * that builds nothing may always go first, as it is over at once. So may views that are set aside, even before another request to
     * build them, as that may wait for a restart which in turn waits for them.
     *
     * @param stalled whether the earlier one waits for a person to end a hold
     */
    Optional<String> queuesBehind(Claim earlier, boolean stalled) {
        return builds && !stalled && !onlyBuildsAgain()
                ? conflictWith(earlier)
                : footprint.sameEditAs(earlier.footprint);
    }

    /**
     * Why it must wait for one that is to begin again, as it did while that ran. Views that are set aside are built first,
     * unless that one builds them too, and waits for no person.
     */
    Optional<String> queuesBehindRestart(Claim other, boolean stalled) {
        return onlyBuildsAgain() && (stalled || !changesSameViewsAs(other)) ? Optional.empty() : conflictWith(other);
    }

    /** Whether it edits nothing, as when views that are set aside are built again. */
    public boolean onlyBuildsAgain() {
        return footprint.edited().isEmpty();
    }

    public boolean changesSameViewsAs(Claim other) {
        return !Collections.disjoint(footprint.changed(), other.footprint.changed());
    }

    private Optional<String> conflictWith(Claim other) {
        return footprint
                .overlapWith(other.footprint)
                .or(() -> Optional.of("only one rebuild stops views at a time")
                        .filter(_ -> stopsViews && other.stopsViews));
    }
}
