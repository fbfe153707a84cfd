package dev.shunt.ledger;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.algebra.ClockTables;
import dev.shunt.codec.Codec;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.SetAside;
import dev.shunt.database.Snapshot;
import dev.shunt.database.SourceOffset;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import dev.shunt.log.LogApplier;
import dev.shunt.planner.Downstream;
import dev.shunt.planner.GraphVersion;
import dev.shunt.protocol.Interim;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.RowPrice;
import dev.shunt.protocol.WritePart;
import dev.shunt.security.Users;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies the log's entries. The log's thread writes it while the coordinator reads it. */
public final class Ledger implements LogApplier {
    public interface Leadership {
        void elected(long term);

        void deposed();
    }

    /** The input of an epoch. The two are taken together, or a write to a new table could meet an older dataflow. */
    public record Work(Stretch writes, Journal journal, SetAsides setAside, Optional<Twins> twins) {
        /** What the shards must keep. */
        public Dataflow dataflow() {
            Dataflow inForce = setAside.over(journal);
            return twins.map(some -> some.beside(inForce, journal)).orElse(inForce);
        }

        public Optional<LoadRound> loadRound() {
            return twins.flatMap(Twins::round);
        }

        /** Those of the versions that may be read from this epoch. */
        public List<Dataflow> readableDataflows() {
            return twins.map(some -> some.readableDataflows(journal)).orElseGet(journal::possibleDataflows);
        }
    }

    record Saved(
            ClusterState state,
            Transactions.Saved transactions,
            Chronicle chronicle,
            SetAsides setAside,
            long publishedAtMillis,
            Import.Stage importStage,
            Optional<Interim> interim,
            Optional<Step.AdoptSemantics> semantics,
            TwinnedLoads twinned,
            boolean holdsUpgrades,
            Map<String, DeclaredSink> sinks) {}

    private final Leadership leadership;
    private final LoadView loads = new LoadView(this);
    private final WriteView writes = new WriteView(this);
    private final FailedSteps failedSteps = new FailedSteps();
    private Optional<Savepoint> savepoint = Optional.empty();
    private ClusterState state = ClusterState.EMPTY;
    /** The state after the last whole entry, for those who read it without the lock. */
    private volatile ClusterState settled = state;

    private volatile long settledHeldBytes;

    private Chronicle chronicle = Chronicle.EMPTY;
    private SetAsides setAside = SetAsides.NONE;
    private Optional<Step.AdoptSemantics> semantics = Optional.empty();
    private boolean holdsUpgrades;
    private Map<String, DeclaredSink> sinks = Map.of();
    private TwinnedLoads twinned = TwinnedLoads.NONE;
    private long publishedAtMillis;
    private Import.Stage importStage = Import.Stage.AWAITED;

    /** Not part of the replicated state. */
    private BooleanSupplier expectsImport = () -> false;

    /** They only spare the next coordinator from learning them again, and so are not saved. */
    private List<RowPrice> rowPrices = List.of();

    private CommitTimes commitTimes = new CommitTimes();
    /** Present only while it is beyond the frontier. */
    private Optional<Interim> interim = Optional.empty();

    private Transactions transactions = new Transactions(Transactions.EMPTY);
    /** By their fingerprints. */
    private Set<Long> liveTables = Set.of();

    public Ledger(Leadership leadership) {
        this.leadership = leadership;
    }

    public ClusterState state() {
        return settled;
    }

    public LoadView loads() {
        return loads;
    }

    public WriteView writes() {
        return writes;
    }

    /** This and the next two are for the views, which hold the lock. It is ahead of {@link #state} within an entry. */
    ClusterState current() {
        return state;
    }

    Transactions transactions() {
        return transactions;
    }

    TwinnedLoads twinned() {
        return twinned;
    }

    /** The test says whether the cluster begins with an {@link Import}, which its log may not show yet. */
    public synchronized void expectImportIf(BooleanSupplier test) {
        expectsImport = test;
    }

