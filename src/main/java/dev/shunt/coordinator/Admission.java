package dev.shunt.coordinator;

import dev.shunt.admin.Estimate;
import dev.shunt.admin.Protocol.PlanReply;
import dev.shunt.admin.Protocol.Problem;
import dev.shunt.estimate.Forecast;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import java.util.List;
import java.util.Optional;

/** Whether a requested change may start. */
sealed interface Admission {
    record Admitted(Plan plan, Forecast forecast) implements Admission {}

    record Refused(Problem problem) implements Admission {}

    default PlanReply reply(GraphVersion live) {
        return switch (this) {
            case Refused(Problem problem) ->
                new PlanReply(Optional.of(problem), live.number(), List.of(), 0, 0, Optional.empty());
            case Admitted(Plan plan, Forecast forecast) -> {
                Estimate estimate = forecast.estimate();
                long touched = plan.tables().stream()
                        .filter(table -> live.catalog().relations().containsKey(table.name()))
                        .count();
                yield new PlanReply(
                        Optional.empty(),
                        live.number(),
                        plan.tables(),
                        live.catalog().relations().size() - (int) touched,
                        estimate.seconds(),
                        Optional.of(estimate));
            }
        };
    }
}
