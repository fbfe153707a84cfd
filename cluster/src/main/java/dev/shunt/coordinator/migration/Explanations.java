package dev.shunt.coordinator.migration;

import dev.shunt.admin.Expectation;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.MigrationApi.Explanation;
import dev.shunt.admin.MigrationApi.PlanReply;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Problem;
import dev.shunt.change.Impact;
import dev.shunt.change.Lineage;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.estimate.Census;
import dev.shunt.estimate.ExpiringRows;
import dev.shunt.estimate.Sizes;
import dev.shunt.impact.GraphComparison;
import dev.shunt.impact.Outline;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Rebase;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Answers what is asked only to be shown. None of it is worked out for {@code apply}, or on the loop. */
public final class Explanations {
    private final LeaderTerm term;
    private final Admissions admissions;
    private final AlternativePlans alternatives;
    private final Surveyor surveyor;
    private final Executor background;

    public Explanations(
            LeaderTerm term,
            Admissions admissions,
            AlternativePlans alternatives,
            Surveyor surveyor,
            Executor background) {
        this.surveyor = surveyor;
        this.term = term;
        this.admissions = admissions;
        this.alternatives = alternatives;
        this.background = background;
    }

    public CompletableFuture<PlanReply> plan(PlanRequest request) {
        Journal journal = term.state().journal();
        return admissions.preview(journal, request).thenCompose(admission -> reply(admission, journal, request));
    }

    public CompletableFuture<Explanation> explain(PlanRequest request) {
        Journal journal = term.state().journal();
        return admissions
                .preview(journal, request)
                .thenCompose(admission ->
                        reply(admission, journal, request).thenCompose(reply -> explain(admission, journal, reply)));
    }

    private CompletableFuture<Explanation> explain(Admission admission, Journal journal, PlanReply reply) {
        if (reply.problem().isPresent()) {
            return CompletableFuture.completedFuture(Explanation.withoutPlan(reply));
        }
        return switch (admission) {
            case Admission.Refused _, Admission.MustWait _ ->
                CompletableFuture.completedFuture(Explanation.withoutPlan(reply));
            case Admission.Admitted admitted ->
                impact(journal, admitted.planned().plan())
                        .thenApply(impact ->
                                new Explanation(reply, Optional.of(impact), Optional.of(expectation(journal, reply))));
        };
    }

    private CompletableFuture<PlanReply> reply(Admission admission, Journal journal, PlanRequest request) {
        CompletableFuture<Map<String, String>> expiring = switch (admission) {
            case Admission.Refused _ -> CompletableFuture.completedFuture(Map.of());
            case Admission.Admitted admitted ->
                countExpiring(journal, admitted.planned().plan());
            case Admission.MustWait waiting ->
                countExpiring(journal, waiting.planned().plan());
        };
        return expiring.thenApply(counts -> reply(admission, journal, request, counts));
    }

    /** Without a shard's sample the others could not tell that it has the old rows, so there is then no count. */
    private CompletableFuture<Map<String, String>> countExpiring(Journal journal, Plan plan) {
        var rows = new ExpiringRows(journal.live(), plan);
        if (rows.stores().isEmpty()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        return CompletableFuture.supplyAsync(rows::stores, term.loop())
                .thenCompose(stores ->
                        surveyor.survey(stores, ExpiringRows.depth(term.shape().shardCount())))
                .thenApplyAsync(
                        survey -> survey.complete()
                                ? rows.inWords(
                                        survey.observations().samples(),
                                        Instant.ofEpochMilli(term.loop().wallMillis()))
                                : Map.of(),
                        background);
    }

    private PlanReply reply(Admission admission, Journal journal, PlanRequest request, Map<String, String> expiring) {
        SourceCopies copies = admission instanceof Admission.Admitted admitted
                ? admissions.copiesFor(admitted.planned(), journal, request)
                : SourceCopies.NONE;
        return copies.refusal()
                .map(why -> new Admission.Refused(new Problem(Problem.Kind.REFUSED, why)).reply(journal, expiring))
                .orElseGet(() -> reply(admission, journal, expiring).alsoWaitingFor(copies.blockers()));
    }

    private PlanReply reply(Admission admission, Journal journal, Map<String, String> expiring) {
        PlanReply reply = admission.reply(journal, expiring);
        return admission instanceof Admission.Admitted admitted
                ? reply.withSinks(new SinkEffects(
                                new DeclarationPlanning(term)
                                        .sinksLeftAloneBy(admitted.planned().declarations()),
                                journal.live(),
                                admitted.planned().plan())
                        .describe(admitted.forecast().estimate()))
                : reply;
    }

    public CompletableFuture<Sizes> sizes(Optional<String> relation) {
        var census = new Census(term.state().journal().live(), relation);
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
        return CompletableFuture.supplyAsync(
                () -> {
                    Optional<Plan> plan = allRunning(journal);
                    return new MigrationApi.Prospect(
                            new Outline(live).lineage(),
                            plan.map(change -> new Outline(change.next()).lineage()),
                            plan.map(change -> GraphComparison.of(live, change)));
                },
                background);
    }

    private static Optional<Plan> allRunning(Journal journal) {
        List<Rebase> unswapped = journal.running().stream()
                .filter(running -> !running.swapped())
                .map(RunningMigration::migration)
                .map(migration -> new Rebase(migration.plan(), migration.footprint(), migration.edits()))
                .toList();
        return unswapped.isEmpty() ? Optional.empty() : Optional.of(Rebase.together(unswapped, journal.live()));
    }

    private CompletableFuture<Impact> impact(Journal journal, Plan plan) {
        return CompletableFuture.supplyAsync(() -> GraphComparison.of(journal.live(), plan), background)
                .thenCombine(
                        alternatives.secondsToRecompute(journal, plan.next().sources()), Impact::withRecomputeSeconds);
    }

    private static Expectation expectation(Journal journal, PlanReply plan) {
        return new Expectation(
                journal.live().number(),
                Expectation.fingerprintOf(journal.live().sources()),
                journal.lastMigration(),
                plan.tables());
    }
}