    /** A cluster that has no import counts as one in which it is over. */
    public synchronized boolean hasReached(Import.Stage stage) {
        return importStage.compareTo(stage) >= 0
                || (importStage == Import.Stage.AWAITED && !expectsImport.getAsBoolean());
    }

    public synchronized Import.Progress importProgress() {
        Optional<Long> version = state.shape()
                .filter(shape -> shape.featureLevel() >= 5)
                .map(_ -> state.journal().live().number());
        return new Import.Progress(importStage, transactions.sourceOffsetsAt(committed()), isSaved(), version);
    }

    private boolean isSaved() {
        return !loads.hasLargeLoad() && state.checkpoint().point().covers(committed());
    }

    /** It waits for an entry that is being applied, so that it is never behind {@link #state}. */
    public synchronized Chronicle chronicle() {
        return chronicle;
    }

    /** Like the chronicle, it is never behind {@link #state}. */
    public synchronized SetAsides setAside() {
        return setAside;
    }

    /** Those under which the stores were computed. Empty until the first coordinator has recorded its own. */
    public synchronized Optional<Step.AdoptSemantics> semantics() {
        return semantics;
    }

    /** Like the chronicle, they are never behind {@link #state}. */
    public synchronized Map<String, DeclaredSink> sinks() {
        return sinks;
    }

    public synchronized boolean holdsUpgrades() {
        return holdsUpgrades;
    }

    /** When the frontier last moved, by the clock of the coordinator that moved it. */
    public synchronized long publishedAtMillis() {
        return publishedAtMillis;
    }

    /** A time, by the clock of the coordinator then, that no write after this point is older than. */
    public synchronized Optional<Long> earliestCommitAfter(CommitPoint point) {
        return commitTimes.earliestAfter(point);
    }

    /** The newest epoch that reads may use in part, while a large load keeps the frontier from moving. */
    public synchronized Optional<Interim> interim() {
        return interim;
    }

    /** The interim epoch if there is one, and otherwise the frontier. */
    public synchronized Publication latest() {
        return interim.map(Interim::publication).orElse(state.published());
    }

    /** The newest epoch from which all views are read. */
    public synchronized Publication readable() {
        return interim.map(Interim::publication)
                .filter(epoch -> epoch.version() >= state.published().version())
                .orElse(state.published());
    }

    /** Whether one has begun by this point, which no checkpoint has passed, and ends after it. */
    public synchronized boolean isWithinLargeLoad(CommitPoint point) {
        return transactions.backlog().loadAt(point).isPresent();
    }

    boolean swapAwaitsTwins(Migration migration) {
        return migration.needsFilling()
                ? loads.lacksTwins(migration)
                : twinned.all().stream().anyMatch(twins -> twins.areNeededBy(migration, state.journal()));
    }

    /** Present while stores are behind the large load. */
    public synchronized Optional<LoadRound> loadRound() {
        return twinned.round();
    }

    /**
     * The stores that a {@link Step.BeginLoadRound} would leave behind now. Once reads have used the load's twins, no group that is set aside gets a
     * freeze, whose replay would need those stores as they were before.
     */
    public synchronized List<StoreId> storesForALoadRound() {
        return loads.largeLoad()
                .filter(load -> featureLevel() >= SetAside.Round.LEVEL
                        && loadRound().isEmpty()
                        && transactions.canAdvanceLoad()
                        && transactions.largeLoad().orElseThrow().rowsBeforeItsLast() > 0
                        && interim.map(Interim::from).equals(Optional.of(load.from())))
                .flatMap(twinned::of)
                .map(twins -> LoadRound.candidates(twins, state.journal()))
                .orElse(List.of());
    }

    boolean loadRoundOutlasts(Supplier<Dataflow> next) {
        return loadRound()
                .map(round -> round.outlasts(state.journal().dataflow(), next.get()))
                .orElse(true);
    }

    public synchronized CommitPoint committed() {
        return transactions.backlog().end();
    }

