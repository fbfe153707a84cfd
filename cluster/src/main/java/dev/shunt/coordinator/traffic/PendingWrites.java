package dev.shunt.coordinator.traffic;

import dev.shunt.coordinator.term.FileCopies;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.LoadLocks;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.Interim;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadInProgress;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToCoordinator.FindPending;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.protocol.ToCoordinator.HashedKeys;
import dev.shunt.protocol.ToCoordinator.Pending;
import dev.shunt.protocol.ToCoordinator.PendingChanges;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Tells a gateway what has been committed to some keys beyond the newest epoch, so that it need not wait for the next. */
public final class PendingWrites {
    private static final byte[] SOME_ROW = {0};
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** About a millisecond's work, after which the loop's other tasks get their turn. */
    private static final int ROWS_INDEXED_AT_ONCE = 1 << 15;

    private static final int MOST_BYTES_OF_ROWS = 1 << 20;

    private final LeaderTerm term;
    private final Roster roster;
    private final ReadPoints reads;
    private final LockedKeys locked;
    private final BacklogIndex index = new BacklogIndex();

    /** Those that have their frontiers, in order, so that the index only moves forward. Each says whether it has been dealt with. */
    private final ArrayDeque<BooleanSupplier> questions = new ArrayDeque<>();

    public PendingWrites(LeaderTerm term, Roster roster, ReadPoints reads, LockedKeys locked) {
        this.term = term;
        this.roster = roster;
        this.reads = reads;
        this.locked = locked;
    }

    public CompletableFuture<Pending> find(FindPending request) {
        List<StoreId> tables =
                request.tables().stream().map(keys -> keys.bounds().table()).toList();
        return ask(
                () -> reads.findForKeysOf(tables),
                PendingWrites::noneIfEpochsHaveStopped,
                (frontier, locks, beforeLoad) -> keys(request, frontier, locks, beforeLoad));
    }

    public CompletableFuture<PendingChanges> findRows(HashedKeys keys) {
        return ask(reads::findAnyAge, PendingWrites::rethrow, (frontier, _, _) -> rows(keys, frontier.orElseThrow()));
    }

    public CompletableFuture<Boolean> mayHaveBeenReplaced(KeysRead counted) {
        return ask(
                () -> reads.findForKeysOf(List.of()),
                PendingWrites::noneIfEpochsHaveStopped,
                (_, _, _) -> term.ledger().writes().mayHaveBeenReplaced(counted));
    }

    /** While nobody asks, the index must not keep in memory what the ledger has let go. */
    public void review() {
        if (questions.isEmpty()) {
            index.forgetUpTo(term.state().checkpoint().point());
        }
    }

    /** Deleting the rows to blame may be how that is mended. */
    private static Optional<Frontier> noneIfEpochsHaveStopped(Throwable failure) {
        return Futures.cause(failure) instanceof SqlException error && error.state() == SqlState.INTERNAL_ERROR
                ? Optional.empty()
                : rethrow(failure);
    }

    private static Optional<Frontier> rethrow(Throwable failure) {
        throw new CompletionException(Futures.cause(failure));
    }

    /** Is called once the index has all that follows the frontier. */
    private interface Answerer<T> {
        T answer(Optional<Frontier> frontier, Optional<LoadLocks> locks, Optional<CommitPoint> beforeLoad);
    }

    /** The frontier comes once the lead has been confirmed, so the ledger then has every write that was acknowledged. */
    private <T> CompletableFuture<T> ask(
            Supplier<CompletableFuture<Frontier>> find,
            Function<Throwable, Optional<Frontier>> withoutFrontier,
            Answerer<T> answerer) {
        return find.get()
                .thenApply(Optional::of)
                .exceptionally(withoutFrontier)
                .thenComposeAsync(
                        frontier -> {
                            var answer = new CompletableFuture<T>();
                            Runnable again = () -> Futures.forward(
                                    term.hasEnded()
                                            ? CompletableFuture.failedFuture(LeaderTerm.notCoordinator())
                                            : ask(find, withoutFrontier, answerer),
                                    answer);
                            questions.add(() -> attempt(frontier, answerer, answer, again));
                            if (questions.size() == 1) {
                                answerAll();
                            }
                            return answer;
                        },
                        term.loop());
    }

    private void answerAll() {
        while (!questions.isEmpty()) {
            if (!questions.getFirst().getAsBoolean()) {
                term.loop().execute(this::answerAll);
                return;
            }
            questions.removeFirst();
        }
    }

