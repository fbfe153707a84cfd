package dev.shunt.coordinator.migration;

import dev.shunt.change.Budget;
import dev.shunt.change.MigrationReport;
import dev.shunt.coordinator.epoch.TrafficMeter;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.CostModel;
import dev.shunt.estimate.Forecast;
import dev.shunt.estimate.ForkChoice;
import dev.shunt.estimate.Judge;
import dev.shunt.estimate.Observations;
import dev.shunt.estimate.Remedies;
import dev.shunt.estimate.RetainedState;
import dev.shunt.estimate.Scope;
import dev.shunt.estimate.SourceFillCost;
import dev.shunt.estimate.sample.Depth;
import dev.shunt.estimate.sample.ExpressionTimer;
import dev.shunt.estimate.sample.KeyScan;
import dev.shunt.estimate.sample.SampleLimit;
import dev.shunt.ledger.Journal;
import dev.shunt.planner.Plan;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Estimates a plan from samples of the live stores, and judges it against a budget. A refusal always rests on a close look. */
final class Estimator {
    private static final Logger LOG = LoggerFactory.getLogger(Estimator.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration PATIENCE_FOR_SAMPLES = Duration.ofSeconds(20);

    /** Long enough for the {@link TrafficMeter} to have forgotten a burst. */
    private static final Duration SECOND_LOOK = Duration.ofSeconds(3);

    private static final double SECONDS_WORTH_A_CLOSE_LOOK = 15;
    private static final double WIDE_MARGIN = 2;

    enum Look {
        GLANCE,
        /** The samples of a close look, with the brief timing of a glance. That errs toward too much, so it misses no objection. */
        CLOSER,
        CLOSE
    }

    /** @param compared further stores to sample, as an objection to the new state's upkeep is checked against what that replaces */
    record Candidate(
            Plan plan,
            Scope scope,
            Budget budget,
            List<MigrationReport> history,
            KeyCounter keys,
            List<StoreId> compared,
            SourceFillCost fills) {
        Candidate comparing() {
            return new Candidate(plan, scope, budget, history, keys, scope.sampledToCompare(), fills);
        }

        /** Each plan for one change has the same fills, but for a rebuild, which has none. */
        Candidate with(SourceFillCost cost) {
            return new Candidate(plan, scope, budget, history, keys, compared, cost);
        }
    }

    private final LeaderTerm term;
    private final Surveyor surveyor;
    private final Executor background;

    Estimator(LeaderTerm term, Surveyor surveyor, Executor background) {
        this.background = background;
        this.term = term;
        this.surveyor = surveyor;
    }

    CompletableFuture<Ruling> glance(Journal journal, Plan plan) {
        return rule(candidate(journal, plan, Budget.UNLIMITED, surveyor.newCounter()), Look.GLANCE, Duration.ZERO);
    }

    Candidate candidate(Journal journal, Plan plan, Budget budget, KeyCounter keys) {
        return new Candidate(
                plan,
                new Scope(journal.live(), plan),
                budget,
                journal.history().reports(),
                keys,
                List.of(),
                SourceFillCost.NONE);
    }

    /** A glance errs toward too much, and what the new state replaces may cost as much. So only a closer look's objection waits out a burst. */
    CompletableFuture<Ruling> confirm(Candidate candidate, Look look, Ruling first) {
        if (first.objectsToTraffic()) {
            Duration due = term.loop().now().plus(SECOND_LOOK);
            return rule(candidate.comparing(), Look.CLOSE)
                    .thenCompose(closer -> closer.objectsToTraffic()
                            ? rule(
                                    candidate.comparing(),
                                    Look.CLOSE,
                                    Collections.max(List.of(
                                            Duration.ZERO, due.minus(term.loop().now()))))
                            : CompletableFuture.completedFuture(closer));
        }
        if (look != Look.CLOSE && !first.objections().isEmpty()) {
            return rule(candidate.comparing(), Look.CLOSE);
        }
        return isInDoubt(look, first)
                ? rule(candidate.comparing(), Look.CLOSER)
                        .thenCompose(closer -> confirm(candidate, Look.CLOSER, closer))
                : CompletableFuture.completedFuture(first);
    }

    /** Whether a glance has found no objection, and a closer look well might. */
    static boolean isInDoubt(Look look, Ruling ruling) {
        boolean mayFillADisk =
                !ruling.scansWanted().isEmpty() && ruling.forecast().isNear(ruling.freeDiskBytes());
        boolean harmless = ruling.hasWideMargin()
                || (!mayFillADisk && ruling.forecast().estimate().seconds() < SECONDS_WORTH_A_CLOSE_LOOK);
        return look == Look.GLANCE && ruling.objections().isEmpty() && !harmless;
    }

    CompletableFuture<Ruling> rule(Candidate candidate, Look look) {
        return rule(candidate, look, Duration.ZERO);
    }

    /** A budget is judged only on samples of all shards, so it waits out a failover. */
    private CompletableFuture<Ruling> rule(Candidate candidate, Look look, Duration delay) {
        return rule(candidate, look, delay, term.loop().now().plus(delay).plus(PATIENCE_FOR_SAMPLES));
    }

    private CompletableFuture<Ruling> rule(Candidate candidate, Look look, Duration delay, Duration deadline) {
        int shards = term.shape().shardCount();
        Depth depth = look == Look.GLANCE ? candidate.scope.glance(shards) : candidate.scope.closeLook(shards);
        List<StoreId> stores = candidate.scope.sampled();
        Duration start = term.loop().now().plus(delay);
        var due = new CompletableFuture<Void>();
        term.loop().schedule(delay, () -> due.complete(null));
        return due.thenComposeAsync(
                        _ -> {
                            if (term.hasEnded()) {
                                throw LeaderTerm.notCoordinator();
                            }
                            if (start.compareTo(deadline) > 0) {
                                throw new SqlException(
                                        SqlState.CLUSTER_UNAVAILABLE,
                                        "some shards give no samples, so the budget cannot be judged; see the coordinator's log");
                            }
                            return surveyor.survey(look == Look.GLANCE ? stores : sampledClosely(candidate), depth);
                        },
                        term.loop())
                .thenComposeAsync(
                        survey -> survey.complete() || candidate.budget.isUnlimited()
                                ? ruleOn(survey, candidate, look, deadline)
                                : rule(candidate, look, RETRY_DELAY, deadline),
                        background)
                .whenComplete((_, _) -> LOG.debug(
                        "estimated from {} stores at {} in {} ms",
                        stores.size(),
                        depth,
                        term.loop().since(start).toMillis()));
    }

    private List<StoreId> sampledClosely(Candidate candidate) {
        Observations.Traffic traffic = surveyor.traffic();
        return Stream.of(
                        candidate.scope.sampled(),
                        new RetainedState(candidate.plan.next()).sampled(traffic),
                        candidate.compared)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** A close look counts the keys of the joins that its samples cannot bound, once all nodes are able to. */
    private CompletableFuture<Ruling> ruleOn(
            Surveyor.Survey survey, Candidate candidate, Look look, Duration deadline) {
        Ruling ruling = rule(candidate, look, survey.observations());
        if (ruling.scansWanted().isEmpty() || look == Look.GLANCE || !survey.complete()) {
            return CompletableFuture.completedFuture(ruling);
        }
        return CompletableFuture.completedFuture(ruling.scansWanted())
                .thenComposeAsync(
                        scans -> candidate.keys.count(scans, survey.observations(), candidate.budget), term.loop())
                .thenComposeAsync(
                        counted -> counted.complete() || candidate.budget.isUnlimited()
                                ? ruleOn(counted, candidate, look, deadline)
                                : rule(candidate, look, RETRY_DELAY, deadline),
                        background);
    }

    private Ruling rule(Candidate candidate, Look look, Observations observed) {
        try {
            return SampleLimit.call(() -> forecast(candidate, look, observed));
        } catch (RuntimeException failure) {
            // Expressions are run on made-up rows here. If that fails, it must not bar a change that has no budget.
            if (!candidate.budget.isUnlimited()) {
                throw failure;
            }
            LOG.warn("could not estimate a migration", failure);
            return new Ruling(
                    Forecast.blind(surveyor.speedAfter(candidate.history)),
                    List.of(),
                    List.of(),
                    ForkChoice.ALL_FORKS,
                    List.of(),
                    false,
                    observed.freeDiskBytes());
        }
    }

    private Ruling forecast(Candidate candidate, Look look, Observations observed) {
        ExpressionTimer timer = look == Look.CLOSE
                ? new ExpressionTimer(term.loop()::processorNanos)
                : ExpressionTimer.forAGlance(term.loop()::processorNanos);
        var model = new CostModel(
                candidate.plan,
                candidate.scope,
                observed,
                surveyor.speedAfter(candidate.history),
                candidate.budget,
                timer);
        Forecast forecast = model.forecast();
        List<Judge.Objection> objections = Judge.objections(
                candidate.fills.addedTo(forecast, candidate.budget), candidate.budget, observed.freeDiskBytes());
        List<KeyScan> scans = model.scansWanted(forecast);
        return new Ruling(
                forecast,
                objections,
                objections.isEmpty() ? List.of() : Remedies.of(model, candidate.fills, candidate.budget),
                model.forkChoice(),
                scans,
                scans.isEmpty()
                        && WIDE_MARGIN * forecast.peakBytes() < observed.freeDiskBytes()
                        && WIDE_MARGIN * forecast.bestDay().upkeepShare() < 1,
                observed.freeDiskBytes());
    }
}