    public synchronized List<RowPrice> rowPrices() {
        return rowPrices;
    }

    /** {@link WriteView#heldBytes} after the last whole entry. It takes no lock. */
    public long recentlyHeldBytes() {
        return settledHeldBytes;
    }

    /** As of {@link #committed}. */
    public synchronized List<SourceOffset> sourceOffsets() {
        return importStage == Import.Stage.RUNNING ? List.of() : transactions.sourceOffsetsAt(committed());
    }

    /** Empty if a checkpoint has passed the point, or this node has not reached it. */
    public synchronized Optional<List<SourceOffset>> sourceOffsetsAt(CommitPoint point) {
        return point.covers(state.checkpoint().point()) && committed().covers(point)
                ? Optional.of(transactions.sourceOffsetsAt(point))
                : Optional.empty();
    }

    @Override
    public byte[] apply(long term, byte[] bytes) {
        Entry entry = Entry.decode(bytes, settled.journal());
        synchronized (this) {
            Verdict verdict = applyOrUndo(term, entry, Entry.plainLength(bytes));
            settle();
            return Codec.encode(verdict);
        }
    }

    /** A step that throws does so on every voter, and at each replay. So it is void, with none of its effects, and the log goes on. */
    private Verdict applyOrUndo(long term, Entry entry, int length) {
        Savepoint last = savepoint.orElseGet(() -> new Savepoint(save()));
        savepoint = Optional.empty();
        try {
            Verdict verdict = applyAndReview(term, entry);
            last.add(term, entry, length);
            savepoint = Optional.of(last).filter(Savepoint::isWorthKeeping);
            return verdict;
        } catch (RuntimeException failure) {
            Verdict verdict = failedSteps.verdictOn(entry.step(), failure);
            // Apart from this ledger, as its state is read without the lock and must never go back.
            var replayed = new Ledger(leadership);
            replayed.restore(last.state());
            last.since().forEach(earlier -> replayed.applyAndReview(earlier.term(), earlier.entry()));
            CommitTimes times = commitTimes;
            restore(replayed.save());
            commitTimes = times;
            return verdict;
        }
    }

    private Verdict applyAndReview(long term, Entry entry) {
        ClusterState before = state;
        boolean wasLoading = loads.hasLargeLoad();
        Verdict verdict = apply(term, entry);
        if (verdict.applied()) {
            reviewTwins(before, wasLoading);
            chronicle = chronicle.after(entry, before, state);
            publishedAtMillis = entry.step() instanceof Step.Publish step ? step.atMillis() : publishedAtMillis;
            if (entry.step() instanceof Step.Publish || entry.step() instanceof Step.PublishInterim) {
                noteCommitTime();
            }
        }
        return verdict;
    }

    private void reviewTwins(ClusterState before, boolean wasLoading) {
        Journal journal = state.journal();
        int featureLevel = featureLevel();
        if (!twinned.all().isEmpty()) {
            twinned = twinned.after(state.published().point());
            // Whatever sets stores aside also takes a number from the journal.
            if (!journal.equals(before.journal())) {
                twinned = twinned.keptIn(journal, setAside, featureLevel);
            }
        }
        if (!wasLoading) {
            loads.locks()
                    .ifPresent(held -> twinned = twinned.with(
                            held.load(), loads.largeLoad().orElseThrow(), journal, setAside, featureLevel));
        }
    }

    private void noteCommitTime() {
        commitTimes.note(committed(), publishedAtMillis, state.published().point());
    }

