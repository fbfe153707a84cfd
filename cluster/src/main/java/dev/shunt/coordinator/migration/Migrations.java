package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.admin.MigrationApi.PlanReply;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Problem;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.coordinator.epoch.Generations;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.estimate.Forecast;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.Step;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.planner.Plan;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Plans and admits migrations, and swaps each in once the journal says that it is ready. */
public final class Migrations {
    private static final Duration LONGEST_WATCH = Duration.ofMillis(500);

    private record Watcher(long migration, Duration since, CompletableFuture<MigrationReport> report) {}

    private final LeaderTerm term;
    private final Admissions admissions;
    private final Generations generations;
    private final List<Watcher> watchers = new ArrayList<>();
    private final MigrationLog log;
    private final SetAsideRebuilds rebuilds;
    private boolean swapping;

    public Migrations(LeaderTerm term, Admissions admissions, Generations generations) {
        this.generations = generations;
        this.term = term;
        this.admissions = admissions;
        log = new MigrationLog(term.state().journal());
        rebuilds = new SetAsideRebuilds(term, this::admit);
    }

    public CompletableFuture<PlanReply> plan(PlanRequest request) {
        Journal journal = term.state().journal();
        return admissions.preview(journal, request).thenApply(admission -> admission.reply(journal.live()));
    }

    public CompletableFuture<ApplyReply> apply(ApplyRequest request) {
        return rebuilds.applyFirst(request);
    }

    private CompletableFuture<ApplyReply> admit(ApplyRequest request) {
        Journal journal = term.state().journal();
        Optional<ApplyReply> answer = answerWithoutPlanning(request, journal);
        if (answer.isPresent()) {
            return CompletableFuture.completedFuture(answer.get());
        }

        return admissions.admit(journal, request.plan()).thenCompose(admission -> switch (admission) {
            case Admission.Refused(Problem problem) -> CompletableFuture.completedFuture(ApplyReply.refused(problem));
            case Admission.Admitted(Plan plan, var _)
            when plan.tables().isEmpty() -> CompletableFuture.completedFuture(ApplyReply.NOTHING_TO_DO);
            case Admission.Admitted(Plan plan, Forecast forecast) ->
                begin(
                        request,
                        journal,
                        new Migration(
                                journal.lastMigration() + 1,
                                request.token(),
                                request.author(),
                                request.revert(),
                                request.plan().options().hold(),
                                plan,
                                forecast.estimate(),
                                forecast.pacing(),
                                forecast.diskToReserve(Admissions.budgetOf(request.plan())),
                                term.loop().wallMillis()));
        });
    }

    public CompletableFuture<MigrationReport> watch(long migration) {
        if (term.hasEnded()) {
            throw LeaderTerm.notCoordinator();
        }
        report(migration);
        var watcher = new Watcher(migration, term.loop().now(), new CompletableFuture<>());
        watchers.add(watcher);
        term.wake();
        return watcher.report;
    }

    public CompletableFuture<MigrationReport> cancel(MigrationApi.Cancel request) {
        long migration = request.migration();
        String reason = "it was cancelled"
                + request.author().map(author -> " by " + author).orElse("");
        return term.append(new Step.RollBack(migration, reason, term.loop().wallMillis()))
                .thenComposeAsync(_ -> watch(migration), term.loop());
    }

    /** The step is the same swap as any other, so it is void if the migration was cancelled or promoted meanwhile. */
    public CompletableFuture<ApplyReply> promote(long migration) {
        Optional<Migration> held = term.state()
                .journal()
                .running()
                .filter(running -> running.migration().id() == migration && running.phase() == Phase.HELD)
                .map(Journal.Running::migration);
        if (held.isEmpty()) {
            return watch(migration).thenApply(ApplyReply::of);
        }
        return held.get()
                .obstacle(term.state().published().failures())
                .map(obstacle -> CompletableFuture.completedFuture(refusal(
                        "Migration %d stays held, as %s. Mend that row and promote it again, or drop it with shunt cancel.",
                        migration, obstacle)))
                .orElseGet(() -> term.append(swap(migration))
                        .thenComposeAsync(_ -> watch(migration), term.loop())
                        .thenApply(ApplyReply::of));
    }

    public void review() {
        log.follow(term.state().journal());
        rebuilds.review(generations.isServing());
        Optional<Journal.Running> running = term.state().journal().running();
        if (!swapping
                && running.filter(current ->
                                current.readyToSwap() && !current.migration().hold())
                        .isPresent()) {
            swapping = true;
            term.afterwards(term.append(swap(running.get().migration().id())), () -> swapping = false);
        }
        long runningId = running.map(current -> current.migration().id()).orElse(0L);
        watchers.removeIf(watcher -> (watcher.migration != runningId
                        || term.loop().since(watcher.since).compareTo(LONGEST_WATCH) > 0)
                && watcher.report.complete(report(watcher.migration)));
    }

