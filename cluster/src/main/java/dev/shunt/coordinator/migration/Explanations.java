package dev.shunt.coordinator.migration;

import dev.shunt.admin.Expectation;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.MigrationApi.Explanation;
import dev.shunt.admin.MigrationApi.PlanReply;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.change.Impact;
import dev.shunt.change.Lineage;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.estimate.Census;
import dev.shunt.estimate.Sizes;
import dev.shunt.impact.GraphComparison;
import dev.shunt.impact.Outline;
import dev.shunt.ledger.Journal;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Answers what is asked only to be shown. None of it is worked out for {@code apply}, or on the loop. */
public final class Explanations {
    private final LeaderTerm term;
    private final Admissions admissions;
    private final Surveyor surveyor;
    private final Executor background;

    public Explanations(LeaderTerm term, Admissions admissions, Surveyor surveyor, Executor background) {
        this.surveyor = surveyor;
        this.term = term;
        this.admissions = admissions;
        this.background = background;
    }

    public CompletableFuture<Explanation> explain(PlanRequest request) {
        Journal journal = term.state().journal();
        return admissions.preview(journal, request).thenCompose(admission -> {
            PlanReply reply = admission.reply(journal.live());
            return switch (admission) {
                case Admission.Refused _ -> CompletableFuture.completedFuture(Explanation.withoutPlan(reply));
                case Admission.Admitted admitted ->
                    impact(journal, request, admitted.plan())
                            .thenApply(impact -> new Explanation(
                                    reply, Optional.of(impact), Optional.of(expectation(journal, reply))));
            };
        });
    }

    public CompletableFuture<Sizes> sizes() {
        var census = new Census(term.state().journal().live());
        return surveyor.survey(census.stores(), census.depth(term.shape().shardCount()))
                .thenApplyAsync(survey -> census.sizes(survey.observations()), background);
    }

    public CompletableFuture<Lineage> lineage() {
        GraphVersion live = term.state().journal().live();
        return CompletableFuture.supplyAsync(() -> new Outline(live).lineage(), background);
    }

    public CompletableFuture<MigrationApi.Prospect> prospect() {
        Journal journal = term.state().journal();
        GraphVersion live = journal.live();
        Optional<Plan> plan = journal.running()
                .filter(running -> !running.swapped())
                .map(running -> running.migration().plan());
        return CompletableFuture.supplyAsync(
                () -> new MigrationApi.Prospect(
                        new Outline(live).lineage(),
                        plan.map(change -> new Outline(change.next()).lineage()),
                        plan.map(change -> GraphComparison.of(live, change))),
                background);
    }

    private CompletableFuture<Impact> impact(Journal journal, PlanRequest request, Plan plan) {
        return CompletableFuture.supplyAsync(() -> GraphComparison.of(journal.live(), plan), background)
                .thenCombine(admissions.secondsToRecompute(journal, request), Impact::withRecomputeSeconds);
    }

    private static Expectation expectation(Journal journal, PlanReply plan) {
        return new Expectation(
                journal.live().number(),
                Expectation.fingerprintOf(journal.live().sources()),
                journal.lastMigration(),
                plan.tables());
    }
}