    /** The fence: a node that lost its lead and won it back must not act on what it decided before. */
    private Verdict apply(long term, Entry entry) {
        if (entry.term() != term) {
            state = state.journalled(state.journal().refused(1));
            return Verdict.VOID;
        }
        state.shape().ifPresent(shape -> transactions.setFeatureLevel(shape.featureLevel()));
        Journal journal = state.journal();
        return switch (entry.step()) {
            case Step.Confirm _ -> Verdict.APPLIED;
            case Step.AcceptWrites step ->
                new Verdict(
                        true,
                        step.parts().stream()
                                .map(part -> transactions.accept(part, writableTables(), this::isDurable, step))
                                .toList());
            case Step.AdvanceLoad(long rows) -> {
                advanceLoad(rows);
                yield Verdict.APPLIED;
            }
            case Step.ReserveLoad step -> transactions.reserve(step) ? Verdict.APPLIED : Verdict.VOID;
            case Step.PublishInterim step -> publish(step);
            case Step.AbandonWrite(WritePart.Id transaction) -> {
                transactions.abandon(transaction);
                yield Verdict.APPLIED;
            }
            case Step.OpenLoad(long load) -> transactions.loads().open(load) ? Verdict.APPLIED : Verdict.VOID;
            case Step.AbandonLoad(long load) -> transactions.abandonLoad(load) ? Verdict.APPLIED : Verdict.VOID;
            case Step.BeginImport step -> begin(step);
            case Step.EndImport step -> end(step);
            case Step.Reshape(ClusterShape shape) ->
                moveTo(state.reshape(shape).filter(_ -> loads.filesAreDurableIn(shape)));
            case Step.ChangeUsers(Users users) -> moveTo(state.replaceUsers(users.version() - 1, users));
            case Step.AdoptUsers(long replaced, Users users) -> moveTo(state.replaceUsers(replaced, users));
            case Step.ChangeSinks step -> {
                boolean isCurrent = step.before().equals(sinks);
                sinks = isCurrent ? new TreeMap<>(step.after()) : sinks;
                yield isCurrent ? Verdict.APPLIED : Verdict.VOID;
            }
            case Step.Place(Placement placement) -> moveTo(Optional.of(state.placed(placement)));
            case Step.StartGeneration step -> start(step);
            case Step.SkipGenerations(long upTo) -> moveTo(state.skipGenerations(upTo));
            case Step.AdoptSemantics step -> {
                semantics = Optional.of(step);
                yield Verdict.APPLIED;
            }
            case Step.HoldUpgrades(boolean held) -> {
                holdsUpgrades = held;
                yield Verdict.APPLIED;
            }
            case Step.RecordCheckpoint step -> {
                rowPrices = step.prices().orElse(rowPrices);
                yield moveTo(state.record(step));
            }
            case Step.RecordScans(FillProgress progress) ->
                moveTo(Optional.of(state.journalled(journal.scanned(progress))));
            case Step.Publish step -> moveTo(state.publish(step));
            case Step.Enqueue(QueuedMigration queued) ->
                moveTo(journal.enqueue(queued).map(state::journalled));
            case Step.Dequeue step ->
                moveTo(journal.dequeue(step.migration(), step.outcome(), step.detail(), step.atMillis())
                        .map(state::journalled));
            case Step.BeginMigration step -> begin(step);
            case Step.Replan step -> moveTo(journal.replan(step).map(state.withGenerationEnded()::journalled));
            case Step.Requeue step -> requeue(step);
            case Step.FallBehind step ->
                moveTo(journal.fallBehind(step.migration()).map(state.goingOnAfter(step.after())::journalled));
            case Step.FreeHold step -> moveTo(journal.freeHold(step).map(state::journalled));
            case Step.EndPromotion step -> moveTo(journal.endPromotion(step).map(state::journalled));
            case Step.RefillHold step -> {
                ClusterState ended = state.withGenerationEnded();
                yield moveTo(
                        journal.refillHold(step, committed(), ended.generation().number())
                                .map(ended::journalled));
            }
            case Step.Swap step -> swap(step);
            case Step.MendText step -> moveTo(journal.mend(step.text()).map(state::journalled));
            case Step.RollBack step -> moveTo(journal.rollBack(step).map(state::journalled));
            case Step.Release(long version) -> moveTo(journal.release(version).map(state::journalled));
            case Step.SetAsideStores step -> setAside(step);
            case Step.BeginLoadRound step -> begin(step);
            case Step.EndRound step -> end(step);
            case Step.GiveUpRound(int round) -> {
                setAside = setAside.withoutRowsOf(behind -> behind.round().number() == round);
                yield Verdict.APPLIED;
            }
            case Step.CountRefusals(int count) -> moveTo(Optional.of(state.journalled(journal.refused(count))));
        };
    }

