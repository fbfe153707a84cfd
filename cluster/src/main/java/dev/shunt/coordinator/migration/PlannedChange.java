package dev.shunt.coordinator.migration;

import dev.shunt.change.Edits;
import dev.shunt.ledger.Claim;
import dev.shunt.planner.Plan;
import dev.shunt.sql.text.DefinitionEdit;
import java.util.List;

/**
 * A request that has been merged with the live graph and planned, but not yet estimated.
 *
 * @param requested the request's own edits, or if it brought none, all in which its files differ from the live graph
 * @param edits what becomes of the live definitions
 * @param undoes and {@code keeps} are as in {@link dev.shunt.change.Notices}
 */
record PlannedChange(
        Plan plan, Claim claim, Edits requested, List<DefinitionEdit> edits, List<String> undoes, List<String> keeps) {}
