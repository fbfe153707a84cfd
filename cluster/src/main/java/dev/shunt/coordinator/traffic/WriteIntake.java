package dev.shunt.coordinator.traffic;

import dev.shunt.admin.StatusApi;
import dev.shunt.coordinator.epoch.Generations;
import dev.shunt.coordinator.epoch.Pace;
import dev.shunt.coordinator.epoch.Slowdown;
import dev.shunt.coordinator.epoch.WriteSize;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.coordinator.term.StepFailedException;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database.Outcome;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.protocol.WriteResult.Reason;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Group commit: packs waiting writes into log entries, and holds them back while the shards are behind. */
public final class WriteIntake {
    private static final int ENTRY_BYTES = 1 << 20;
    /** Two keep the disk busy. More would only make the batches smaller. */
    private static final int ENTRIES_IN_FLIGHT = 2;

    private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);
    /** A gateway gives up 12 s after its last answer, and a failover must still fit in. */
    private static final Duration LONGEST_FURTHER_WAIT = Duration.ofSeconds(5);

    /** With the time before its commit. The writers of a hot row may wait for two such, as they share commits. */
    private static final Duration LONGEST_WITHHELD = Duration.ofMillis(4_500);

    /** Its writer may have waited through an election already. */
    private static final Duration LONGEST_WITHHELD_IN_RECOVERY = Duration.ofSeconds(1);

    private static final Duration PLACE_KEPT_FOR = Duration.ofMinutes(2);
    private static final Duration ABANDON_AFTER = Duration.ofSeconds(20);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(750);

    /** All other writes wait, so that a load can compare the keys that it read with all that were written before it. */
    private record Pause(
            long load,
            Map<StoreId, CommitPoint> after,
            Duration since,
            CompletableFuture<ToCoordinator.RecentWrites> answer) {}

    /** A transaction is admitted with its first piece, which reserves the room for all. */
    private record Waiting(
            WritePart part,
            WriteSize size,
            BooleanSupplier isLeased,
            boolean admitted,
            Duration since,
            Duration firstCame,
            CompletableFuture<Decision> result) {
        /** Writes are let in by bursts, and one that is away being told to come again misses its turn. */
        Duration patience() {
            return firstCame.equals(since) ? LONGEST_WAIT : LONGEST_FURTHER_WAIT;
        }

        WriteSize logged() {
            return part.load().isPresent() ? WriteSize.NONE : size;
        }

        long reservation() {
            return admitted ? 0 : part.totalBytes();
        }
    }

    /** Those of one transaction that are in the log. */
    private record Pieces(WriteSize size, Duration firstCame) {}

    private final LeaderTerm term;
    private final Roster roster;
    private final Pace pace;
    private final Generations generations;
    private final LoadCopies copies;
    private final LockedKeys lockedKeys;
    private final EndingMigrations endings;
    private final FollowedTables followedTables;
    private final RestoredTables restoredTables = new RestoredTables();
    private final Acknowledgements acknowledgements;
    private final PollingLoads polling = new PollingLoads();
    private final List<Waiting> queue = new ArrayList<>();
    /** When each write first came that has been told to come again. It keeps its place in the queue. */
    private final Map<WritePart.Id, Duration> turnedAway = new HashMap<>();

    private final Map<WritePart.Id, Duration> lastPieceAt = new HashMap<>();
    private final Map<WritePart.Id, Pieces> staged = new HashMap<>();
    private Optional<Pause> pause = Optional.empty();
    private Duration reviewedAt = Duration.ZERO;
    private Duration heldFor = Duration.ZERO;
    private int entriesInFlight;
    private long bytesInFlight;
    private long filedRowsInFlight;
    private boolean loadsWait;
    private Optional<Slowdown> keptOutBy = Optional.empty();

    public WriteIntake(LeaderTerm term, Roster roster, Pace pace, Generations generations, LoadKeeper loads) {
        this.generations = generations;
        this.term = term;
        this.roster = roster;
        this.pace = pace;
        copies = new LoadCopies(term, roster, loads);
        lockedKeys = new LockedKeys(term, roster);
        followedTables = new FollowedTables(term);
        acknowledgements = new Acknowledgements(term, this::againstAnswering);
        endings = new EndingMigrations(term, generations);
    }

    /** The part enters the log only while {@code isLeased}. */
    public CompletableFuture<Decision> submit(WritePart part, BooleanSupplier isLeased) {
        // Each is checked alone, or it would take its whole batch with it.
        Optional<String> refusal = term.tooNew(part)
                .or(() -> followedTables.refusalOf(part))
                .or(() -> restoredTables.refusalOf(part, term.state().journal().live()));
        if (refusal.isPresent()) {
            return CompletableFuture.failedFuture(new SqlException(SqlState.FEATURE_NOT_SUPPORTED, refusal.get()));
        }
        if (part.totalBytes() > term.limits().backlogBytes()) {
            // It would wait for room that cannot come, and all others behind it.
            return CompletableFuture.failedFuture(new SqlException(
                    SqlState.LIMIT_EXCEEDED,
                    "the write takes %d bytes, and the coordinator's heap has room for %d; commit in smaller parts"
                            .formatted(part.totalBytes(), term.limits().backlogBytes())));
        }
        // After a failover a gateway starts again from the first piece, and its room is still reserved.
        boolean admitted = part.index() > 0
                || (part.commitIf().isEmpty()
                        && term.ledger().writes().unfinishedWrites().contains(part.transaction()));
        if (part.commitIf().isPresent() && part.load().isEmpty()) {
            acknowledgements.expectWriter();
        }
        Duration now = term.loop().now();
        Optional<Duration> cameBefore = Optional.ofNullable(turnedAway.remove(part.transaction()));
        var waiting = new Waiting(
                part, WriteSize.of(part), isLeased, admitted, now, cameBefore.orElse(now), new CompletableFuture<>());
        if (admitted) {
            // Those who wait may be waiting for it to end.
            lastPieceAt.put(part.transaction(), waiting.since);
            queue.addFirst(waiting);
        } else if (cameBefore.isPresent()) {
            long ahead = queue.stream()
                    .takeWhile(other -> other.admitted || other.firstCame.compareTo(waiting.firstCame) <= 0)
                    .count();
            queue.add((int) ahead, waiting);
        } else {
            queue.addLast(waiting);
        }
        send();
        return waiting.result;
    }

    public CompletableFuture<ToCoordinator.RecentWrites> recentWrites(ToCoordinator.FindWrites request) {
        request.pauseFor().ifPresent(this::keepPlaceBehindALoad);
        // A load that needs a pause is large, or nearly so, and could not commit at once behind another.
        if (request.pauseFor().isEmpty()
                || pause.isPresent()
                || term.ledger().loads().hasLargeLoad()
                || lockedKeys.owesATurn()
                || waitsForAMigration(request.pauseFor().get(), request.after().keySet(), request.rows())) {
            return CompletableFuture.completedFuture(term.ledger().writes().writesAfter(request.after(), false));
        }
        var answer = new CompletableFuture<ToCoordinator.RecentWrites>();
        pause = Optional.of(
                new Pause(request.pauseFor().get(), request.after(), term.loop().now(), answer));
        send();
        return answer;
    }

    /** For a statement that asks again until it may go. */
    void keepPlaceBehindALoad(long load) {
        if (term.ledger().loads().hasLargeLoad() || lockedKeys.owesATurn()) {
            polling.toldToWait(load, term.loop().now());
        }
    }

    /** Whether some client is not answered until its write shows. */
    public boolean isWaitingForAnEpoch() {
        return acknowledgements.areWaiting();
    }

    public CommitPoint acknowledged() {
        return acknowledgements.promised();
    }

    public LockedKeys lockedKeys() {
        return lockedKeys;
    }

    /** For a large statement whose load has not come yet. */
    boolean waitsForAMigration(long load, Collection<StoreId> tables, Optional<Long> rows) {
        return endings.holdBack(load, tables, rows);
    }

    public void review() {
        Publication latest = term.ledger().latest();
        pace.window()
                .published(
                        latest.point(), latest.epoch().generation(), term.loop().now());
        acknowledgements.sendThoseDue();
        send();
        boolean writersWait = !queue.stream().allMatch(this::isDeferred)
                || acknowledgements.oldestWithheld().isPresent();
        if (writersWait && !term.ledger().loads().hasLargeLoad()) {
            pace.meter().writersWait(term.loop().now());
        }
        if (generations.isServing()
                && term.ledger().loads().unpublishedFiledRows() == 0
                && (pace.window().isStalled(term.loop().now())
                        || (!queue.isEmpty()
                                && pace.window()
                                        .fill(term.loop().now())
                                        .againstTaking()
                                        .isPresent()))) {
            heldFor = heldFor.plus(term.loop().since(reviewedAt));
        }
        copies.forgetClosedLoads();
        turnAwayOverdue();
        abandonStalled();
    }

    /** How long writers have waited in all because the shards could not keep up with them. Failovers and loads do not count. */
    public Duration heldFor() {
        return heldFor;
    }

    public StatusApi.Writes status() {
        return new StatusApi.Writes(
                pace.window().fill(term.loop().now()).share(),
                keptOutBy
                        .filter(_ -> !queue.isEmpty())
                        .or(acknowledgements::oldestWithheld)
                        .map(reason -> new StatusApi.Slowed(wordFor(reason), reason.explanation())),
                wordFor(generations.epochsWaitFor()));
    }

    private static String wordFor(Enum<?> reason) {
        return reason.name().toLowerCase(Locale.ROOT);
    }

    private Optional<Slowdown> againstAnswering(CommitPoint point) {
        return pace.window()
                .againstAnswering(point, term.loop().now())
                .or(() -> Optional.of(Slowdown.SLOW_HANDOVER).filter(_ -> generations.expectsASlowHandover()));
    }

    private void turnAwayOverdue() {
        turnedAway.values().removeIf(came -> term.loop().since(came).compareTo(PLACE_KEPT_FOR) > 0);
        for (Iterator<Waiting> all = queue.iterator(); all.hasNext(); ) {
            Waiting next = all.next();
            if (!next.isLeased.getAsBoolean()) {
                all.remove();
                answer(next, new WriteResult.NotTaken(Reason.LAPSED));
            } else if (!next.admitted && term.loop().since(next.since).compareTo(next.patience()) > 0) {
                all.remove();
                answer(next, new WriteResult.NotTaken(reasonToWait(next.part)));
            }
        }
    }

    private Reason reasonToWait(WritePart part) {
        if (roster.isDiskFull(0)) {
            return Reason.DISK_FULL;
        }
        return newLargeLoadOf(part).filter(this::waitsForAMigration).isPresent() ? Reason.LOCKED : Reason.BEHIND;
    }

    private Optional<LoadManifest> newLargeLoadOf(WritePart part) {
        return part.load().filter(this::isLarge).filter(this::isNewAndUnreserved);
    }

    /** The ledger turns writes away too, when a large load has begun in the entry that was on its way before theirs. */
    private void answer(Waiting waiting, WriteResult result) {
        if (result instanceof WriteResult.NotTaken(Reason why)
                && why != Reason.NOT_COORDINATOR
                && why != Reason.PIECE_MISSING) {
            turnedAway.put(waiting.part.transaction(), waiting.firstCame);
        }
        if (result instanceof WriteResult.Staged) {
            staged.put(waiting.part.transaction(), upTo(waiting));
        }
        if (result instanceof WriteResult.Decided(Outcome.Committed(CommitPoint point))) {
            Pieces whole = upTo(waiting);
            // A large load is computed between the other writes.
            boolean apart =
                    waiting.part.load().isPresent() && term.ledger().loads().isUnpublishedLargeLoad(point);
            pace.window()
                    .committed(
                            point,
                            apart ? WriteSize.NONE : whole.size,
                            term.loop().now());
            staged.remove(waiting.part.transaction());
            var answer = new CompletableFuture<WriteResult>();
            acknowledgements.sendOrWithhold(
                    point,
                    waiting.part.load().isPresent(),
                    // Beside the whole loads there may be two parts of a large one.
                    Math.max(
                            wholeLoadRows(),
                            (term.ledger().loads().unpublishedFiledRows() + filedRowsInFlight) * 2 / 3),
                    loadsWait,
                    whole.firstCame.plus(generations.isServing() ? LONGEST_WITHHELD : LONGEST_WITHHELD_IN_RECOVERY),
                    answer);
            waiting.result.complete(new Decision(result, answer));
        } else {
            waiting.result.complete(Decision.toldAtOnce(result));
        }
    }

    private Pieces upTo(Waiting piece) {
        Pieces earlier = staged.get(piece.part.transaction());
        return earlier == null || piece.part.index() == 0
                ? new Pieces(piece.size, piece.firstCame)
                : new Pieces(piece.size.plus(earlier.size), earlier.firstCame);
    }

    public void refuseAll() {
        queue.forEach(waiting -> answer(waiting, new WriteResult.NotTaken(Reason.NOT_COORDINATOR)));
        queue.clear();
        acknowledgements.abandon();
        lockedKeys.forget();
        pause.ifPresent(current -> current.answer.completeExceptionally(LeaderTerm.notCoordinator()));
    }

    private void send() {
        pace.loads().allowBulk(acknowledgements.allowBulk());
        lockedKeys.review();
        pause.ifPresent(this::reviewPause);
        while (pause.isEmpty() && entriesInFlight < ENTRIES_IN_FLIGHT && !queue.isEmpty()) {
            var cleared = new ArrayList<Step.Cleared>();
            List<Waiting> batch = nextBatch(cleared);
            if (batch.isEmpty()) {
                return;
            }
            append(batch, cleared);
        }
    }

    private void reviewPause(Pause current) {
        boolean expired = term.loop().since(current.since).compareTo(LONGEST_PAUSE) > 0;
        if (!current.answer.isDone() && (expired || entriesInFlight == 0)) {
            current.answer.complete(term.ledger().writes().writesAfter(current.after, !expired));
        }
        Optional<Waiting> commit = queue.stream()
                .filter(waiting -> waiting.part
                        .load()
                        .filter(load -> load.load() == current.load)
                        .isPresent())
                .filter(waiting -> waiting.isLeased.getAsBoolean() && copies.areKnown(waiting.part))
                .findFirst();
        if (expired || commit.isPresent()) {
            pause = Optional.empty();
        }
        commit.ifPresent(waiting -> {
            queue.remove(waiting);
            appendAlone(waiting, List.of());
        });
    }

    /** Adds to {@code cleared} those of the batch that lie within the bounds of a large load and meet none of its keys. */
    private List<Waiting> nextBatch(List<Step.Cleared> cleared) {
        boolean diskFull = roster.isDiskFull(0);
        long held = term.ledger().writes().heldBytes() + bytesInFlight;
        long filedRows = 0;
        long size = 0;
        keptOutBy = Optional.empty();
        loadsWait = false;
        var batch = new ArrayList<Waiting>();
        for (Iterator<Waiting> all = queue.iterator(); size < ENTRY_BYTES && all.hasNext() && !isLoading(filedRows); ) {
            Waiting next = all.next();
            if (!copies.areKnown(next.part)
                    || !next.isLeased.getAsBoolean()
                    || isHeldBackByLargeLoad(next)
                    || isDeferred(next)) {
                continue;
            }
            Optional<List<Step.Cleared>> clearance = lockedKeys.clear(next.part);
            if (clearance.isEmpty()) {
                continue;
            }
            Optional<LoadManifest> load = next.part.load().filter(this::isNewAndUnreserved);
            if (load.isPresent() && (loadsWait || !hasRoomFor(load.get(), filedRows))) {
                // Cheaper ones must not keep it out for ever.
                loadsWait = true;
                continue;
            }
            switch (admissionOf(next, diskFull, held)) {
                case Admission.Take _ -> {}
                case Admission.Wait(Slowdown reason) -> {
                    keptOutBy = Optional.of(reason);
                    return batch;
                }
                case Admission.LetOthersPass(Slowdown reason) -> {
                    keptOutBy = Optional.of(reason);
                    continue;
                }
            }
            // An entry has one size from which its loads are large.
            boolean alone = next.part.load().filter(this::isLarge).isPresent();
            if (alone && !batch.isEmpty()) {
                break;
            }
            held += next.reservation();
            filedRows += filedRows(next);
            size += next.part.size();
            batch.add(next);
            pace.window().appending(next.logged());
            next.part.load().ifPresent(taken -> pace.loads().expect(taken, alone));
            cleared.addAll(clearance.get());
            all.remove();
            if (alone) {
                break;
            }
        }
        return batch;
    }

    private Admission admissionOf(Waiting waiting, boolean diskFull, long heldBytes) {
        Duration now = term.loop().now();
        return Admission.of(
                new Admission.Write(
                        waiting.admitted,
                        waiting.part.load().isPresent(),
                        waiting.reservation(),
                        now.minus(waiting.firstCame),
                        pace.window().hasRoomBesideItsOwnTables(waiting.size)),
                new Admission.Room(
                        diskFull,
                        term.limits().backlogBytes() - heldBytes,
                        pace.window().fill(now)));
    }

    /** Others wait for a transaction that has been admitted, and for a load that has reserved its place. */
    private boolean isDeferred(Waiting waiting) {
        return term.cutOver().holdsBack(waiting.part)
                || (!waiting.admitted
                        && waiting.part.load().map(this::isNewAndUnreserved).orElse(true)
                        && generations.catchUps().defers(waiting.part));
    }

    private boolean isHeldBackByLargeLoad(Waiting waiting) {
        WritePart part = waiting.part;
        Optional<LoadManifest> large = newLargeLoadOf(part);
        if (large.isPresent()
                && (term.hasMigrationWaitingForLoads()
                        || term.cutOver().isUnderWay()
                        || lockedKeys.owesATurn()
                        || polling.anyIsAheadOf(
                                large.get().load(),
                                waiting.firstCame,
                                term.loop().now())
                        || waitsForAMigration(large.get()))) {
            return true;
        }
        return term.ledger().loads().holdsBack(part, largeRows(part));
    }

    private boolean waitsForAMigration(LoadManifest load) {
        return endings.holdBack(load, pace.loads().timeFor(load));
    }

    private boolean isNewAndUnreserved(LoadManifest load) {
        return term.ledger().loads().openLoads().contains(load.load())
                && !term.ledger().loads().reservingLoad().equals(Optional.of(load.load()));
    }

    /** The backlog is measured in rows of the usual cost, and several loads of costlier ones could fill it for long. */
    private boolean hasRoomFor(LoadManifest load, long moreFiledRows) {
        long ahead = wholeLoadRows() + moreFiledRows;
        return ahead == 0 || isLarge(load) || pace.loads().fitsBehind(ahead, load);
    }

    private boolean isLarge(LoadManifest load) {
        return load.rows() >= mostRowsWhole(load);
    }

    private long mostRowsWhole(LoadManifest load) {
        boolean besideUnrelated = term.ledger()
                .loads()
                .largeLoad()
                .filter(large ->
                        Collections.disjoint(large.tables(), load.keys().tables()))
                .isPresent();
        return besideUnrelated
                ? pace.loads().mostRowsWholeBesideAnother(load)
                : pace.loads().mostRowsWhole(load);
    }

    /** As in {@link Step.AcceptWrites}, for an entry that begins with this part. */
    private long largeRows(WritePart part) {
        return part.load()
                .filter(this::isLarge)
                .map(LoadManifest::rows)
                .orElse(term.limits().largeLoadRows());
    }

    /** A large load adds a moment to each epoch, however many rows that is, so they are no reason for writers to wait. */
    private long largeLoadRows() {
        return generations.isServing() ? term.ledger().loads().unpublishedLargeLoadRows() : 0;
    }

    /** Those of the other loads, which enter the backlog whole. */
    private long wholeLoadRows() {
        return Math.max(0, term.ledger().loads().unpublishedFiledRows() - largeLoadRows()) + filedRowsInFlight;
    }

    /** Those that it would put into the backlog at once. */
    private long filedRows(Waiting waiting) {
        return waiting.part
                .load()
                .filter(load -> !isLarge(load))
                .map(LoadManifest::rows)
                .orElse(0L);
    }

    private void appendAlone(Waiting waiting, List<Step.Cleared> cleared) {
        pace.window().appending(waiting.logged());
        append(List.of(waiting), cleared);
    }

    private void append(List<Waiting> batch, List<Step.Cleared> cleared) {
        List<WritePart> parts =
                batch.stream().map(Waiting::part).map(copies::asCounted).toList();
        parts.forEach(generations.catchUps()::taken);
        long bytes = batch.stream().mapToLong(Waiting::reservation).sum();
        long filedRows = batch.stream().mapToLong(this::filedRows).sum();
        entriesInFlight++;
        filedRowsInFlight += filedRows;
        bytesInFlight += bytes;
        Runnable landed = () -> {
            entriesInFlight--;
            batch.forEach(waiting -> pace.window().appended(waiting.logged()));
            bytesInFlight -= bytes;
            filedRowsInFlight -= filedRows;
        };
        boolean wasIdle = term.ledger().writes().unpublishedRows() == 0;
        term.loop()
                .await(
                        term.append(new Entry(
                                        term.number(),
                                        new Step.AcceptWrites(parts, largeRows(parts.getFirst()), cleared))
                                .encode(term.shape().featureLevel())),
                        verdict -> {
                            landed.run();
                            for (int i = 0; i < batch.size(); i++) {
                                answer(
                                        batch.get(i),
                                        verdict.applied()
                                                ? verdict.writes().get(i)
                                                : new WriteResult.NotTaken(Reason.NOT_COORDINATOR));
                            }
                            goOnAfter(parts, wasIdle);
                        },
                        failure -> {
                            landed.run();
                            term.wake();
                            if (!(failure instanceof StepFailedException)) {
                                batch.forEach(waiting -> waiting.result.completeExceptionally(
                                        new SqlException(SqlState.OUTCOME_UNKNOWN, String.valueOf(failure))));
                            } else if (batch.size() == 1) {
                                batch.getFirst().result.completeExceptionally(failure);
                            } else {
                                // Only the write that is to blame shall fail.
                                batch.forEach(waiting -> {
                                    if (waiting.isLeased.getAsBoolean()) {
                                        appendAlone(waiting, cleared);
                                    } else {
                                        answer(waiting, new WriteResult.NotTaken(Reason.LAPSED));
                                    }
                                });
                            }
                        });
    }

    /** Most entries only add to an epoch that is not due yet, so the coordinator's other parts can wait for its next tick. */
    private void goOnAfter(List<WritePart> parts, boolean wasIdle) {
        if (wasIdle
                || term.hasEnded()
                || term.ledger().loads().hasLargeLoad()
                || pace.window().hasAFullEpoch()
                || parts.stream().anyMatch(part -> part.load().isPresent())) {
            term.wake();
        } else {
            send();
        }
    }

    private void abandonStalled() {
        List<WritePart.Id> unfinished = term.ledger().writes().unfinishedWrites();
        lastPieceAt.keySet().retainAll(unfinished);
        if (entriesInFlight == 0) {
            staged.keySet().retainAll(unfinished);
        }
        Duration now = term.loop().now();
        if (isLoading(0) || term.ledger().loads().hasLargeLoad()) {
            // Pieces are held back behind a load, and that time does not count against them.
            lastPieceAt.replaceAll((_, at) -> at.compareTo(reviewedAt) > 0 ? now : at.plus(now.minus(reviewedAt)));
        }
        reviewedAt = now;
        for (WritePart.Id transaction : unfinished) {
            if (term.loop()
                            .since(lastPieceAt.computeIfAbsent(
                                    transaction, _ -> term.loop().now()))
                            .compareTo(ABANDON_AFTER)
                    > 0) {
                lastPieceAt.remove(transaction);
                var _ = term.append(new Step.AbandonWrite(transaction));
            }
        }
    }

    /** A write that came in behind these rows would be acknowledged long before it could be seen. */
    private boolean isLoading(long moreFiledRows) {
        return wholeLoadRows() + moreFiledRows >= 2 * pace.window().rowsOfAFullEpoch();
    }
}