    private Verdict start(Step.StartGeneration step) {
        Verdict verdict = moveTo(state.start(step));
        setAside = verdict.applied() ? setAside.replayedFrom(state.checkpoint().point()) : setAside;
        return verdict;
    }

    private Verdict begin(Step.BeginImport step) {
        if (importProgress().isCorrectedBy(step)) {
            return moveTo(Optional.of(state.journalled(step.journal())));
        }
        if (importStage != Import.Stage.AWAITED || state.journal().lastMigration() > 0) {
            return Verdict.VOID;
        }
        Verdict verdict = moveTo(Optional.of(state.importing(step)));
        importStage = Import.Stage.RUNNING;
        chronicle = step.chronicle();
        setAside = SetAsides.after(step);
        return verdict;
    }

    private Verdict end(Step.EndImport step) {
        if (importStage != Import.Stage.RUNNING || !isSaved()) {
            return Verdict.VOID;
        }
        importStage = Import.Stage.OVER;
        transactions.replaceSourceOffsets(step.sourceOffsets());
        return Verdict.APPLIED;
    }

    /** The migration's sources and sinks change with its version, or neither does. */
    private Verdict swap(Step.Swap step) {
        List<SourceOffset> sources = step.sources().orElse(List.of());
        List<DeclarationEdit> edits = state.journal()
                .running(step.migration())
                .map(RunningMigration::declarationEdits)
                .orElse(List.of());
        // One that has built something gets twins from a load that overtakes its swap. Any other does not.
        boolean isOvertaken = featureLevel() >= 5
                && state.journal()
                        .running(step.migration())
                        .map(RunningMigration::migration)
                        .filter(migration -> !migration.needsFilling() && swapAwaitsTwins(migration))
                        .isPresent();
        boolean isSettled = state.journal()
                .running(step.migration())
                .map(this::mayRefitTables)
                .orElse(true);
        Verdict verdict =
                transactions.areNext(sources) && !isOvertaken && isSettled ? moveTo(state.swap(step)) : Verdict.VOID;
        if (verdict.applied()) {
            transactions.moveSourceOffsets(sources);
            sinks = DeclaredSink.edited(sinks, edits);
        }
        return verdict;
    }

    private boolean mayRefitTables(RunningMigration ready) {
        return writes.hasSettledTablesOf(ready) && writes.misfitIn(ready).isEmpty();
    }

    /** Shards that are beyond the freeze, in the middle of a transaction, can come back to it only from a checkpoint. */
    private Verdict setAside(Step.SetAsideStores step) {
        SetAsides earlier = setAside;
        setAside = setAside.with(step, state, FreezePoint.of(state, interim, twinned, step.after(), featureLevel()));
        Optional<Step.Abort> inTime = step.after().filter(abort -> !setAside.stopsBefore(abort.point(), earlier));
        Journal journal = state.journal();
        return moveTo(Optional.of(state.goingOnAfter(inTime)
                .journalled(journal.withNumbersTaken(1 + setAside.numbersFrom(journal.firstFreeNumber())))));
    }

    private Verdict begin(Step.BeginLoadRound step) {
        List<StoreId> stores = storesForALoadRound();
        if (stores.isEmpty() || !loads.largeLoad().orElseThrow().from().equals(step.from())) {
            return Verdict.VOID;
        }
        Journal journal = state.journal();
        twinned = twinned.in(
                Optional.of(new LoadRound(journal.firstFreeNumber(), stores, step.patienceMillis(), Optional.empty())));
        return moveTo(Optional.of(state.journalled(journal.withNumbersTaken(1))));
    }

