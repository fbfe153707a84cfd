package dev.shunt.ledger;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Blocker;
import dev.shunt.change.Budget;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.dataflow.AddedState;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.MigrationHistory.Ended;
import dev.shunt.merge.PastMigration;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Rebase;
import dev.shunt.planner.Rebuild;
import dev.shunt.planner.Reversal;
import dev.shunt.protocol.Publication;
import dev.shunt.sql.text.GraphText;
import dev.shunt.topology.NodeId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The versions of the graph, and where each migration stands.
 *
 * <pre>
 * [QUEUED] -- begin --> FILLING -- checkpoint with all fills finished, swap --> SWAPPING -- publish --> DONE
 *     `--> REFUSED         `-- roll back --> ROLLED_BACK
 * </pre>
 *
 * The swap goes straight to DONE if the epoch that is published already has the new version's stores.
 *
 * <p>A migration that was asked to hold goes from FILLING to HELD, once an epoch that can serve both versions has been
 * published. It stays there until a person swaps it in or rolls it back, even if its state has to be freed.
 *
 * <p>One that must give up its hidden state, as for a view that is set aside, goes back to QUEUED. One that falls behind a
 * heavy write keeps its phase.
 *
 * <p>A rebuild cannot just be dropped, as its views have stopped. Rolling it back leads to ROLLING_BACK, in which its
 * restoration is filled, swapped and published in the same way, and only then to ROLLED_BACK.
 *
 * <p>No two running migrations overlap, as one that would is not let begin. So each is a difference that can be laid over
 * whichever version is live: see {@link Rebase}. Only one at a time is SWAPPING, so reads are at most a version behind.
 *
 * @param graphId tells this cluster's graph from any other's. It is absent until the first migration
 * @param spentSlots the tables whose rows may have more slots than the live version knows: see {@link FilledColumns}
 */
