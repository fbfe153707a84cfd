package dev.shunt.coordinator;

import dev.shunt.admin.Budget;
import dev.shunt.admin.Estimate;
import dev.shunt.admin.Protocol.PlanRequest;
import dev.shunt.admin.Protocol.Problem;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.CostModel;
import dev.shunt.estimate.Forecast;
import dev.shunt.estimate.Judge;
import dev.shunt.estimate.Observations;
import dev.shunt.estimate.Pacing;
import dev.shunt.estimate.Scope;
import dev.shunt.estimate.Speed;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Refusal;
import dev.shunt.value.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans a change, estimates it and judges it. A change that touches no row skips all but the first. */
final class Admissions {
    private static final Logger LOG = LoggerFactory.getLogger(Admissions.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    /** Long enough for the {@link TrafficMeter} to have forgotten a burst. */
    private static final Duration SECOND_LOOK = Duration.ofSeconds(3);

    private final Term term;
    private final Surveyor surveyor;
    private final Planner planner;
    private final Executor background;

    private record Candidate(Plan plan, Scope scope, Budget budget, Speed speed) {}

    private record Ruling(Forecast forecast, List<Judge.Objection> objections) {}

    Admissions(Term term, Surveyor surveyor, Planner planner, Executor background) {
        this.term = term;
        this.surveyor = surveyor;
        this.planner = planner;
        this.background = background;
    }

    CompletableFuture<Admission> judge(Journal journal, PlanRequest request) {
        return CompletableFuture.supplyAsync(() -> plan(journal, request), background)
                .thenCompose(admission -> admission);
    }

    private CompletableFuture<Admission> plan(Journal journal, PlanRequest request) {
        Plan plan;
        try {
            plan = planner.plan(journal.live(), request.sources(), request.options(), journal.firstFreeNumber());
        } catch (SqlException badInput) {
            return CompletableFuture.completedFuture(refused(Problem.Kind.BAD_INPUT, badInput.getMessage()));
        } catch (Refusal refusal) {
            return CompletableFuture.completedFuture(refused(Problem.Kind.REFUSED, refusal.getMessage()));
        }
        if (!Migration.needsFilling(plan)) {
            Estimate estimate = plan.tables().isEmpty() ? Estimate.OF_NOTHING : Estimate.OF_METADATA;
            return CompletableFuture.completedFuture(new Admission.Admitted(plan, estimate, Pacing.FREE));
        }
        var candidate = new Candidate(
                plan,
                new Scope(journal.live().dataflow(), plan.transition()),
                request.options().budget().orElse(Budget.UNLIMITED),
                Speed.learntFrom(
                        journal.history().stream().map(Journal.Ended::report).toList()));
        return rule(candidate, Duration.ZERO)
                .thenCompose(first -> first.objections.stream().anyMatch(Judge.Objection::dueToTraffic)
                        ? rule(candidate, SECOND_LOOK)
                        : CompletableFuture.completedFuture(first))
                .thenApply(ruling -> ruling.objections.isEmpty()
                        ? new Admission.Admitted(plan, ruling.forecast.estimate(), ruling.forecast.pacing())
                        : refused(Problem.Kind.REFUSED, Judge.explain(ruling.objections)));
    }

    /** A budget is judged only on samples of all shards, so it waits out a failover. */
    private CompletableFuture<Ruling> rule(Candidate candidate, Duration delay) {
        List<StoreId> stores = candidate.scope.sampled();
        Duration start = term.loop().now().plus(delay);
        var due = new CompletableFuture<Void>();
        term.loop().schedule(delay, () -> due.complete(null));
        return due.thenComposeAsync(
                        _ -> {
                            if (term.hasEnded()) {
                                throw Term.notCoordinator();
                            }
                            return surveyor.survey(stores, candidate.scope.rowsToSample());
                        },
                        term.loop())
                .thenComposeAsync(
                        survey -> survey.complete() || candidate.budget.equals(Budget.UNLIMITED)
                                ? CompletableFuture.completedFuture(rule(candidate, survey.observations()))
                                : rule(candidate, RETRY_DELAY),
                        background)
                .whenComplete((_, _) -> LOG.debug(
                        "estimated from {} stores in {} ms",
                        stores.size(),
                        term.loop().since(start).toMillis()));
    }

    private static Ruling rule(Candidate candidate, Observations observed) {
        Forecast forecast;
        try {
            forecast = CostModel.forecast(candidate.plan, candidate.scope, observed, candidate.speed, candidate.budget);
        } catch (RuntimeException failure) {
            // Expressions are run on made-up rows here. If that fails, it must not bar a change that has no budget.
            if (!candidate.budget.equals(Budget.UNLIMITED)) {
                throw failure;
            }
            LOG.warn("could not estimate a migration", failure);
            forecast = Forecast.blind(candidate.speed);
        }
        return new Ruling(forecast, Judge.objections(forecast, candidate.budget, observed.freeDiskBytes()));
    }

    private static Admission refused(Problem.Kind kind, String message) {
        return new Admission.Refused(new Problem(kind, message));
    }
}