    /** During a round, the last row stays. */
    private void advanceLoad(long rows) {
        Optional<LoadRound> round = loadRound();
        long most = round.isEmpty()
                ? Long.MAX_VALUE
                : transactions.largeLoad().orElseThrow().rowsBeforeItsLast();
        transactions.advanceLoad(Math.min(rows, most));
        if (rows >= most && round.filter(own -> own.startsAt().isEmpty()).isPresent()) {
            twinned = twinned.in(round.map(own -> own.startingAt(committed())));
        }
    }

    public synchronized boolean canEndRound(int round) {
        return isOfTheLoad(round) || endable(round).isPresent();
    }

    private boolean isOfTheLoad(int round) {
        return loadRound().filter(own -> own.number() == round).isPresent();
    }

    /** Stores that were behind when a large load began have no twins, so their views could not be read until it has ended. */
    private Optional<Behind> endable(int round) {
        return setAside.endable(round)
                .filter(behind -> behind.round().until().isPresent()
                        || twinned.all().stream()
                                .allMatch(twins -> Collections.disjoint(
                                        Downstream.of(
                                                twins.tables(),
                                                List.of(state.journal().live().dataflow())),
                                        behind.round().stores())));
    }

    private Verdict end(Step.EndRound step) {
        if (isOfTheLoad(step.round())) {
            twinned = twinned.in(Optional.empty());
            return Verdict.APPLIED;
        }
        Optional<Behind> behind = endable(step.round());
        Journal journal = state.journal();
        behind.ifPresent(ended -> setAside = setAside.afterTheRoundOf(ended, journal.firstFreeNumber()));
        return moveTo(behind.map(_ -> state.journalled(journal.withNumbersTaken(1))));
    }

    private Verdict requeue(Step.Requeue step) {
        Journal journal = state.journal();
        ClusterState ended = state.withGenerationEnded();
        Optional<ClusterState> next = journal.requeue(
                        step, committed(), ended.generation().number(), featureLevel() >= 5)
                .map(ended::journalled);
        if (next.isPresent()) {
            RunningMigration running = journal.running(step.migration()).orElseThrow();
            List<StoreId> stopped = running.stoppedIn(journal.live().dataflow());
            if (!stopped.isEmpty()) {
                String reason = "migration %d had stopped it, and begins again".formatted(step.migration());
                boolean staysReadable = featureLevel() >= 5;
                setAside = setAside.withStopped(
                        new Step.SetAsideStores(stopped, SetAside.Cause.STOPPED, reason, step.atMillis()),
                        next.get(),
                        running.freeze().filter(_ -> staysReadable));
            }
        }
        return moveTo(next);
    }

    private int featureLevel() {
        return state.shape().map(ClusterShape::featureLevel).orElse(Format.FIRST_FEATURE_LEVEL);
    }

    /** Like the frontier, it never goes back. */
    private Verdict publish(Step.PublishInterim step) {
        Publication offered = step.interim().publication();
        if (offered.epoch().generation() != state.generation().number()
                || offered.epoch().compareTo(latest().epoch()) <= 0
                || !offered.point().covers(latest().point())) {
            return Verdict.VOID;
        }
        interim = Optional.of(step.interim());
        publishedAtMillis = step.atMillis();
        return servesItsVersions(step.interim())
                ? moveTo(Optional.of(state.journalled(state.journal().published(offered, step.atMillis()))))
                : Verdict.APPLIED;
    }

    /**
     * Whether a swap or a hold can be reported as ready on its account. No read that begins later uses an earlier epoch, so it
     * does as well as the frontier, unless a view of the migration that has swapped lacks a twin.
     */
    private boolean servesItsVersions(Interim epoch) {
        Journal journal = state.journal();
        return journal.swapping()
                .map(current -> Collections.disjoint(
                        current.migration().footprint().changed(),
                        epoch.unreadableIn(journal.live().catalog())))
                .orElse(true);
    }

