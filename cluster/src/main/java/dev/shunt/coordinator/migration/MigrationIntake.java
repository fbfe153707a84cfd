package dev.shunt.coordinator.migration;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.admin.Declarations;
import dev.shunt.admin.Expectation;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.admin.Problem;
import dev.shunt.admin.RestoreFence;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Blocker;
import dev.shunt.change.Edits;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Spans;
import dev.shunt.estimate.Forecast;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.MigrationQueue;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Submission;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers {@code apply}: finds the request's migration if it has one, and otherwise begins it, queues it or refuses it. */
public final class MigrationIntake {
    private final LeaderTerm term;
    private final Admissions admissions;
    private final Starter starter;
    private final Migrations migrations;

    private final UnansweredRequests underWay = new UnansweredRequests();

    public MigrationIntake(LeaderTerm term, Admissions admissions, Starter starter, Migrations migrations) {
        this.term = term;
        this.admissions = admissions;
        this.starter = starter;
        this.migrations = migrations;
    }

    /** A short migration has ended by the time of the reply. */
    public CompletableFuture<ApplyReply> apply(ApplyRequest request) {
        // A second copy of a request gets the first one's answer, or the first could still begin after that.
        Optional<CompletableFuture<ApplyReply>> first = underWay.replyTo(request.token());
        if (first.isPresent()) {
            return first.get();
        }
        Journal journal = term.state().journal();
        String fingerprint = fingerprintOf(request.plan());
        // An earlier request of its author's may yet be queued behind the migration that this one would attach to.
        Optional<ApplyReply> known = underWay.answeredOf(request.author()).isDone()
                ? find(request, fingerprint, journal)
                : findByToken(request, journal);
        RequestFence fence = migrations.fence();
        if (known.isEmpty()
                && request.after().isPresent()
                && !fence.admits(request.after().get())) {
            return CompletableFuture.completedFuture(fence.askAgain());
        }
        fence.voidAllSent();
        if (known.isPresent() || request.after().isEmpty()) {
            return CompletableFuture.completedFuture(known.orElseGet(fence::askAgain));
        }
        CompletableFuture<ApplyReply> reply = decide(request, fingerprint)
                .thenComposeAsync(this::awaitBriefly, term.loop())
                .whenCompleteAsync((_, _) -> underWay.remove(request.token()), term.loop());
        underWay.add(request, reply);
        return reply;
    }

    /** A request goes on when its command has been stopped, and is in no journal until it has been planned. */
    public CompletableFuture<List<MigrationReport>> withdraw(String author) {
        Journal journal = term.state().journal();
        Set<String> entered =
                Unfinished.in(journal).map(other -> other.submission().token()).collect(Collectors.toSet());
        migrations.fence().voidAllSent();
        return underWay.withdraw(author, entered);
    }

    public CompletableFuture<Void> allAnswered() {
        return underWay.allAnswered();
    }

    /**
     * A request may take back an earlier one that is still being planned. So it waits for its author's, and if it has nothing to
     * do, it is judged again after all others. It must not wait within its turn, which the other may need.
     */
    private CompletableFuture<ApplyReply> decide(ApplyRequest request, String fingerprint) {
        CompletableFuture<Void> earlier = underWay.allAnswered();
        boolean isFirst = earlier.isDone();
        var arrival = Arrival.of(request, term.state().journal());
        return underWay.answeredOf(request.author())
                .thenComposeAsync(_ -> judge(arrival, fingerprint), term.loop())
                .thenComposeAsync(
                        reply -> isFirst || !reply.equals(ApplyReply.NOTHING_TO_DO)
                                ? CompletableFuture.completedFuture(reply)
                                : earlier.thenComposeAsync(_ -> judge(arrival, fingerprint), term.loop()),
                        term.loop());
    }

    /** Like one that is queued, a whole folder that is overtaken keeps its edits, and so spares what was made meanwhile. */
    private CompletableFuture<ApplyReply> judge(Arrival arrival, String fingerprint) {
        var plan = new AtomicReference<>(arrival.request().plan());
        return starter.untilDecided(() -> attempt(arrival, plan, fingerprint));
    }