    public void refuseAll() {
        watchers.forEach(watcher -> watcher.report.completeExceptionally(LeaderTerm.notCoordinator()));
    }

    public List<MigrationReport> history() {
        return term.state().journal().reports(term.loop().wallMillis());
    }

    /** Whether or not the step took effect, asking again gives the answer: ours is running, or another's won. A short migration has ended by the time of the reply. */
    private CompletableFuture<ApplyReply> begin(ApplyRequest request, Journal journal, Migration migration) {
        Optional<String> stale = request.expected()
                .flatMap(expected -> Staleness.ofPlan(expected, migration.plan().tables()));
        if (stale.isPresent()) {
            return CompletableFuture.completedFuture(refusal("%s", stale.get()));
        }
        byte[] entry = new Entry(term.number(), new Step.BeginMigration(migration, journal.firstFreeNumber())).encode();
        if (entry.length > ReplicatedLog.MAX_ENTRY_BYTES) {
            return CompletableFuture.completedFuture(refusal(
                    "The plan takes %,d bytes, and the journal holds at most %,d. Nothing was changed.",
                    entry.length, ReplicatedLog.MAX_ENTRY_BYTES));
        }
        return term.append(entry)
                .thenComposeAsync(
                        _ -> {
                            if (term.hasEnded()) {
                                throw LeaderTerm.notCoordinator();
                            }
                            term.wake();
                            return admit(request);
                        },
                        term.loop())
                .thenComposeAsync(
                        reply -> reply.migration()
                                .filter(report -> !report.phase().isAtRest())
                                .map(report -> watch(report.id()).thenApply(ApplyReply::of))
                                .orElseGet(() -> CompletableFuture.completedFuture(reply)),
                        term.loop());
    }

    private Optional<ApplyReply> answerWithoutPlanning(ApplyRequest request, Journal journal) {
        Optional<MigrationReport> ended = journal.history().stream()
                .filter(earlier -> earlier.token().equals(request.token()))
                .map(Journal.Ended::report)
                .findFirst();
        if (ended.isPresent()) {
            return ended.map(ApplyReply::of);
        }
        if (journal.running().isPresent()) {
            return Optional.of(attach(request, journal.running().get()));
        }
        if (!request.after().equals(Optional.of(journal.lastMigration()))) {
            return Optional.of(ApplyReply.askAgainAfter(journal.lastMigration()));
        }
        // A plan that has been carried out already is not stale: a command whose outcome was unknown is run again.
        return request.expected()
                .filter(_ -> !journal.live().sources().equals(request.plan().sources()))
                .flatMap(expected -> Staleness.ofGraph(expected, journal))
                .map(why -> refusal("%s", why));
    }

    /** A request to hold must not end up live, and one to go live must not wait for a promotion that may never come. */
    private ApplyReply attach(ApplyRequest request, Journal.Running current) {
        Migration running = current.migration();
        boolean awaitsPromotion = running.hold() && !current.swapped();
        if (running.token().equals(request.token())
                || (awaitsPromotion == request.plan().options().hold()
                        && Set.copyOf(running.plan().next().sources())
                                .equals(Set.copyOf(request.plan().sources())))) {
            return ApplyReply.of(report(running.id()));
        }
        return refusal(
                "Migration %d by %s is running%s",
                running.id(),
                running.author(),
                awaitsPromotion
                        ? ", with --hold. Nothing was changed. Make it live with shunt promote, or drop it with shunt cancel."
                        : ". Nothing was changed. Wait for it, or stop it with shunt cancel.");
    }

    private Step swap(long migration) {
        return new Step.Swap(migration, term.loop().wallMillis());
    }

    private MigrationReport report(long migration) {
        return generations
                .migration(term.state())
                .filter(report -> report.id() == migration)
                .or(() -> history().stream()
                        .filter(report -> report.id() == migration)
                        .findFirst())
                .orElseThrow(
                        () -> new SqlException(SqlState.INVALID_PARAMETER_VALUE, "there is no migration " + migration));
    }

    private static ApplyReply refusal(String format, Object... arguments) {
        return ApplyReply.refused(new Problem(Problem.Kind.REFUSED, String.format(Locale.ROOT, format, arguments)));
    }
}
