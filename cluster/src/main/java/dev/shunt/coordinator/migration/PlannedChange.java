package dev.shunt.coordinator.migration;

import dev.shunt.admin.DeclarationEdit;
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
import java.util.stream.Stream;

/**
 * A request that has been merged with the live graph and planned, but not yet estimated.
 *
 * @param requested the request's own edits, or if it brought none, all in which its files differ from the live graph
 * @param edits what becomes of the live definitions
 * @param undoes and {@code keeps} are as in {@link dev.shunt.change.Notices}
 * @param unrehearsed the views that its rehearsal has not reached
 * @param awaitsRehearsal whether that is left to {@link LateRehearsals}
 * @param declarations what becomes of the live sources and sinks
 */
record PlannedChange(
        Plan plan,
        Claim claim,
        Edits requested,
        List<DefinitionEdit> edits,
        List<String> undoes,
        List<String> keeps,
        List<String> unrehearsed,
        boolean awaitsRehearsal,
        List<DeclarationEdit> declarations) {
    static Claim claimOf(Plan plan, GraphVersion live, List<DefinitionEdit> edits, List<DeclarationEdit> declarations) {
        Set<String> names = Stream.concat(
                        edits.stream().map(DefinitionEdit::name),
                        declarations.stream().flatMap(DeclarationEdit::claimedNames))
                .collect(Collectors.toSet());
        List<String> mentioned =
                edits.stream().flatMap(DefinitionEdit::namesReadAfter).toList();
        return Claim.of(
                plan,
                PlanFootprint.of(live, plan, names).alsoReading(mentioned).alsoRebinding(GrantMerge.subjectsOf(edits)));
    }

    /** The same plan, with a line for each of these. */
    static Plan listing(List<DeclarationEdit> declarations, Plan plan) {
        return declarations.isEmpty()
                ? plan
                : plan.withTables(Stream.concat(
                                plan.tables().stream(), declarations.stream().map(DeclarationEdit::lineOfPlan))
                        .distinct()
                        .toList());
    }

    /** The same change, by another plan. */
    PlannedChange carriedOutBy(Plan other, GraphVersion live) {
        return declaring(declarations, other, live);
    }

    PlannedChange declaring(List<DeclarationEdit> changes, Plan other, GraphVersion live) {
        Plan listed = listing(changes, other);
        return new PlannedChange(
                listed,
                claimOf(listed, live, edits, changes),
                requested,
                edits,
                undoes,
                keeps,
                unrehearsed,
                awaitsRehearsal,
                changes);
    }

    PlannedChange waitingFor(Map<Long, String> migrations) {
        return new PlannedChange(
                plan,
                claim.waitingFor(migrations),
                requested,
                edits,
                undoes,
                keeps,
                unrehearsed,
                awaitsRehearsal,
                declarations);
    }

    PlannedChange leavingUnrehearsed(List<String> views) {
        return new PlannedChange(plan, claim, requested, edits, undoes, keeps, views, false, declarations);
    }

    PlannedChange awaitingRehearsal() {
        return new PlannedChange(plan, claim, requested, edits, undoes, keeps, List.of(), true, declarations);
    }
}
