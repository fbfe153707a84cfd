package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.Problem;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.coordinator.epoch.Generations;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.SourceOffset;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.MigrationHistory;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.planner.Planner;
import dev.shunt.protocol.Interim;
import dev.shunt.protocol.Publication;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Swaps each migration in once the journal says that it is ready, and lets people watch, cancel and promote them. */
public final class Migrations {
    private static final Duration LONGEST_WATCH = Duration.ofMillis(500);

    private static final Duration LONGEST_WAIT_FOR_A_CATCH_UP = Duration.ofSeconds(10);

    /** It waits for its hold to catch up. */
    private record Promotion(long migration, Duration since, CompletableFuture<Boolean> inTime) {}

    private record Watcher(long migration, Duration since, CompletableFuture<MigrationReport> report) {}

    private final LeaderTerm term;

    private final Generations generations;
    private final SpotChecks spotChecks;
    private final SourceFills fills;
    private final RequestFence fence;
    private final FreedHolds freedHolds;
    private final List<Watcher> watchers = new ArrayList<>();
    private final List<Promotion> promotions = new ArrayList<>();
    private final MigrationLog log;
    private final TimelineKeeper timelines;

    private final Map<Long, CommitPoint> judgedFrom = new HashMap<>();
    private final Swaps swaps;

    /** For each hold, how many requests to promote it are waiting. */
    private final Map<Long, Integer> cuttingOver = new HashMap<>();

