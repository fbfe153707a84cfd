package dev.shunt.coordinator.epoch;

import dev.shunt.change.Phase;
import dev.shunt.change.TableChange;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Stretch;
import dev.shunt.ledger.Verdict;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.loop.Futures;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.protocol.EpochFailure;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Sees to it that an epoch which failed is not simply run again, to fail in the same way. It tries in turn: shorter
 * epochs, building in bulk what was to be patched, letting the migration whose stores are to blame fall behind, restarting
 * it or rolling it back, and setting the live ones aside.
 *
 * <p>A node that runs out of memory says afterwards which stores it was computing. Where other faults strike may be chance, so that counts
 * only if no epoch can finish, and a migration waits to drop or redefine the views of those very stores.
 */
final class EpochFailureHandler {
    private static final Logger LOG = LoggerFactory.getLogger(EpochFailureHandler.class);

    private static final String TOO_MUCH = "changes too many of its rows at once, or takes too long or too much memory";

    /** Each try holds up all views, so a part with no more transactions than this is not split again. */
    private static final int FEW_TRANSACTIONS = 64;

    /** Faults of nodes must not be taken for a stall: it is this long without a publication, though epochs are tried. */
    private static final Duration STALL = Duration.ofSeconds(30);

    private static final int FAILED_EPOCHS_OF_A_STALL = 5;

    /**
     * If the coordinators die too, none sees that many epochs fail. The log shows only that generations were started, as
     * they also are while nodes keep failing for other reasons, so far more of that is needed.
     */
    private static final Duration UNSEEN_STALL = Duration.ofMinutes(2);

    private static final int GENERATIONS_OF_AN_UNSEEN_STALL = 15;

    /** A slice has part of a transaction that is too large for one epoch. {@code missedBy} has the migrations that did not take its writes, and {@code sizes} those of its transactions that are known. */
    private record Epoch(
            CommitPoint from,
            CommitPoint to,
            List<Portion> writes,
            List<WriteSize> sizes,
            List<Long> missedBy,
            long rowsWritten,
            boolean isSlice,
            boolean beganWithinTransaction) {
        long transactions() {
            return to.position() - from.position();
        }
    }

    /**
     * A generation that goes on after a failed epoch.
     *
     * @param unfinish must be told of each migration that falls behind, before the log is
     */
    record Aborted(Step.Abort step, LongConsumer unfinish) {}

    private final LeaderTerm term;
    private final FullDisks fullDisks;
    private final CatchUps catchUps;
    private final Deaths deaths = new Deaths();
    private final Splits splits = new Splits();
    private final Allowances allowances;

    /** Why each of some migrations waits for a plan without patches. */
    private final SortedMap<Long, String> awaitingPlan = new TreeMap<>();

    private Optional<Epoch> running = Optional.empty();
    private CommitPoint heavyWritesEnd;
    private boolean withinTransaction;
    private Optional<String> unexplainedError = Optional.empty();

    /** How many generations in a row this coordinator has seen end in an epoch, with nothing published. */
    private int failedEpochs;

    /** The last generation ended for want of nodes, which is no fault of any view. */
    private boolean lackedNodes;

    private boolean endingStall;

    EpochFailureHandler(LeaderTerm term, FullDisks fullDisks, CatchUps catchUps) {
        this.catchUps = catchUps;
        this.term = term;
        this.fullDisks = fullDisks;
        allowances = new Allowances(term);
        heavyWritesEnd = term.ledger().setAside().all().stream().anyMatch(SetAside::isBehind)
                ? term.ledger().committed()
                : CommitPoint.START;
    }

    SortedMap<Long, String> awaitingPlan() {
        return new TreeMap<>(awaitingPlan);
    }

    void stopAwaitingPlan(long migration) {
        awaitingPlan.remove(migration);
    }

    /** Gives the time that it may take. */
    Optional<Duration> epochStarted(
            CommitPoint from, Stretch writes, List<Long> missedBy, WriteWindow.Forecast forecast, boolean isReplay) {
        running = Optional.of(new Epoch(
                from,
                writes.end(),
                writes.portions(),
                forecast.transactions(),
                missedBy,
                writes.rows(),
                withinTransaction || !writes.endsTransaction(),
                withinTransaction));
        withinTransaction = !writes.endsTransaction();
        return allowances.grant(from, writes, forecast, isReplay);
    }

    void epochHasCost(EpochCost cost) {
        allowances.epochHasCost(cost);
    }

