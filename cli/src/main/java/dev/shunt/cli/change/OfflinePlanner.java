package dev.shunt.cli.change;

import dev.shunt.admin.MigrationApi.Explanation;
import dev.shunt.admin.MigrationApi.PlanReply;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Problem;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Notices;
import dev.shunt.change.PlanOptions;
import dev.shunt.impact.GraphComparison;
import dev.shunt.merge.AccessGains;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Refusal;
import dev.shunt.planner.WholeGroupReads;
import dev.shunt.planner.tables.PeriodChanges;
import dev.shunt.rehearsal.FallbackPlanner;
import dev.shunt.sql.GraphReader;
import dev.shunt.value.SqlException;
import java.util.List;
import java.util.Optional;

/** Plans as a cluster would to which the old definitions had just been applied. With no data, it estimates nothing. */
final class OfflinePlanner {
    private final Planner planner = new Planner();
    private GraphVersion live = GraphVersion.EMPTY;
    private int firstFreeNumber = 1;
    private final int leftOut;

    /** @param leftOut how many untouched views it will not be shown */
    OfflinePlanner(int leftOut) {
        this.leftOut = leftOut;
    }

    /** Gives what is wrong with the definitions, if anything. */
    Optional<Problem> assumeLive(List<SourceFile> sources) {
        try {
            Plan plan = plan(sources, new PlanOptions(false, false, false, Optional.empty()));
            live = plan.next();
            firstFreeNumber = plan.nextFreeNumber();
            return Optional.empty();
        } catch (SqlException | Refusal failure) {
            return Optional.of(problemOf(failure));
        }
    }

    /** Binds the definitions without planning them. */
    static Optional<Problem> mistakeIn(List<SourceFile> sources) {
        try {
            new GraphReader().read(sources);
            return Optional.empty();
        } catch (SqlException failure) {
            return Optional.of(problemOf(failure));
        }
    }

    Explanation explain(PlanRequest request) {
        try {
            Plan plan = plan(request.sources(), request.options());
            return new Explanation(
                    new PlanReply(
                            Optional.empty(),
                            live.number(),
                            plan.tables(),
                            plan.untouchedOf(live) + leftOut,
                            0,
                            Optional.empty(),
                            Notices.NONE
                                    .withAccess(new AccessGains(
                                                    live.catalog(), plan.next().catalog())
                                            .inWords())
                                    .withCosts(WholeGroupReads.inWords(plan))
                                    .withExpiry(PeriodChanges.inWords(live, plan)),
                            List.of()),
                    Optional.of(GraphComparison.of(live, plan)),
                    Optional.empty());
        } catch (SqlException | Refusal failure) {
            return Explanation.withoutPlan(PlanReply.of(problemOf(failure), live.number()));
        }
    }

    private Plan plan(List<SourceFile> sources, PlanOptions options) {
        return FallbackPlanner.plan(planner, live, sources, each -> each.plan(live, sources, options, firstFreeNumber));
    }

    private static Problem problemOf(RuntimeException failure) {
        return new Problem(
                failure instanceof Refusal ? Problem.Kind.REFUSED : Problem.Kind.BAD_INPUT, failure.getMessage());
    }
}