    /**
     * A rebuild stops views at the end of the log, which must then not be in the middle of a load. So one that a load has
     * overtaken since its admission is void, and will be queued.
     */
    private Verdict begin(Step.BeginMigration step) {
        if (step.migration().plan().rebuild().isPresent() && loads.hasLargeLoad()) {
            return Verdict.VOID;
        }
        return moveTo(
                state.journal().begin(step, committed(), featureLevel() >= 5).map(state::journalled));
    }

    /** By their fingerprints. */
    private Set<Long> writableTables() {
        Catalog withClock = state.catalogOfTheClock();
        if (withClock.tables().containsKey(ClockTables.TICKS)
                && state.journal().live().catalog().table(ClockTables.TICKS).isEmpty()) {
            var tables = new HashSet<>(liveTables);
            tables.add(WritePart.fingerprint(withClock.tables().get(ClockTables.TICKS)));
            return tables;
        }
        return liveTables;
    }

    /** The gateway has checked this too, and that is enough for as long as the nodes have never changed. */
    private boolean isDurable(LoadFile file) {
        return state.shape().map(file::isDurableIn).orElse(true);
    }

    private Verdict moveTo(Optional<ClusterState> next) {
        if (next.isEmpty() || !loadRoundOutlasts(next.get().journal()::dataflow)) {
            return Verdict.VOID;
        }
        if (next.get().journal().live().number() != state.journal().live().number()
                || !next.get().journal().widenedTables().equals(state.journal().widenedTables())) {
            liveTables = fingerprints(next.get());
        }
        GraphVersion before = state.journal().live();
        GraphVersion live = next.get().journal().live();
        if (live.number() != before.number()
                || !live.dataflow().equals(before.dataflow())
                || next.get().journal().running().size()
                        < state.journal().running().size()) {
            setAside = setAside.after(before, next.get().journal());
        }
        setAside = setAside.outlasting(state.journal(), next.get().journal());
        state = next.get();
        interim = interim.filter(
                epoch -> !state.published().point().covers(epoch.publication().point()));
        transactions.trimTo(state.checkpoint().point());
        return Verdict.APPLIED;
    }

    private static Set<Long> fingerprints(ClusterState state) {
        return Stream.concat(
                        state.journal().live().catalog().tables().values().stream(),
                        state.journal().widenedTables().stream())
                .map(WritePart::fingerprint)
                .collect(Collectors.toSet());
    }

    @Override
    public long checkpointNumber() {
        return state.checkpoint().id().number();
    }

    @Override
    public int replayBytes(byte[] entry) {
        return Entry.plainLength(entry);
    }

    @Override
    public synchronized Snapshot snapshot() {
        return new LedgerSnapshot(save());
    }

    private Saved save() {
        return new Saved(
                state,
                transactions.save(),
                chronicle,
                setAside,
                publishedAtMillis,
                importStage,
                interim,
                semantics,
                twinned,
                holdsUpgrades,
                sinks);
    }

    @Override
    public synchronized void restore(InputStream snapshot) throws IOException {
        restore(LedgerSnapshot.read(snapshot));
        settle();
    }

    private void settle() {
        settled = state;
        settledHeldBytes = writes.heldBytes();
    }

    private void restore(Saved saved) {
        savepoint = Optional.empty();
        state = saved.state;
        chronicle = saved.chronicle;
        setAside = saved.setAside;
        publishedAtMillis = saved.publishedAtMillis;
        importStage = saved.importStage;
        interim = saved.interim;
        semantics = saved.semantics;
        twinned = saved.twinned;
        holdsUpgrades = saved.holdsUpgrades;
        sinks = new TreeMap<>(saved.sinks);
        transactions = new Transactions(saved.transactions);
        commitTimes = new CommitTimes();
        noteCommitTime();
        liveTables = fingerprints(state);
    }

    @Override
    public void elected(long term) {
        leadership.elected(term);
    }

    @Override
    public void deposed() {
        leadership.deposed();
    }
}
