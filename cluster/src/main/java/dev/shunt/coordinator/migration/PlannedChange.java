package dev.shunt.coordinator.migration;

import dev.shunt.change.Edits;
import dev.shunt.ledger.Claim;
import dev.shunt.merge.GrantMerge;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.sql.text.DefinitionEdit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A request that has been merged with the live graph and planned, but not yet estimated.
 *
 * @param requested the request's own edits, or if it brought none, all in which its files differ from the live graph
 * @param edits what becomes of the live definitions
 * @param undoes and {@code keeps} are as in {@link dev.shunt.change.Notices}
 * @param unrehearsed the views that its rehearsal has not reached
 * @param awaitsRehearsal whether that is left to {@link LateRehearsals}
 */
record PlannedChange(
        Plan plan,
        Claim claim,
        Edits requested,
        List<DefinitionEdit> edits,
        List<String> undoes,
        List<String> keeps,
        List<String> unrehearsed,
        boolean awaitsRehearsal) {
    static Claim claimOf(Plan plan, GraphVersion live, List<DefinitionEdit> edits) {
        Set<String> names = edits.stream().map(DefinitionEdit::name).collect(Collectors.toSet());
        List<String> mentioned =
                edits.stream().flatMap(DefinitionEdit::namesReadAfter).toList();
        return Claim.of(
                plan,
                PlanFootprint.of(live, plan, names).alsoReading(mentioned).alsoRebinding(GrantMerge.subjectsOf(edits)));
    }

    /** The same change, by another plan. */
    PlannedChange carriedOutBy(Plan other, GraphVersion live) {
        return new PlannedChange(
                other, claimOf(other, live, edits), requested, edits, undoes, keeps, unrehearsed, awaitsRehearsal);
    }

    PlannedChange waitingFor(Map<Long, String> migrations) {
        return new PlannedChange(
                plan, claim.waitingFor(migrations), requested, edits, undoes, keeps, unrehearsed, awaitsRehearsal);
    }

    PlannedChange leavingUnrehearsed(List<String> views) {
        return new PlannedChange(plan, claim, requested, edits, undoes, keeps, views, false);
    }

    PlannedChange awaitingRehearsal() {
        return new PlannedChange(plan, claim, requested, edits, undoes, keeps, List.of(), true);
    }
}