    /** Empty if the journal has moved on meanwhile. If the step took effect, the next attempt finds its migration. */
    private CompletableFuture<Optional<ApplyReply>> attempt(
            Arrival arrival, AtomicReference<MigrationApi.PlanRequest> plan, String fingerprint) {
        ApplyRequest request = arrival.request();
        Journal journal = term.state().journal();
        Optional<ApplyReply> answer = find(request, fingerprint, journal).or(() -> staleGraph(request, journal));
        if (answer.isPresent()) {
            return CompletableFuture.completedFuture(answer);
        }
        if (!RestoreFence.admits(request.token(), journal.live())) {
            return answer(refusal(RestoreFence.REFUSAL));
        }
        long id = journal.lastMigration() + 1;
        Spans spans = term.timelines().newSpans();
        return admissions
                .admit(journal, id, plan.get(), spans)
                .thenApply(admission -> {
                    plannedIn(admission)
                            .ifPresent(planned -> plan.set(request.plan().with(planned.requested())));
                    return admission;
                })
                .thenComposeAsync(
                        admission -> switch (unlessUnintended(admission, arrival, journal)) {
                            case Admission.Refused(Problem problem) -> answer(ApplyReply.refused(problem));
                            case Admission.MustWait waiting -> enqueue(id, request, fingerprint, journal, waiting);
                            case Admission.Admitted(PlannedChange planned, Forecast _)
                            when planned.plan().tables().isEmpty() -> nothingToDo(journal);
                            case Admission.Admitted admitted
                            when underWay.isWithdrawn(request.token()) ->
                                enqueue(id, request, fingerprint, admitted.planned());
                            case Admission.Admitted admitted ->
                                begin(id, request, fingerprint, journal, admitted, spans);
                        },
                        term.loop());
    }

    private static Admission unlessUnintended(Admission admission, Arrival arrival, Journal journal) {
        Optional<String> why = plannedIn(admission)
                .flatMap(planned -> arrival.refusalOf(planned.edits(), journal)
                        .or(() -> whyUnintended(arrival.request(), planned, journal)));
        return why.isPresent() ? new Admission.Refused(new Problem(Problem.Kind.REFUSED, why.get())) : admission;
    }

    private static Optional<PlannedChange> plannedIn(Admission admission) {
        return switch (admission) {
            case Admission.Refused _ -> Optional.empty();
            case Admission.MustWait waiting -> Optional.of(waiting.planned());
            case Admission.Admitted admitted -> Optional.of(admitted.planned());
        };
    }

    /** A plan that has been carried out already has nothing left to do, and so is not stale. */
    private static Optional<String> whyUnintended(ApplyRequest request, PlannedChange planned, Journal journal) {
        return RestoreFence.refusalOfEdits(request.token(), planned.plan().next())
                .filter(_ -> !planned.edits().isEmpty())
                .or(() -> Retractions.refusal(request, planned, journal))
                .or(() -> request.expected()
                        .filter(_ -> !planned.plan().tables().isEmpty())
                        .filter(expected -> LaterEdits.overlap(expected, planned.requested(), journal))
                        .flatMap(expected -> Staleness.ofGraph(expected, journal)));
    }

    /** Definitions that have only just been swapped in cannot be read from every node yet. */
    private CompletableFuture<Optional<ApplyReply>> nothingToDo(Journal journal) {
        return journal.swapping()
                .map(last -> migrations.watch(last.migration().id()).thenApply(_ -> Optional.<ApplyReply>empty()))
                .orElseGet(() -> answer(ApplyReply.NOTHING_TO_DO));
    }

