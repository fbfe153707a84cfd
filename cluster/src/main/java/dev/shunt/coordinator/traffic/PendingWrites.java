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
import dev.shunt.protocol.LoadInProgress;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToCoordinator.FindFrontier;
import dev.shunt.protocol.ToCoordinator.FindPending;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.protocol.ToCoordinator.Pending;
import dev.shunt.protocol.WritePart;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Tells a gateway what has been committed to some keys beyond the newest epoch, so that it need not wait for the next. */
public record PendingWrites(LeaderTerm term, Roster roster, ReadPoints reads, LockedKeys locked) {
    private static final byte[] SOME_ROW = {0};
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** The frontier comes once the lead has been confirmed, so the ledger then has every write that was acknowledged. */
    public CompletableFuture<Pending> find(FindPending request) {
        return reads.find(FindFrontier.latest(CommitPoint.START, false))
                .thenApply(Optional::of)
                .exceptionally(PendingWrites::noneIfEpochsHaveStopped)
                .thenComposeAsync(frontier -> after(frontier, request), term.loop());
    }

    /** Deleting the rows to blame may be how that is mended. */
    private static Optional<Frontier> noneIfEpochsHaveStopped(Throwable failure) {
        if (Futures.cause(failure) instanceof SqlException error && error.state() == SqlState.INTERNAL_ERROR) {
            return Optional.empty();
        }
        throw new CompletionException(Futures.cause(failure));
    }

    private CompletableFuture<Pending> after(Optional<Frontier> frontier, FindPending request) {
        Optional<LoadLocks> locks = locked.current();
        Optional<CommitPoint> beforeLoad =
                locks.flatMap(_ -> term.ledger().largeLoad()).map(LoadInProgress::from);
        CommitPoint from = frontier.map(found -> found.publication().point())
                .orElseGet(() -> term.state().checkpoint().point());
        CommitPoint upTo = term.ledger().committed();
        List<Portion> all = term.ledger()
                .portionsAfter(from)
                .orElseThrow(
                        () -> new SqlException(SqlState.CLUSTER_UNAVAILABLE, "a checkpoint has passed the frontier"));
        // The log moves on meanwhile.
        if (term.hasEnded() || !locks.equals(term.ledger().locks())) {
            return later(request);
        }
        FileCopies copies = roster.files();
        long[] contested = locked.among(request.bounds(), request.hashes());
        // A count must not tell of a load that reads cannot see yet.
        StoreId table = frontier.filter(
                        found -> found.interim().map(Interim::from).equals(beforeLoad))
                .map(found -> found.readFrom(request.bounds().table()))
                .orElse(request.bounds().table());
        Predicate<Portion> ofLoad = portion -> portion.files().stream()
                .anyMatch(file ->
                        locks.filter(held -> held.load() == file.name().load()).isPresent());
        return term.inBackground(() -> new Pending(
                frontier,
                narrowed(all.stream().filter(ofLoad.negate()).toList(), request, copies),
                upTo,
                table,
                contested));
    }

    private CompletableFuture<Pending> later(FindPending request) {
        var answer = new CompletableFuture<Pending>();
        term.loop()
                .schedule(
                        RETRY_DELAY,
                        () -> Futures.forward(
                                term.hasEnded()
                                        ? CompletableFuture.failedFuture(LeaderTerm.notCoordinator())
                                        : find(request),
                                answer));
        return answer;
    }

    private static List<Portion> narrowed(List<Portion> all, FindPending request, FileCopies copies) {
        StoreId table = request.bounds().table();
        var wanted = new LongOpenHashSet(request.hashes());
        var kept = new ArrayList<Portion>();
        var changes = new ChangeBlock.Builder();
        for (Portion portion : all) {
            ChangeBlock.Builder current = changes;
            BiConsumer<byte[], Boolean> keepIfWanted = (key, hasRow) -> {
                if (wanted.contains(WritePart.keyHash(table, key))) {
                    current.add(hasRow ? new RowChange(table, key, SOME_ROW) : RowChange.delete(table, key));
                }
            };
            portion.changes().forEachKey(table, keepIfWanted);
            // A slice that is divided counts whole: nothing that comes between its parts is of its keys.
            if (!portion.files().isEmpty()) {
                kept.add(new Portion(
                        changes.build(),
                        portion.files().stream().map(copies::locate).toList()));
                changes = new ChangeBlock.Builder();
            }
        }
        kept.add(new Portion(changes.build(), List.of()));
        return kept;
    }
}
