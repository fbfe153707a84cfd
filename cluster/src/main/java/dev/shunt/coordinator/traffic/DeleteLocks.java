package dev.shunt.coordinator.traffic;

import dev.shunt.admin.HeldRows;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.database.Database.Outcome;
import dev.shunt.dataflow.StoreId;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.Deletions;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** Locks rows for a DELETE by key before it counts them, and for any other deletion while it commits. */
public final class DeleteLocks {
    /** Stands for the gateway of a reservation, which the coordinator itself ends. */
    private static final long NO_GATEWAY = 0;

    private final LeaderTerm term;
    private final Roster roster;
    private final WriteIntake writes;
    private final LockTable table;

    public DeleteLocks(LeaderTerm term, Roster roster, WriteIntake writes) {
        this.roster = roster;
        this.term = term;
        this.writes = writes;
        table = new LockTable(term.loop()::now);
        table.learnOpenTransactions(holder -> roster.clientWork()
                .filter(work -> work.incarnation() == holder.gateway())
                .anyMatch(work -> work.lockHolders().contains(holder.sequence())));
    }

    public CompletableFuture<Void> lock(ToCoordinator.Locks request) {
        return request.again()
                ? table.restore(request.holder(), request.keys())
                : table.lock(request.holder(), request.keys());
    }

    public CompletableFuture<Void> unlock(ToCoordinator.Unlock request) {
        request.hashes()
                .ifPresentOrElse(
                        hashes -> table.unlock(request.holder(), hashes), () -> table.unlockAll(request.holder()));
        return CompletableFuture.completedFuture(null);
    }

    public CompletableFuture<Decision> submit(WritePart part, BooleanSupplier isLeased) {
        Optional<Deletions> deletions =
                part.deletions().filter(all -> !all.keys().bounds().isEmpty());
        // Whoever has locked a key within a reservation's bounds since it was made is waiting for that load.
        if (deletions.isEmpty()
                || part.load()
                        .map(LoadManifest::load)
                        .filter(this::hasReservedAndLocked)
                        .isPresent()) {
            return writes.submit(part, isLeased);
        }
        Optional<Long> locks = deletions.get().locks();
        WritePart.Id holder = locks.map(
                        number -> new WritePart.Id(part.transaction().gateway(), number))
                .orElse(part.transaction());
        CompletableFuture<Void> locked = uncounted(deletions.get())
                .map(keys -> table.lock(holder, keys))
                .orElseGet(() -> CompletableFuture.completedFuture(null));
        return locked.handle((_, failure) -> failure == null
                        ? writes.submit(part, isLeased)
                        : CompletableFuture.completedFuture(
                                Decision.toldAtOnce(new WriteResult.NotTaken(reasonOf(failure)))))
                .thenCompose(result -> result)
                .whenCompleteAsync(
                        (decision, _) -> {
                            if (locks.isEmpty()
                                    || (decision != null
                                            && decision.result() instanceof WriteResult.Decided(Outcome.Committed _))) {
                                table.unlockAll(holder);
                            }
                        },
                        term.loop());
    }

    /** Safe from any thread. */
    public CompletableFuture<HeldRows> heldAmong(Set<StoreId> tables) {
        return CompletableFuture.supplyAsync(
                () -> new HeldRows(term.cutOver().tables(), table.keysHeldAmong(tables)::contains), term.loop());
    }

    private static WriteResult.Reason reasonOf(Throwable failure) {
        return Futures.cause(failure) instanceof SqlException refusal && refusal.state() == SqlState.LOCK_NOT_AVAILABLE
                ? WriteResult.Reason.LOCKED
                : WriteResult.Reason.NOT_COORDINATOR;
    }

    /** A reservation holds back the commit of whoever has counted a row within its bounds, so it lets those end first. */
    public CompletableFuture<Boolean> reserve(ToCoordinator.Reserve request, LoadKeeper loads) {
        writes.keepPlaceBehindALoad(request.load());
        if (!loads.canReserve(request)
                || (writes.lockedKeys().owesATurn() && !hasReservedAndLocked(request.load()))
                || (!term.ledger().loads().hasLargeLoad()
                        && writes.waitsForAMigration(
                                request.load(),
                                request.bounds().stream().map(KeyBounds::table).toList(),
                                request.rowsOfLastRun()))) {
            return CompletableFuture.completedFuture(false);
        }
        var holder = new WritePart.Id(NO_GATEWAY, request.load());
        return (hasReservedAndLocked(request.load())
                        ? CompletableFuture.<Void>completedFuture(null)
                        : table.lock(holder, new KeysWritten(request.bounds(), Optional.empty())))
                .thenCompose(_ -> loads.reserve(request))
                .whenCompleteAsync((_, _) -> table.unlockAll(holder), term.loop());
    }

    private boolean hasReservedAndLocked(long load) {
        return term.ledger()
                .loads()
                .locks()
                .filter(held -> held.load() == load && held.rows().isEmpty())
                .isPresent();
    }

    public void review() {
        table.keepOnlyThoseOf(gateway ->
                gateway == NO_GATEWAY || roster.clientWork().anyMatch(work -> work.incarnation() == gateway));
        table.forgetEndedTransactions();
        table.review();
    }

    public void refuseAll() {
        table.refuseAll(LeaderTerm.notCoordinator());
    }

    /** It has waited for the others already. If one of their locks was taken from it, the first to commit wins. */
    private static Optional<KeysWritten> uncounted(Deletions deletions) {
        var counted = new LongOpenHashSet(deletions.counted().hashes());
        Optional<long[]> rest = deletions
                .keys()
                .hashes()
                .map(all -> LongStream.of(all)
                        .filter(hash -> !counted.contains(hash))
                        .toArray());
        return rest.filter(hashes -> hashes.length == 0).isPresent()
                ? Optional.empty()
                : Optional.of(new KeysWritten(deletions.keys().bounds(), rest));
    }
}