    private CompletableFuture<Optional<ApplyReply>> begin(
            long id,
            ApplyRequest request,
            String fingerprint,
            Journal journal,
            Admission.Admitted admitted,
            Spans spans) {
        Optional<String> stale = request.expected()
                .flatMap(expected ->
                        Staleness.ofPlan(expected, admitted.planned().plan().tables()));
        if (stale.isPresent()) {
            return answer(refusal("%s", stale.get()));
        }
        Submission submission = submission(request, fingerprint);
        return answerTo(
                id,
                request,
                starter.record(
                        starter.beginning(id, submission, request.plan(), admitted, journal, submission.atMillis()),
                        spans));
    }

    private CompletableFuture<Optional<ApplyReply>> enqueue(
            long id, ApplyRequest request, String fingerprint, Journal journal, Admission.MustWait waiting) {
        if (request.noWait()) {
            return answer(refusal(
                    "%s is running. This one would have to wait for%s\nNothing was changed. To queue it, leave out --no-wait.",
                    waiting.blockers().equals(List.of(Blocker.LARGE_LOAD))
                            ? "A large transaction"
                            : waiting.blockers().stream().allMatch(Blocker::awaitsSource)
                                    ? "A source's copy"
                                    : "Another migration",
                    waiting.blockers().stream().map(Blocker::inWords).collect(Collectors.joining("\n  ", "\n  ", ""))));
        }
        if (journal.queue().entries().size() >= MigrationQueue.CAPACITY) {
            return answer(refusal(
                    "%d migrations are queued already. Nothing was changed. shunt status shows what they wait for.",
                    MigrationQueue.CAPACITY));
        }
        return enqueue(id, request, fingerprint, waiting.planned());
    }

    /** One that was withdrawn is queued and then cancelled, so that its command and the history both tell of a cancel. */
    private CompletableFuture<Optional<ApplyReply>> enqueue(
            long id, ApplyRequest request, String fingerprint, PlannedChange planned) {
        return answerTo(
                id,
                request,
                starter.record(new Step.Enqueue(new QueuedMigration(
                        id,
                        submission(request, fingerprint),
                        request.plan().with(planned.requested()),
                        request.expected(),
                        planned.plan().tables(),
                        planned.claim()))));
    }

    private CompletableFuture<Optional<ApplyReply>> answerTo(
            long id, ApplyRequest request, CompletableFuture<Starter.Result> recorded) {
        return recorded.thenComposeAsync(
                result -> switch (result) {
                    case Starter.Result.Applied _
                    when underWay.isWithdrawn(request.token()) ->
                        migrations
                                .cancel(new MigrationApi.Cancel(id, Optional.of(request.author())))
                                .thenApply(report -> Optional.of(ApplyReply.of(report)));
                    case Starter.Result.Applied _ -> answer(ApplyReply.of(migrations.report(id)));
                    case Starter.Result.Overtaken _ -> CompletableFuture.completedFuture(Optional.<ApplyReply>empty());
                    case Starter.Result.Unfit(String why) -> answer(refusal("%s", why));
                },
                term.loop());
    }

    private CompletableFuture<ApplyReply> awaitBriefly(ApplyReply reply) {
        return reply.migration()
                .filter(report -> !report.phase().isAtRest() && report.phase() != Phase.QUEUED)
                .map(report -> migrations.watch(report.id()).thenApply(ApplyReply::of))
                .orElseGet(() -> CompletableFuture.completedFuture(reply));
    }

    /** The migration that this very request started, or an unfinished one with the same definitions. */
    private Optional<ApplyReply> find(ApplyRequest request, String fingerprint, Journal journal) {
        return findByToken(request, journal)
                .or(() -> unfinished(journal).entrySet().stream()
                        .filter(each -> each.getValue().fingerprint().equals(fingerprint))
                        .map(each -> attach(request, each.getKey(), each.getValue(), journal))
                        .findFirst())
                .or(() -> journal.queue().entries().stream()
                        .filter(entry -> isWhatRemainsOf(entry, request, journal))
                        .map(entry -> attach(request, entry.id(), entry.submission(), journal))
                        .findFirst());
    }