    void epochEnded() {
        running.filter(_ -> allowances.isSpent()).ifPresent(epoch -> splits.joinAfter(epoch.to));
        running = Optional.empty();
        splits.forgetUpTo(term.state().checkpoint().point());
        if (generationsSincePublication() == 0) {
            unexplainedError = Optional.empty();
        }
    }

    /** How far the epoch that starts at this point may go. */
    CommitPoint latestEndAfter(CommitPoint point) {
        return splits.latestEndAfter(point, term.ledger().committed());
    }

    /** Backfills wait while one of them lacks a plan, and while the writes of a failed epoch are run again. A catch-up that began before those would only meet them again. */
    boolean allowsPiecesAt(CommitPoint point) {
        return awaitingPlan.isEmpty()
                && !splits.contain(point)
                && point.covers(heavyWritesEnd)
                && !fullDisks.pausesBuilds();
    }

    /** An internal error that stops every view, as it is not that of any store. */
    Optional<String> unexplainedError() {
        return unexplainedError;
    }

    /** The next generation should wait for the result. */
    CompletableFuture<?> generationEnded(GenerationWorkers workers) {
        Optional<EpochFailure> failure = workers.epochFailure();
        Optional<Epoch> last = running;
        running = Optional.empty();
        withinTransaction = false;
        lackedNodes = workers.lackedNodes();
        failedEpochs = last.isEmpty() || lackedNodes || generationsSincePublication() == 0 ? 0 : failedEpochs + 1;
        return failure.isEmpty() || last.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : remedy(failure.get(), last.get(), Optional.empty());
    }

    /** The shards have taken back the running epoch's writes. The next should wait for the result. */
    CompletableFuture<?> epochAborted(EpochFailure failure, Aborted aborted) {
        Epoch last = running.orElseThrow();
        running = Optional.empty();
        withinTransaction = last.beganWithinTransaction;
        return remedy(failure, last, Optional.of(aborted));
    }