    /** False if there is more to index first. */
    private <T> boolean attempt(
            Optional<Frontier> frontier, Answerer<T> answerer, CompletableFuture<T> answer, Runnable again) {
        Optional<LoadLocks> locks = locked.current();
        Optional<CommitPoint> beforeLoad =
                locks.flatMap(_ -> term.ledger().loads().largeLoad()).map(LoadInProgress::from);
        index.startAfter(frontier.map(found -> found.publication().point())
                .orElseGet(() -> term.state().checkpoint().point()));
        Optional<List<Portion>> unindexed = term.ledger().writes().portionsAfter(index.end());
        long rows = 0;
        for (Portion portion : unindexed.orElse(List.of())) {
            if (rows >= ROWS_INDEXED_AT_ONCE) {
                return false;
            }
            index.add(portion);
            rows += portion.changes().rows();
        }
        // The log moves on meanwhile, so a checkpoint may have passed the frontier.
        if (unindexed.isEmpty()
                || term.hasEnded()
                || frontier.map(Frontier::publication)
                        .filter(found -> found.epoch().isOpening()
                                && term.ledger().loads().hasLoadsAfter(found.point()))
                        .isPresent()
                || !locks.equals(term.ledger().loads().locks())) {
            term.loop().schedule(RETRY_DELAY, again);
        } else {
            answer.complete(answerer.answer(frontier, locks, beforeLoad));
        }
        return true;
    }

    private Pending keys(
            FindPending request,
            Optional<Frontier> frontier,
            Optional<LoadLocks> locks,
            Optional<CommitPoint> beforeLoad) {
        // A count must not tell of a load that reads cannot see yet.
        Optional<Frontier> withTwins =
                frontier.filter(found -> found.interim().map(Interim::from).equals(beforeLoad));
        var tables = new ArrayList<StoreId>();
        var loaded = new LongArrayList();
        var contested = new LongArrayList();
        for (HashedKeys keys : request.tables()) {
            StoreId table = keys.bounds().table();
            tables.add(withTwins.map(found -> found.readFrom(table)).orElse(table));
            long[] ofLoad = locked.among(keys.bounds(), keys.hashes());
            locks.filter(held -> held.letsCount(keys.bounds()) && locked.areKnown())
                    .flatMap(held -> term.ledger().loads().undeletedKeysOf(held.load(), ofLoad))
                    .ifPresentOrElse(
                            rows -> loaded.addElements(loaded.size(), rows),
                            () -> contested.addElements(contested.size(), ofLoad));
        }
        return new Pending(
                frontier,
                writesOf(request.tables(), locks),
                index.end(),
                tables,
                contested.toLongArray(),
                Optional.of(loaded.toLongArray()).filter(hashes -> hashes.length > 0));
    }

    /** Without the rows' contents, and without the files of the load that has the locks. */
    private List<Portion> writesOf(List<HashedKeys> tables, Optional<LoadLocks> locks) {
        var changes = new ArrayDeque<>(index.changesOf(tables));
        var writes = new ArrayList<Portion>();
        List<BacklogIndex.Placed> loads = index.loads();
        if (!loads.isEmpty()) {
            FileCopies copies = roster.files();
            for (BacklogIndex.Placed load : loads) {
                // A slice that is divided counts whole: a write of its keys between its parts comes again after it.
                List<LoadFile> files = load.portion().files();
                if (locks.filter(held ->
                                files.stream().anyMatch(file -> file.name().load() == held.load()))
                        .isEmpty()) {
                    writes.add(new Portion(
                            takeKeys(changes, load.point()),
                            files.stream().map(copies::locate).toList()));
                }
            }
        }
        writes.add(new Portion(takeKeys(changes, Long.MAX_VALUE), List.of()));
        return writes;
    }

    private static ChangeBlock takeKeys(ArrayDeque<BacklogIndex.Change> changes, long upTo) {
        var keys = new ChangeBlock.Builder();
        while (!changes.isEmpty() && changes.getFirst().point() <= upTo) {
            ChangeBlock.Cursor change = changes.removeFirst().change();
            var table = new StoreId(change.table());
            keys.add(
                    change.deletes()
                            ? RowChange.delete(table, change.key())
                            : new RowChange(table, change.key(), SOME_ROW));
        }
        return keys.build();
    }

    /** The index has no rows of loads. */
    private boolean mayHaveBeenLoaded(HashedKeys keys, Frontier frontier) {
        return (frontier.interim().isPresent() || !index.loads().isEmpty())
                && term.ledger()
                        .loads()
                        .mayHaveBeenLoaded(keys.readAt(frontier.publication().point()));
    }

    private PendingChanges rows(HashedKeys keys, Frontier frontier) {
        boolean isLocked = locked.among(keys.bounds(), keys.hashes()).length > 0;
        var unknown = new PendingChanges(
                frontier, Optional.empty(), index.end(), Optional.of(true).filter(_ -> isLocked));
        if (isLocked || mayHaveBeenLoaded(keys, frontier)) {
            return unknown;
        }
        var rows = new ChangeBlock.Builder();
        for (BacklogIndex.Change found : index.changesOf(List.of(keys))) {
            if (rows.size() + found.change().size() > MOST_BYTES_OF_ROWS) {
                return unknown;
            }
            rows.add(found.change());
        }
        return new PendingChanges(frontier, Optional.of(rows.build()), index.end(), Optional.empty());
    }
}