public record Journal(
        GraphVersion live,
        Optional<GraphVersion> prior,
        boolean reverted,
        List<RunningMigration> running,
        MigrationQueue queue,
        MigrationHistory history,
        long lastMigration,
        int firstFreeNumber,
        Optional<String> graphId,
        List<Store.Table> spentSlots) {
    static final Journal EMPTY = new Journal(
            GraphVersion.EMPTY,
            Optional.empty(),
            false,
            List.of(),
            MigrationQueue.EMPTY,
            MigrationHistory.EMPTY,
            0,
            1,
            Optional.empty(),
            List.of());

    /** Grows whenever a migration is entered, swaps or ends: whenever the same request might get another answer. */
    public long revision() {
        long ended = lastMigration - running.size() - queue.entries().size();
        return lastMigration + live.number() + ended;
    }

    public Optional<RunningMigration> running(long migration) {
        return running.stream()
                .filter(current -> current.migration().id() == migration)
                .findFirst();
    }

    /** Those whose hidden state the shards are building. */
    public List<RunningMigration> filling() {
        return running.stream().filter(RunningMigration::isBuilding).toList();
    }

    /** Those whose hidden state the shards are building or holding. */
    public List<RunningMigration> inTransition() {
        return running.stream().filter(RunningMigration::isInTransition).toList();
    }

    /** The one that has swapped, while no epoch of its version has been published. */
    public Optional<RunningMigration> swapping() {
        return running.stream().filter(RunningMigration::swapped).findFirst();
    }

    /** Those whose new versions every epoch from now on can serve beside the live one, in a replay too. */
    public List<RunningMigration> held() {
        return inTransition().stream()
                .filter(current ->
                        current.migration().hold() && current.progress().finished())
                .toList();
    }

    /** For the other holds that have begun: the names that they change in the schema {@code held}, each with its migration. */
    public Map<String, Long> changedByHoldsOtherThan(List<Long> served) {
        var claims = new TreeMap<Long, Claim>();
        running.stream()
                .map(RunningMigration::migration)
                .filter(Migration::hold)
                .forEach(hold -> claims.put(hold.id(), hold.claim()));
        queue.entries().stream()
                .filter(entry -> entry.submission().hold() && entry.restart().isPresent())
                .forEach(hold -> claims.put(hold.id(), hold.claim()));
        served.forEach(claims::remove);
        var names = new TreeMap<String, Long>();
        claims.forEach((id, claim) -> claim.footprint().changed().forEach(name -> names.put(Catalog.held(name), id)));
        return names;
    }

    /** The definitions under which sources write, to fill the columns that running migrations add. */
    public List<Catalog.Writable> widenedTables() {
        return running.stream()
                .flatMap(current -> FilledColumns.of(current.plan(), live.catalog()).stream())
                .toList();
    }

    /** What a migration with this number and claim would have to wait for. */
    public List<Blocker> blockersOf(long migration, Claim claim) {
        return queue.blockersOf(migration, claim, running);
    }

    /** The unfinished migrations that cannot go live until a person ends some hold. */
    public Set<Long> awaitingPeople() {
        Set<Long> waiting = queue.stalled(running);
        queue.entries().stream().filter(entry -> entry.submission().hold()).forEach(entry -> waiting.add(entry.id()));
        return waiting;
    }

    /** All that went live and is remembered, in the order of the swaps. */
    public List<PastMigration> wentLive() {
        var past = new ArrayList<>(history.wentLive());
        swapping()
                .filter(current -> !current.isUndoing())
                .map(RunningMigration::migration)
                .ifPresent(last -> past.add(new PastMigration(
                        last.id(),
                        last.author(),
                        last.startedAtMillis(),
                        last.submission().message(),
                        last.edits())));
        return past;
    }

    /** What each migration builds beside the live state, by its number. Its plan may still list retained stores that have been freed since. */
    public Map<Long, AddedState> addedState() {
        return running.stream()
                .filter(RunningMigration::isInTransition)
                .collect(Collectors.toMap(
                        each -> each.migration().id(),
                        each -> AddedState.between(
                                live.dataflow(), each.rebase().transitionOver(live.dataflow()))));
    }

    /** The disk that the migrations which are building were promised on each node. */
    public long promisedDiskBytes() {
        return unfinished().stream()
                .mapToLong(current -> current.migration().reservedDiskBytes())
                .sum();
    }

    private List<RunningMigration> unfinished() {
        return filling().stream()
                .filter(current -> !current.progress().finished())
                .toList();
    }

    /** The disk that the running migrations were promised on each node, and have not used yet. */
    public ToLongFunction<NodeId> reservedDiskBytes() {
        List<RunningMigration> unfinished = unfinished();
        return node -> unfinished.stream()
                .mapToLong(current -> Math.max(
                        0,
                        current.migration().reservedDiskBytes()
                                - current.progress().diskBytesByNode().getOrDefault(node, 0L)))
                .sum();
    }

    /** A revert whose outcome was unknown is run again, so a second one must stay where the first has led. */
    public Optional<List<SourceFile>> revertSources() {
        return reverted ? Optional.of(live.sources()) : prior.map(earlier -> Reversal.sources(live, earlier));
    }

    /** The time in views must not go back beyond this, for the live version's sake or for one that is being built. */
    public Optional<Instant> floorOfTime() {
        return Stream.concat(
                        Stream.of(live),
                        inTransition().stream().map(current -> current.plan().next()))
                .flatMap(version -> ClockTables.floorIn(version.catalog()).stream())
                .max(Comparator.naturalOrder());
    }

    /** What the shards must keep now. */
    public Dataflow dataflow() {
        Dataflow dataflow = live.dataflow();
        for (RunningMigration current : inTransition()) {
            dataflow = current.rebase().transitionOver(dataflow);
        }
        return dataflow;
    }

    /** The views that stand still under that dataflow. */
    public Optional<Freeze> freeze() {
        return inTransition().stream()
                .flatMap(current -> current.freeze().stream())
                .findFirst();
    }

    /** Whether a published epoch has all the stores, complete, of the version that a migration's swap would make. */
    boolean isReadableAt(Publication publication, long migration, GraphVersion next) {
        RunningMigration current = running(migration).orElseThrow();
        boolean complete = !current.isInTransition()
                || publication.filled().contains(migration)
                || publication.held().contains(migration);
        return complete
                && !current.isUndoing()
                && publication.version() == live.number()
                && dataflow().includes(next.dataflow());
    }

    /** An epoch, read as a later version whose stores it has too. It says nothing more of migrations that have ended. */
    Publication readAs(Publication publication, long version) {
        return publication.readAs(
                version,
                migration -> running(migration).isPresent(),
                freeze -> running.stream()
                        .flatMap(current -> current.freeze().stream())
                        .anyMatch(own -> own.isPublishedAs(freeze)));
    }

    /** As it would stand if the running rebuild had not begun. */
    Journal beforeFreeze() {
        return with(
                running.stream()
                        .filter(current -> current.standstill().isEmpty())
                        .toList(),
                queue,
                history);
    }

    /** Every migration that is remembered: those that have ended, in that order, then the running, then the queued. */
    public List<MigrationReport> reports(long nowMillis) {
        return reports(nowMillis, _ -> List.of());
    }

    /** The same, with the word that some wait for a large load, if one is under way. */
    public List<MigrationReport> reports(long nowMillis, Function<QueuedMigration, List<Blocker>> loads) {
        var reports = new ArrayList<>(history.reports());
        running.forEach(current -> reports.add(current.report(nowMillis)));
        reports.addAll(queuedReports(nowMillis, loads));
        return reports;
    }

    public List<MigrationReport> queuedReports(long nowMillis, Function<QueuedMigration, List<Blocker>> loads) {
        return queue.entries().stream()
                .map(entry -> {
                    var blockers = new ArrayList<>(blockersOf(entry.id(), entry.claim()));
                    blockers.addAll(loads.apply(entry));
                    return entry.report(
                            Phase.QUEUED, entry.restart().map(Restart::reason).orElse(""), blockers, nowMillis);
                })
                .toList();
    }

    Optional<Journal> enqueue(QueuedMigration entry) {
        return isDue(entry.id(), entry.submission())
                ? Optional.of(with(running, queue.with(entry), history)
                        .numbered(entry.id(), entry.submission(), firstFreeNumber))
                : Optional.empty();
    }

    Optional<Journal> dequeue(long migration, Phase phase, String detail, long atMillis) {
        return queue.find(migration)
                .map(entry -> new Ended(
                        entry.submission().token(),
                        entry.report(phase, detail, List.of(), atMillis),
                        List.of(),
                        atMillis))
                .map(ended -> with(running, queue.without(migration), history.with(ended)));
    }

    /** Whether the plan was made from the very version that is live. Whatever alters that also takes one of these numbers. */
    boolean isBasisOf(Step.BeginMigration step) {
        return step.firstFreeNumber() == firstFreeNumber
                && step.migration().plan().next().number() == live.number() + 1;
    }

    /** Void if the plan was made from another version, or a migration has begun since that it overlaps or is in conflict with. */
    Optional<Journal> begin(Step.BeginMigration step, CommitPoint committed, boolean remembersHolds) {
        Migration migration = step.migration();
        if (!isDue(migration.id(), migration.submission())
                || !isBasisOf(step)
                || running.stream()
                        .anyMatch(other -> migration.claim().blockedBy(other).isPresent())
                || SinkFit.conflict(migration.plan(), migration.claim(), migration.declarationEdits(), running)
                        .isPresent()) {
            return Optional.empty();
        }
        Optional<Standstill> standstill = migration
                .plan()
                .rebuild()
                .map(_ -> new Standstill(committed, migration.startedAtMillis(), Optional.empty()));
        Optional<Restart> restart = queue.find(migration.id()).flatMap(QueuedMigration::restart);
        var building = RunningMigration.starting(
                migration,
                0,
                standstill,
                restart.flatMap(Restart::purposeOfHold).filter(_ -> remembersHolds));
        RunningMigration started = restart.flatMap(Restart::holdLimit)
                .flatMap(HoldLimit::freedBecause)
                .map(why -> building.freed(why, migration.startedAtMillis()))
                .orElse(building);
        return Optional.of(with(
                        Stream.concat(running.stream(), Stream.of(started)).toList(),
                        queue.without(migration.id()),
                        history)
                .spending(migration.plan())
                .numbered(
                        migration.id(), migration.submission(), migration.plan().nextFreeNumber()));
    }

    /** Void where a beginning would be, and once the migration has been built or has ended. */
    Optional<Journal> replan(Step.Replan step) {
        Migration migration = step.migration();
        return running(migration.id())
                .filter(RunningMigration::canBeReplanned)
                .filter(current -> step.firstFreeNumber() == firstFreeNumber
                        && migration.plan().next().number() == live.number() + 1
                        && migration.plan().rebuild().isEmpty()
                        && without(current).stream()
                                .allMatch(other ->
                                        migration.claim().blockedBy(other).isEmpty()))
                .map(current -> with(RunningMigration.starting(
                                migration, current.refusedSteps(), Optional.empty(), current.holdRebuild()))
                        .spending(migration.plan())
                        .numbered(
                                migration.id(),
                                migration.submission(),
                                migration.plan().nextFreeNumber()));
    }

    /**
     * Void once the migration has swapped or turned back. A plan that was made before cannot begin afterwards.
     *
     * @param remembersHolds false below feature level 5
     */
    Optional<Journal> requeue(Step.Requeue step, CommitPoint committed, long generation, boolean remembersHolds) {
        return running(step.migration()).filter(RunningMigration::canBeRequeued).map(current -> {
            Migration migration = current.migration();
            Optional<HoldRebuild> holdRebuild = Optional.of(
                            current.holdRebuild().orElse(HoldRebuild.TO_BE_HELD))
                    .filter(_ -> remembersHolds && current.hasBeenHeld());
            boolean isPacedAnew = holdRebuild.isPresent()
                    && migration.options().budget().flatMap(Budget::cpuShare).isPresent();
            var restart = new Restart(
                    step.reason(),
                    step.awaitsAgreement(),
                    step.failedRehearsal(),
                    committed,
                    generation,
                    migration.pacing().allowedRowsPerSecond().filter(_ -> !isPacedAnew),
                    migration.windowEndsAtMillis(),
                    current.holdLimit().filter(_ -> remembersHolds),
                    holdRebuild);
            return with(without(current), queue.with(QueuedMigration.restarting(migration, restart)), history)
                    .withNumbersTaken(1);
        });
    }

    /** Void once it is being promoted, as the checkpoint that weighed it may be an old one. */
    Optional<Journal> freeHold(Step.FreeHold step) {
        return running(step.migration())
                .filter(current -> current.phase() == Phase.HELD && !current.isFreed() && !current.isBeingPromoted())
                .map(current ->
                        with(current.freed(step.reason(), current.heldAtMillis().orElseThrow())));
    }

    Optional<Journal> refillHold(Step.RefillHold step, CommitPoint committed, long generation) {
        var again = new Step.Requeue(step.migration(), "it is built again, to be promoted", step.atMillis());
        return running(step.migration())
                .filter(RunningMigration::isFreed)
                .flatMap(freed -> with(freed.promoted()).requeue(again, committed, generation, true));
    }

    /** Whether it is a hold that was freed, and is queued or built to be swapped in. */
    public boolean isBeingPromoted(long migration) {
        return beforeSwap(migration).filter(RunningMigration::isBeingPromoted).isPresent()
                || queue.find(migration)
                        .filter(QueuedMigration::isBeingPromoted)
                        .isPresent();
    }

    /** The step for a build that cannot go on. If it is for the promotion of a hold, only that ends. */
    public Step stepToGiveUp(long migration, String reason, long atMillis) {
        return isBeingPromoted(migration)
                ? new Step.EndPromotion(migration, reason, atMillis)
                : new Step.RollBack(migration, reason, atMillis);
    }

    Optional<Journal> endPromotion(Step.EndPromotion step) {
        String why = "its promotion failed: " + step.reason().strip().replaceFirst("\\.$", "")
                + ". Its rows cannot be read. Promote it again, or drop it with shunt cancel";
        return beforeSwap(step.migration())
                .filter(RunningMigration::isBeingPromoted)
                .map(current -> with(current.freed(why, step.atMillis())))
                .or(() -> queue.find(step.migration())
                        .filter(QueuedMigration::isBeingPromoted)
                        .map(entry -> with(running, queue.with(entry.freed(why)), history)));
    }

    /** Void once the migration has swapped or turned back. */
    Optional<Journal> fallBehind(long migration) {
        return running(migration)
                .filter(current -> current.isInTransition() && !current.isUndoing())
                .map(current -> with(current.with(current.progress().unfinished())));
    }

    Journal progressed(FillProgress saved) {
        return progressed(saved, FillProgress::then);
    }

    Journal scanned(FillProgress epoch) {
        return progressed(epoch, FillProgress::afterReading);
    }

    private Journal progressed(FillProgress progress, BinaryOperator<FillProgress> add) {
        return beforeSwap(progress.migration())
                .filter(current -> (current.phase() != Phase.HELD || current.isHeldButBehind())
                        && current.progress().isOfSameFills(progress))
                .map(current -> with(current.with(add.apply(current.progress(), progress))))
                .orElse(this);
    }

    Optional<Journal> swap(Step.Swap step) {
        return beforeSwap(step.migration())
                .filter(_ -> step.text().stream().allMatch(text -> text.version() == live.number()))
                .filter(current -> current.readyToSwap() && swapping().isEmpty())
                .map(current -> with(current.swappedIn(step.timeline()))
                        .withLive(
                                versionAfter(current, step.text()),
                                keepsDefinitions(current) ? prior : Optional.of(live),
                                keepsDefinitions(current)
                                        ? reverted
                                        : current.migration().submission().revert(),
                                firstFreeNumber));
    }

    /** With nothing else going on, it is the one that was planned. Otherwise its text is merged here, and may not be valid. */
    public GraphVersion versionAfter(RunningMigration current) {
        return isAlone(current)
                ? current.plan().next()
                : current.rebase().swappedInto(live, storesReadBy(without(current)));
    }

    /** The version that a {@link Step.Swap} with this text makes live. */
    public GraphVersion versionAfter(RunningMigration current, Optional<Step.MergedText> text) {
        Rebase rebase = current.rebase();
        return isAlone(current)
                ? current.plan().next()
                : rebase.swappedInto(
                        live,
                        storesReadBy(without(current)),
                        files -> text.map(merged -> merged.files().applyTo(files))
                                .orElseGet(() -> rebase.edits().isEmpty()
                                        ? files
                                        : new GraphText(files).asJoinedAtLevel4(rebase.edits())));
    }

    private boolean isAlone(RunningMigration current) {
        return running.size() == 1 && current.rebase().isPlannedFrom(live);
    }

    /** It uses up a number, as a plan's entry in the log refers to the live files. */
    Optional<Journal> mend(Step.MergedText text) {
        if (text.version() != live.number()) {
            return Optional.empty();
        }
        var mended = new GraphVersion(
                live.number(),
                text.files().applyTo(live.sources()),
                live.catalog(),
                live.dataflow(),
                live.labels(),
                live.views(),
                live.retainMillis());
        return Optional.of(withLive(mended, prior, reverted, firstFreeNumber + 1));
    }

    /** Undoing a rebuild, or building views again that were set aside, does not change where a revert leads. */
    private static boolean keepsDefinitions(RunningMigration current) {
        return current.isUndoing() || current.migration().edits().isEmpty();
    }

    Optional<Journal> rollBack(Step.RollBack step) {
        return beforeSwap(step.migration())
                .filter(current -> !current.isUndoing())
                .map(current -> current.standstill().isEmpty()
                        ? end(current, Phase.ROLLED_BACK, step.reason(), step.atMillis())
                        : with(current.turnedBack(step)))
                .or(() -> dequeue(step.migration(), Phase.ROLLED_BACK, step.reason(), step.atMillis()));
    }

    Journal published(Publication publication, long atMillis) {
        List<RunningMigration> served = running.stream()
                .map(current -> publication.held().contains(current.migration().id())
                                && !current.swapped()
                                && current.heldAtMillis().isEmpty()
                        ? current.heldAt(atMillis)
                        : current)
                .toList();
        return with(served, queue, history).readable(publication.version(), atMillis);
    }

    Journal readable(long version, long atMillis) {
        return swapping()
                .filter(_ -> version == live.number())
                .map(current -> end(
                        current,
                        current.isUndoing() ? Phase.ROLLED_BACK : Phase.DONE,
                        current.undoneBecause().orElse(""),
                        atMillis))
                .orElse(this);
    }

    /**
     * What running migrations use stays. It uses up a number, so that a plan which was made before, and may count on the
     * freed state, cannot begin.
     */
    Optional<Journal> release(long version) {
        return swapping().isEmpty() && live.number() == version && live.retainsPrior()
                ? Optional.of(
                        withLive(live.pruned(List.of(), storesReadBy(running)), prior, reverted, firstFreeNumber + 1))
                : Optional.empty();
    }

    /** A plan that was made before cannot begin afterwards. */
    Journal withNumbersTaken(int count) {
        return withLive(live, prior, reverted, firstFreeNumber + count);
    }

    /** Every dataflow that is in force or may come to be. */
    public List<Dataflow> possibleDataflows() {
        return possibleDataflows(_ -> true);
    }

    /** The same, as if only some of the migrations were running. */
    List<Dataflow> possibleDataflows(Predicate<Migration> counts) {
        var dataflows = new ArrayList<>(List.of(live.dataflow()));
        for (RunningMigration current : running.stream()
                .filter(each -> !each.swapped() && counts.test(each.migration()))
                .toList()) {
            Plan own = current.migration().plan();
            Stream.concat(Stream.of(own), own.rebuild().map(Rebuild::restoration).stream())
                    .map(plan -> new Rebase(plan, current.migration().footprint(), List.of()))
                    .forEach(plan -> dataflows.addAll(
                            List.of(plan.transitionOver(live.dataflow()), plan.nextOver(live.dataflow()))));
        }
        return dataflows;
    }

    /** A coordinator may wake long after its migration has ended, so refusals count toward the newest one. */
    Journal refused(int count) {
        if (running.isEmpty()) {
            return with(running, queue, history.withRefusedSteps(count));
        }
        return with(running.getLast().withRefusedSteps(count));
    }

    /** Whether the number is the next one, or the one that this very request is queued under. */
    private boolean isDue(long migration, Submission submission) {
        return migration == lastMigration + 1
                || queue.find(migration).map(QueuedMigration::submission).equals(Optional.of(submission));
    }

    private Optional<RunningMigration> beforeSwap(long migration) {
        return running(migration).filter(current -> !current.swapped());
    }

    private static Set<StoreId> storesReadBy(List<RunningMigration> migrations) {
        return migrations.stream()
                .flatMap(current -> current.migration().footprint().readStores().stream())
                .collect(Collectors.toSet());
    }

    private Journal end(RunningMigration current, Phase phase, String detail, long atMillis) {
        var ended = new Ended(
                current.migration().submission().token(),
                current.report(phase, detail, atMillis, List.of()),
                phase == Phase.DONE ? current.migration().edits() : List.of(),
                atMillis);
        return with(without(current), queue, history.with(ended));
    }

    private List<RunningMigration> without(RunningMigration one) {
        return running.stream()
                .filter(other -> other.migration().id() != one.migration().id())
                .toList();
    }

    private Journal with(RunningMigration next) {
        return with(
                running.stream()
                        .map(each -> each.migration().id() == next.migration().id() ? next : each)
                        .toList(),
                queue,
                history);
    }

    private Journal with(List<RunningMigration> nowRunning, MigrationQueue nowQueued, MigrationHistory nowEnded) {
        return new Journal(
                live,
                prior,
                reverted,
                nowRunning,
                nowQueued,
                nowEnded,
                lastMigration,
                firstFreeNumber,
                graphId,
                spentSlots);
    }

    private Journal withLive(GraphVersion next, Optional<GraphVersion> before, boolean isRevert, int freeNumber) {
        return new Journal(
                next, before, isRevert, running, queue, history, lastMigration, freeNumber, graphId, spentSlots);
    }

    /** The first migration's token is random, so it serves as the graph's id. */
    private Journal numbered(long migration, Submission submission, int freeNumber) {
        return new Journal(
                live,
                prior,
                reverted,
                running,
                queue,
                history,
                Math.max(lastMigration, migration),
                freeNumber,
                graphId.or(() -> Optional.of(submission.token())),
                spentSlots);
    }

    private Journal spending(Plan plan) {
        List<Store.Table> spent = FilledColumns.spentAfter(spentSlots, plan, live.catalog());
        return new Journal(
                live, prior, reverted, running, queue, history, lastMigration, firstFreeNumber, graphId, spent);
    }
}
