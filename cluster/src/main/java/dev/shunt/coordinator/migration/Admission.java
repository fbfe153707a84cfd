package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.PlanReply;
import dev.shunt.admin.Problem;
import dev.shunt.change.Estimate;
import dev.shunt.estimate.Forecast;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import java.util.Optional;

/** Whether a requested change may start. */
sealed interface Admission {
    record Admitted(Plan plan, Forecast forecast) implements Admission {}

    record Refused(Problem problem) implements Admission {}

    default PlanReply reply(GraphVersion live) {
        return switch (this) {
            case Refused(Problem problem) -> PlanReply.of(problem, live.number());
            case Admitted(Plan plan, Forecast forecast) -> {
                Estimate estimate = forecast.estimate();
                yield new PlanReply(
                        Optional.empty(),
                        live.number(),
                        plan.tables(),
                        plan.untouchedOf(live),
                        estimate.seconds(),
                        Optional.of(estimate));
            }
        };
    }
}