    public Migrations(LeaderTerm term, Generations generations, SpotChecks spotChecks, Planner planner) {
        swaps = new Swaps(term, planner);
        this.spotChecks = spotChecks;
        this.generations = generations;
        this.term = term;
        fills = new SourceFills(term);
        fence = new RequestFence(term);
        freedHolds = new FreedHolds(term, fence, this::watch);
        timelines = new TimelineKeeper(term, generations);
        log = new MigrationLog(term.state().journal());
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

    public RequestFence fence() {
        return fence;
    }

    /** The step is the same swap as any other, so it is void if the migration was cancelled or promoted meanwhile. */
    public CompletableFuture<ApplyReply> promote(MigrationApi.Promote request) {
        CompletableFuture<ApplyReply> reply = tryToPromote(request, term.loop().now());
        cuttingOver.merge(request.migration(), 1, Integer::sum);
        term.afterwards(
                reply.exceptionally(_ -> null),
                () -> cuttingOver.computeIfPresent(request.migration(), (_, count) -> count > 1 ? count - 1 : null));
        term.wake();
        return reply;
    }

    private CompletableFuture<ApplyReply> tryToPromote(MigrationApi.Promote request, Duration since) {
        long migration = request.migration();
        Optional<CompletableFuture<ApplyReply>> ifFreed = freedHolds.promote(request);
        if (ifFreed.isPresent()) {
            return ifFreed.get();
        }
        Journal journal = term.state().journal();
        Optional<RunningMigration> held =
                journal.running(migration).filter(running -> running.phase() == Phase.HELD && spotChecks.lets(running));
        if (held.isEmpty()) {
            return watch(migration).thenApply(ApplyReply::of);
        }
        if (!fills.lets(held.get())) {
            return CompletableFuture.completedFuture(refusal(
                    "Migration %d stays held, as a source has yet to fill its columns. Promote it again then.",
                    migration));
        }
        if (held.get().isHeldButBehind()) {
            return promoteOnceCaughtUp(request);
        }
        if (term.ledger().loads().swapAwaitsLoad(held.get())) {
            // It caught up just after a large load had chosen its twins. The client asks again.
            return watch(migration).thenApply(ApplyReply::of);
        }
        boolean isSettled = term.ledger().writes().hasSettledTablesOf(held.get());
        if (!isSettled && term.loop().since(since).compareTo(LONGEST_WAIT_FOR_A_CATCH_UP) > 0) {
            // The client asks again.
            return watch(migration).thenApply(ApplyReply::of);
        }
        Optional<Swaps.Finding> finding =
                held.filter(_ -> isSettled && !swaps.isBusy()).flatMap(ready -> swaps.check(ready, journal));
        if (finding.isEmpty()) {
            var due = new CompletableFuture<Void>();
            term.loop().schedule(LeaderTerm.TICK, () -> due.complete(null));
            return due.thenCompose(_ -> term.hasEnded()
                    ? CompletableFuture.failedFuture(LeaderTerm.notCoordinator())
                    : tryToPromote(request, since));
        }
        return switch (finding.get()) {
            case Swaps.Finding.Invalid(String why) ->
                CompletableFuture.completedFuture(refusal(
                        "Migration %d stays held, as %s. Drop it with shunt cancel, and apply it again.",
                        migration, why));
            case Swaps.Finding.Valid valid -> promote(request, held.get(), valid);
        };
    }

    private CompletableFuture<ApplyReply> promote(
            MigrationApi.Promote request, RunningMigration held, Swaps.Finding.Valid merge) {
        long migration = held.migration().id();
        if (!request.after().map(fence::admits).orElse(true)) {
            return CompletableFuture.completedFuture(fence.askAgain());
        }
        fence.voidAllSent();
        return obstacleToPromoting(held.migration())
                .map(obstacle -> CompletableFuture.completedFuture(refusal(
                        "Migration %d stays held, as %s. Mend that row and promote it again, or drop it with shunt cancel.",
                        migration, obstacle)))
                .orElseGet(() -> swaps.append(swap(held, merge))
                        .thenComposeAsync(_ -> watch(migration), term.loop())
                        .thenApply(ApplyReply::of));
    }

    private Optional<String> obstacleToPromoting(Migration held) {
        // During a large load the frontier stands still, and only twins show what has been written since.
        List<RowFailure> failures = term.ledger()
                .interim()
                .map(Interim::publication)
                .orElseGet(() -> term.state().published())
                .failures();
        return held.obstacle(term.state().journal().live(), failures)
                .or(() ->
                        held.obstacle(held.retakenChecks(term.state().journal().live()), failures));
    }

    /** For a hold that was freed, and has been built again to be promoted. Empty until its merge has been checked. */
    private Optional<Step> conclusionOfPromotion(RunningMigration ready, Journal journal) {
        long id = ready.migration().id();
        long now = term.loop().wallMillis();
        return obstacleToPromoting(ready.migration())
                .<Step>map(why -> new Step.EndPromotion(id, why, now))
                .or(() -> swaps.check(ready, journal).map(finding -> switch (finding) {
                    case Swaps.Finding.Invalid(String why) -> new Step.EndPromotion(id, why, now);
                    case Swaps.Finding.Valid valid -> swap(ready, valid);
                }));
    }

    private CompletableFuture<ApplyReply> promoteOnceCaughtUp(MigrationApi.Promote request) {
        var waiting = new Promotion(request.migration(), term.loop().now(), new CompletableFuture<>());
        promotions.add(waiting);
        term.wake();
        return waiting.inTime.thenCompose(inTime -> inTime
                ? promote(request)
                : CompletableFuture.completedFuture(refusal(
                        "Migration %d stays held, as it is still catching up with a heavy write. Promote it again.",
                        waiting.migration)));
    }

    /** The swap must be in the log before the next heavy write has failed its epoch, so this cannot wait for a timer. */
    private void reviewPromotions(Journal journal) {
        journal.running().stream()
                .filter(running -> running.isBeingPromoted() && running.isHeldButBehind())
                .forEach(generations.catchUps()::hurry);
        for (Promotion waiting : List.copyOf(promotions)) {
            Optional<RunningMigration> behind =
                    journal.running(waiting.migration).filter(RunningMigration::isHeldButBehind);
            behind.ifPresent(generations.catchUps()::hurry);
            if (behind.isEmpty() || term.loop().since(waiting.since).compareTo(LONGEST_WAIT_FOR_A_CATCH_UP) > 0) {
                promotions.remove(waiting);
                waiting.inTime.complete(behind.isEmpty());
            }
        }
    }

    /** The log's thread goes on applying steps, so the ledger may by now lack a migration that this journal has. */
    public void review(Journal journal) {
        log.follow(journal);
        fills.review(journal);
        spotChecks.review(journal, generations.isServing());
        timelines.review(journal);
        judgedFrom.keySet().removeIf(migration -> journal.running(migration).isEmpty());
        swaps.review(journal);
        reviewPromotions(journal);
        List<RunningMigration> ready = journal.running().stream()
                .filter(running -> running.readyToSwap()
                        && (swapsUnasked(running)
                                || cuttingOver.containsKey(running.migration().id())))
                .filter(running -> !term.ledger().loads().swapAwaitsLoad(running))
                .filter(running -> spotChecks.lets(running)
                        || term.ledger().writes().misfitIn(running).isPresent())
                .filter(fills::lets)
                .toList();
        term.cutOver().holdFor(generations.isServing() ? ready : List.of(), journal);
        if (!swaps.isBusy() && journal.swapping().isEmpty()) {
            ready.stream()
                    .filter(Migrations::swapsUnasked)
                    .filter(term.ledger().writes()::hasSettledTablesOf)
                    .map(running -> running.isBeingPromoted()
                            ? conclusionOfPromotion(running, journal)
                            : conclusion(running, journal))
                    .flatMap(Optional::stream)
                    .findFirst()
                    .or(() -> fills.rollBack(journal))
                    .ifPresent(step -> term.afterwards(swaps.append(step), () -> {}));
        }
        watchers.removeIf(watcher -> isDue(watcher, journal) && watcher.report.complete(report(watcher.migration)));
    }

    private static boolean swapsUnasked(RunningMigration running) {
        return !running.migration().hold() || running.isBeingPromoted();
    }

    /** Empty while checks that it takes up again have yet to see all the rows that were written before it was ready. */
    private Optional<Step> conclusion(RunningMigration ready, Journal journal) {
        long id = ready.migration().id();
        Map<String, List<StoreId>> checks =
                ready.isUndoing() ? Map.of() : ready.migration().retakenChecks(journal.live());
        Publication published =
                term.ledger().loads().frontierFor(ready.migration().footprint());
        if (!checks.isEmpty()
                && !published
                        .point()
                        .covers(judgedFrom.computeIfAbsent(
                                id, _ -> term.ledger().committed()))) {
            return Optional.empty();
        }
        return ready.migration()
                .obstacle(checks, published.failures())
                .or(() -> term.ledger().writes().misfitIn(ready))
                .<Step>map(why -> new Step.RollBack(id, why, term.loop().wallMillis()))
                .or(() -> swaps.check(ready, journal).map(finding -> switch (finding) {
                    case Swaps.Finding.Invalid(String why) ->
                        new Step.RollBack(
                                id, why + ". Apply it again", term.loop().wallMillis());
                    case Swaps.Finding.Valid valid -> swap(ready, valid);
                }));
    }

    private boolean isDue(Watcher watcher, Journal journal) {
        boolean ended = journal.running(watcher.migration).isEmpty()
                && journal.queue().find(watcher.migration).isEmpty();
        return ended || term.loop().since(watcher.since).compareTo(LONGEST_WATCH) > 0;
    }

    public void refuseAll() {
        promotions.forEach(waiting -> waiting.inTime.completeExceptionally(LeaderTerm.notCoordinator()));
        watchers.forEach(watcher -> watcher.report.completeExceptionally(LeaderTerm.notCoordinator()));
    }

    public List<MigrationReport> history() {
        return term.state().journal().reports(term.loop().wallMillis(), term::dataAwaitedBy).stream()
                .map(timelines::timed)
                .toList();
    }

    private Step swap(RunningMigration ready, Swaps.Finding.Valid merge) {
        List<SourceOffset> sources = term.sources()
                .prepareSwap(
                        ready.declarationEdits(), term.state().journal().live().catalog(), tablesAfter(ready));
        Optional<SourceOffset> frontiers = term.sources()
                .carryFrontiersTo(
                        ready.rebase().tablesOver(term.state().journal().live().catalog()));
        var swap = new Step.Swap(
                ready.migration().id(),
                term.loop().wallMillis(),
                merge.text(),
                Optional.of(Stream.concat(sources.stream(), frontiers.stream()).toList())
                        .filter(all -> !all.isEmpty()),
                timelines.untilTheSwap(ready.migration().id()));
        return new OlderNodes(term).wouldMisapply(swap, ready.declarationEdits())
                ? new Step.RollBack(swap.migration(), OlderNodes.CANNOT_TELL_A_SOURCE, swap.atMillis())
                : swap;
    }

    /** Only those that it changes. The others may have changed since it was planned. */
    private static Catalog tablesAfter(RunningMigration ready) {
        var tables = new HashMap<>(ready.plan().next().catalog().tables());
        tables.keySet().retainAll(ready.migration().footprint().changed());
        return new Catalog(tables, Map.of());
    }

    MigrationReport report(long migration) {
        ClusterState state = term.state();
        return state.journal()
                .history()
                .find(migration)
                .map(MigrationHistory.Ended::report)
                .or(() -> generations.migrations(state).stream()
                        .filter(report -> report.id() == migration)
                        .findFirst())
                .map(spotChecks::withUndecided)
                .map(fills::withProgress)
                .map(timelines::timed)
                .orElseThrow(
                        () -> new SqlException(SqlState.INVALID_PARAMETER_VALUE, "there is no migration " + migration));
    }

    private static ApplyReply refusal(String format, Object... arguments) {
        return ApplyReply.refused(new Problem(Problem.Kind.REFUSED, String.format(Locale.ROOT, format, arguments)));
    }
}