    private CompletableFuture<?> remedy(EpochFailure failure, Epoch epoch, Optional<Aborted> aborted) {
        // What is too much for a twin is put down to its origin, with which it goes.
        List<StoreId> stores = term.ledger().loads().originsOf(failure.stores());
        if (stores.isEmpty() && !failure.stores().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return switch (failure) {
            case EpochFailure.Overrun overrun -> overran(stores, overrun, epoch, aborted);
            case EpochFailure.Thrown thrown -> threw(stores, thrown, aborted.map(Aborted::step));
        };
    }

    private CompletableFuture<?> threw(List<StoreId> stores, EpochFailure.Thrown failure, Optional<Step.Abort> abort) {
        String reason = "of an internal error: " + failure.exception();
        if (stores.isEmpty()) {
            LOG.error("no epoch can finish, because {}", reason);
            unexplainedError = Optional.of(failure.exception());
            return rollBack(term.state().journal().inTransition(), _ -> "an epoch failed because " + reason);
        }
        return blame(stopping(stores, failure.cause(), reason).after(abort));
    }

    private CompletableFuture<?> overran(
            List<StoreId> stores, EpochFailure.Overrun failure, Epoch epoch, Optional<Aborted> aborted) {
        failedEpochs = 0;
        if (failure.inBackfill()) {
            String why = failure.whyIndivisible().orElse("one row " + TOO_MUCH);
            // A change may need more memory than a build from nothing, so only the failure of that is final.
            return stores.stream().anyMatch(this::catchesUp)
                            || buildingOn(stores).stream().anyMatch(catchUps::hasFallenBehind)
                    ? blame(stopping(stores, SetAside.Cause.HEAVY_WRITE, why))
                    : cannotGoOn(stores, SetAside.Cause.TOO_LARGE, why);
        }
        allowances.overran();
        List<StoreId> tables = writtenTablesAbove(stores, epoch);
        // Only stores that have run can be blamed, and there is no time for another try.
        boolean isLast = allowances.isLastTry();
        List<StoreId> blamed = isLast
                ? Stream.concat(stores.stream(), storesBelow(tables)).distinct().toList()
                : stores;
        long innocent = epoch.sizes.stream()
                .filter(size -> Collections.disjoint(size.rows().keySet(), tables))
                .count();
        boolean maySplit = !isLast
                && allowances.hasTimeForParts()
                && epoch.transactions() - innocent > 1
                && failure.whyIndivisible().isEmpty();
        return overwhelmed(blamed, epoch, maySplit, aborted);
    }

    private List<StoreId> writtenTablesAbove(List<StoreId> stores, Epoch epoch) {
        List<Dataflow> dataflows = term.state().journal().possibleDataflows();
        return Stream.concat(epoch.sizes.stream(), Stream.of(WriteSize.loggedIn(epoch.writes)))
                .flatMap(size -> size.rows().keySet().stream())
                .distinct()
                .filter(table -> !Collections.disjoint(stores, Downstream.of(List.of(table), dataflows)))
                .toList();
    }

    private Stream<StoreId> storesBelow(List<StoreId> tables) {
        return Downstream.of(tables, List.of(term.state().journal().dataflow())).stream()
                .filter(store -> !tables.contains(store) && !isSpared(store) && !isBehind(store));
    }

    private CompletableFuture<?> overwhelmed(
            List<StoreId> stores, Epoch epoch, boolean maySplit, Optional<Aborted> aborted) {
        Optional<Step.Abort> abort = aborted.map(Aborted::step);
        String reason = "a write just before commit point %d %s".formatted(epoch.to.position(), TOO_MUCH);
        List<RunningMigration> able = ableToFallBehind(stores, epoch);
        // Shorter epochs prove nothing of a build: the replay may start before its backfills did, and so spare it the
        // write.
        List<RunningMigration> building = able.stream()
                .filter(current -> !current.progress().finished() || catchUps.isOutpaced(current))
                .toList();
        boolean isSplit = !notBuiltBy(building, stores).isEmpty() && epoch.rowsWritten > 0 && maySplit && split(epoch);
        if (!isSplit) {
            allowances.blamed();
        }
        var steps = new ArrayList<CompletableFuture<?>>();
        for (RunningMigration current : isSplit ? building : able) {
            aborted.ifPresent(
                    generation -> generation.unfinish.accept(current.migration().id()));
            steps.add(catchUps.fallBehind(current, epoch.writes, stores, reason, abort));
        }
        List<StoreId> others = notBuiltBy(able, stores);
        if (!isSplit && !others.isEmpty()) {
            Step.SetAsideStores step =
                    stopping(others, SetAside.Cause.HEAVY_WRITE, reason).after(abort);
            heavyWritesEnd = term.ledger().committed();
            steps.add(blame(term.shape().featureLevel() >= SetAside.Round.LEVEL ? step.keepingRows() : step));
        }
        return CompletableFuture.allOf(steps.toArray(CompletableFuture[]::new));
    }

    /** It is of no use to a migration that builds on a live store which is to blame, or that had missed the epoch already. */
    private List<RunningMigration> ableToFallBehind(List<StoreId> blamed, Epoch epoch) {
        List<RunningMigration> losingSources =
                buildingOn(blamed.stream().filter(store -> !isBuilt(store)).toList());
        return buildingOn(blamed).stream()
                .filter(catchUps::mayFallBehind)
                .filter(current -> !losingSources.contains(current)
                        && !epoch.missedBy.contains(current.migration().id()))
                .toList();
    }

    private List<StoreId> notBuiltBy(List<RunningMigration> migrations, List<StoreId> stores) {
        return stores.stream()
                .filter(store -> !isBuilt(store)
                        || migrations.stream()
                                .noneMatch(current ->
                                        current.migration().footprint().owns(store)))
                .toList();
    }

    /** For stores that their migrations cannot build as they were planned. */
    private CompletableFuture<?> cannotGoOn(List<StoreId> stores, SetAside.Cause cause, String reason) {
        List<RunningMigration> migrations = buildingOn(stores);
        if (canGoOnInBulk(migrations)) {
            migrations.forEach(current ->
                    awaitingPlan.put(current.migration().id(), couldNotBuild(stores, current.plan(), reason)));
            return CompletableFuture.completedFuture(null);
        }
        List<StoreId> failed = awaitingRebuild(migrations, stores);
        CompletableFuture<?> rolledBack = blame(stopping(stores, cause, reason));
        return failed.isEmpty()
                ? rolledBack
                : rolledBack.thenComposeAsync(
                        _ -> setAside(stopping(failed, cause, "it cannot be built again: " + reason)), term.loop());
    }

    private static boolean canGoOnInBulk(List<RunningMigration> migrations) {
        return !migrations.isEmpty()
                && migrations.stream()
                        .allMatch(current -> current.canBeReplanned()
                                && current.plan().transition().forks() > 0);
    }

    /** The stores that are set aside, and that these were to replace. Their views must not go on saying that they catch up. */
    private List<StoreId> awaitingRebuild(List<RunningMigration> migrations, List<StoreId> replacements) {
        List<String> views = migrations.stream()
                .filter(current -> current.migration().edits().isEmpty())
                .flatMap(current -> viewsOf(replacements, current.plan()).stream())
                .toList();
        return term.ledger().setAside().all().stream()
                .filter(SetAside::isCatchingUp)
                .filter(group -> !Collections.disjoint(
                        views,
                        Downstream.views(
                                group.stores(), term.state().journal().live().catalog())))
                .flatMap(group -> group.stores().stream())
                .toList();
    }

    private boolean isSpared(StoreId store) {
        return term.ledger().setAside().spare(store, term.state().checkpoint());
    }

    private boolean isBehind(StoreId store) {
        return term.ledger().setAside().isBehind(store);
    }

    private boolean catchesUp(StoreId store) {
        return isBehind(store)
                || term.ledger()
                        .loadRound()
                        .filter(round -> round.stores().contains(store))
                        .isPresent();
    }

    private boolean isBuilt(StoreId store) {
        Journal journal = term.state().journal();
        return !Objects.equals(
                journal.live().dataflow().storesById().get(store),
                journal.dataflow().storesById().get(store));
    }

    private static List<String> viewsOf(List<StoreId> stores, Plan plan) {
        return Downstream.viewsAndChangelogs(
                Downstream.of(stores, List.of(plan.transition(), plan.next().dataflow())),
                plan.next().catalog(),
                plan.next().dataflow());
    }

    private static String couldNotBuild(List<StoreId> stores, Plan plan, String reason) {
        return "%s could not be built, because %s".formatted(String.join(", ", viewsOf(stores, plan)), reason);
    }

    /** Call it with every review. */
    void watchForDeaths(Map<NodeId, ToWorker.Report> reports) {
        List<StoreId> culprits = deaths.culprits(
                reports.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, report -> report.getValue().deaths())),
                term.loop().wallMillis(),
                term.ledger().loads()::originsOf,
                store -> term.state().journal().dataflow().storesById().containsKey(store) && !isSpared(store),
                store -> isBuilt(store) || catchesUp(store));
        if (!culprits.isEmpty()) {
            String reason = "nodes ran out of memory twice while computing it";
            List<StoreId> built = culprits.stream().filter(this::isBuilt).toList();
            term.afterwards(
                    built.isEmpty()
                            ? blame(stopping(culprits, SetAside.Cause.HEAVY_WRITE, reason))
                            : cannotGoOn(built, SetAside.Cause.KILLED_NODES, reason),
                    () -> {});
        }
    }

    /** Call it with every review. */
    void watchForStall(Map<NodeId, ToWorker.Report> reports) {
        Journal journal = term.state().journal();
        awaitingPlan.keySet().removeIf(migration -> journal.running(migration).isEmpty());
        for (RunningMigration waiting : journal.running()) {
            if (!endingStall && waiting.phase() != Phase.HELD && isStalled(waiting)) {
                endStall(waiting, suspects(waiting, reports));
            }
        }
    }

    /** A view must not fail on a guess. State that is only retained can be given up on one, as nobody reads it. */
    private List<StoreId> suspects(RunningMigration waiting, Map<NodeId, ToWorker.Report> reports) {
        GraphVersion live = term.state().journal().live();
        List<String> replaced = waiting.swapped()
                ? List.of()
                : waiting.migration().plan().tables().stream()
                        .map(TableChange::name)
                        .toList();
        var suspected = new HashSet<>(Downstream.neededOnlyBy(List.of(), live));
        reports.values().forEach(report -> suspected.addAll(report.interruptedIn()));
        suspected.removeIf(this::isSpared);
        return Downstream.neededOnlyBy(replaced, live).stream()
                .filter(suspected::contains)
                .toList();
    }

    private void endStall(RunningMigration waiting, List<StoreId> stores) {
        if (stores.isEmpty()) {
            return;
        }
        endingStall = true;
        failedEpochs = 0;
        String reason = "no epoch could finish while migration %d waited to replace it"
                .formatted(waiting.migration().id());
        term.afterwards(
                rollBack(buildingOn(stores), _ -> "no epoch could finish; its views are set aside, so apply it again"),
                () -> {});
        term.afterwards(setAside(stopping(stores, SetAside.Cause.INTERNAL_ERROR, reason)), () -> endingStall = false);
    }

    private boolean isStalled(RunningMigration waiting) {
        long millis = term.loop().wallMillis()
                - Math.max(waiting.migration().startedAtMillis(), term.ledger().publishedAtMillis());
        long generations = generationsSincePublication();

        boolean keepsFailing = generations > 0 && failedEpochs >= FAILED_EPOCHS_OF_A_STALL;
        return (millis > STALL.toMillis() && keepsFailing)
                || (millis > UNSEEN_STALL.toMillis() && generations >= GENERATIONS_OF_AN_UNSEEN_STALL && !lackedNodes);
    }

    private long generationsSincePublication() {
        long current = term.state().generation().number();
        // The numbers that were skipped after a vouch are no generations that failed.
        long skipped = current < ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH ? 0 : Math.min(current, term.number());
        return current - Math.max(skipped, term.ledger().latest().epoch().generation());
    }

    private boolean split(Epoch failed) {
        CommitPoint computed = term.ledger().latest().point();
        boolean wasPart = splits.contain(failed.from);
        boolean replayed = !failed.from.covers(computed);
        if (failed.transactions() <= ((wasPart || failed.isSlice) && !replayed ? FEW_TRANSACTIONS : 1)) {
            return false;
        }
        // What has been published did pass once, so the writes after it are suspected first.
        splits.add(replayed && !computed.covers(failed.to) ? computed : failed.from, failed.to);
        return true;
    }

    private CompletableFuture<?> blame(Step.SetAsideStores step) {
        List<StoreId> stores = step.stores();
        Journal journal = term.state().journal();
        Map<StoreId, Store> live = journal.live().dataflow().storesById();
        List<RunningMigration> migrations = buildingOn(stores).stream()
                .filter(current -> !current.isUndoing())
                .toList();
        if (migrations.isEmpty()) {
            return setAside(step);
        }
        CompletableFuture<?> rolledBack = Futures.all(migrations.stream()
                .map(current -> term.append(giveWay(current, stores, step.cause(), step.reason())))
                .toList());
        // What a migration has added to a live store may be all that is wrong with it.
        Map<StoreId, Store> planned = journal.dataflow().storesById();
        List<StoreId> untouched = stores.stream()
                .filter(store -> Objects.equals(live.get(store), planned.get(store)))
                .toList();
        return untouched.isEmpty()
                ? rolledBack
                : rolledBack.thenComposeAsync(_ -> setAside(step.of(untouched)), term.loop());
    }

    /** A heavy write is no fault of the migration's, and a backfill from a later snapshot takes its rows in bulk. */
    private Step giveWay(RunningMigration current, List<StoreId> stores, SetAside.Cause cause, String reason) {
        long id = current.migration().id();
        long now = term.loop().wallMillis();
        return cause == SetAside.Cause.HEAVY_WRITE && current.canBeRequeued()
                ? new Step.Requeue(id, "it begins again, because " + reason, now)
                : term.state().journal().stepToGiveUp(id, couldNotBuild(stores, current.plan(), reason), now);
    }

    /** The migrations that build or hold anything that depends on these stores. */
    private List<RunningMigration> buildingOn(List<StoreId> stores) {
        Journal journal = term.state().journal();
        Map<StoreId, Store> live = journal.live().dataflow().storesById();
        Map<StoreId, Store> planned = journal.dataflow().storesById();
        List<StoreId> built = Downstream.of(stores, List.of(journal.dataflow())).stream()
                .filter(store -> !Objects.equals(live.get(store), planned.get(store)))
                .toList();
        return journal.inTransition().stream()
                .filter(current -> built.stream().anyMatch(current.migration().footprint()::owns))
                .toList();
    }

    private CompletableFuture<?> rollBack(List<RunningMigration> migrations, Function<Plan, String> reason) {
        return Futures.all(migrations.stream()
                .map(current -> term.append(term.state()
                        .journal()
                        .stepToGiveUp(
                                current.migration().id(),
                                reason.apply(current.plan()),
                                term.loop().wallMillis())))
                .toList());
    }

    private Step.SetAsideStores stopping(List<StoreId> stores, SetAside.Cause cause, String reason) {
        return new Step.SetAsideStores(stores, cause, reason, term.loop().wallMillis());
    }

    private CompletableFuture<Verdict> setAside(Step.SetAsideStores step) {
        GraphVersion live = term.state().journal().live();
        LOG.atLevel(step.cause() == SetAside.Cause.HEAVY_WRITE ? Level.WARN : Level.ERROR)
                .log(
                        "setting aside the views {}, of the stores {}, because {}",
                        Downstream.views(Downstream.of(step.stores(), List.of(live.dataflow())), live.catalog()),
                        step.stores().stream().map(StoreId::number).toList(),
                        step.reason());
        return term.append(step);
    }
}