    /** Once a {@link Preparation} is live, the same folder needs other edits to get to the same sources. */
    private boolean isWhatRemainsOf(QueuedMigration entry, ApplyRequest request, Journal journal) {
        if (Preparation.endedFor(entry, journal).isEmpty()) {
            return false;
        }
        Declarations live = new DeclarationPlanning(term).live();
        List<DeclarationEdit> first = entry.request().declarationEdits();
        return live.with(first).equals(live.with(request.plan().declarationEdits()))
                && fingerprintOf(request.plan().declaring(first))
                        .equals(entry.submission().fingerprint());
    }

    private Optional<ApplyReply> findByToken(ApplyRequest request, Journal journal) {
        return journal.history().entries().stream()
                .filter(ended -> ended.token().equals(request.token()))
                .map(ended -> ApplyReply.of(ended.report()))
                .findFirst()
                .or(() -> unfinished(journal).entrySet().stream()
                        .filter(each -> each.getValue().token().equals(request.token()))
                        .map(each -> ApplyReply.of(migrations.report(each.getKey())))
                        .findFirst());
    }

    private static Map<Long, Submission> unfinished(Journal journal) {
        var unfinished = new LinkedHashMap<Long, Submission>();
        journal.running()
                .forEach(each ->
                        unfinished.put(each.migration().id(), each.migration().submission()));
        journal.queue().entries().forEach(each -> unfinished.put(each.id(), each.submission()));
        return unfinished;
    }

    /** A request to hold must not end up live, and one to go live must not wait for a promotion that may never come. */
    private ApplyReply attach(ApplyRequest request, long id, Submission other, Journal journal) {
        boolean awaitsPromotion = other.hold()
                && journal.running(id).filter(RunningMigration::swapped).isEmpty();
        if (awaitsPromotion == request.plan().options().hold()) {
            return Retractions.refusalToAttach(request, id, journal)
                    .map(why -> refusal("%s", why))
                    .orElseGet(() -> ApplyReply.of(migrations.report(id)));
        }
        return refusal(
                "Migration %d by %s is running with the same definitions%s",
                id,
                other.author(),
                awaitsPromotion
                        ? ", and --hold. Nothing was changed. Make it live with shunt promote, or drop it with shunt cancel."
                        : ". Nothing was changed. Wait for it, or stop it with shunt cancel.");
    }

    /**
     * Edits that replace nothing unseen are as good on a later version, but see {@link LaterEdits}. And a plan that has been carried out already is not
     * stale: a command whose outcome was unknown is run again.
     */
    private static Optional<ApplyReply> staleGraph(ApplyRequest request, Journal journal) {
        return request.expected()
                .filter(_ ->
                        request.plan().edits().filter(Edits::spareUnseenChanges).isEmpty())
                .filter(_ -> !journal.live().sources().equals(request.plan().sources()))
                .flatMap(expected -> Staleness.ofGraph(expected, journal))
                .map(why -> refusal("%s", why));
    }

    private Submission submission(ApplyRequest request, String fingerprint) {
        return new Submission(
                request.token(),
                fingerprint,
                request.author(),
                request.message(),
                request.commit(),
                request.revert(),
                request.plan().options().hold(),
                term.loop().wallMillis());
    }

    private static String fingerprintOf(MigrationApi.PlanRequest plan) {
        List<Object> definitions = List.of(
                plan.sources().stream()
                        .sorted(Comparator.comparing(SourceFile::path))
                        .toList(),
                plan.options().rebuilt().isPresent()
                        ? plan.options().rebuilt().get()
                        : plan.edits().map(Edits::definitions).orElse(List.of()));
        return Expectation.fingerprintOf(Stream.concat(definitions.stream(), plan.declarations().stream())
                .toList());
    }

    private static CompletableFuture<Optional<ApplyReply>> answer(ApplyReply reply) {
        return CompletableFuture.completedFuture(Optional.of(reply));
    }

    private static ApplyReply refusal(String format, Object... arguments) {
        return ApplyReply.refused(new Problem(Problem.Kind.REFUSED, String.format(Locale.ROOT, format, arguments)));
    }
}
