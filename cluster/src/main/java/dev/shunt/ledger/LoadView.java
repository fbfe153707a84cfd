package dev.shunt.ledger;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.change.Blocker;
import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Plan;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.KeptFiles;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadInProgress;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.WritePart;
import dev.shunt.topology.ClusterShape;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** What a ledger says of its loads, their files and their twins. Each answer is taken between two entries. */
public final class LoadView {
    private final Ledger ledger;

    LoadView(Ledger ledger) {
        this.ledger = ledger;
    }

    /** As {@link Ledger#readable}, for a change, to which an epoch in the middle of a load is of use only if that does not reach it. */
    public Publication frontierFor(PlanFootprint footprint) {
        synchronized (ledger) {
            return isReachedByLoad(footprint) ? ledger.current().published() : ledger.readable();
        }
    }

    public boolean hasLargeLoad() {
        synchronized (ledger) {
            return ledger.transactions().largeLoad().isPresent();
        }
    }

    /** The one that has yet to enter the backlog whole. */
    public Optional<LoadInProgress> largeLoad() {
        synchronized (ledger) {
            return ledger.transactions().largeLoad().flatMap(LargeLoad::progress);
        }
    }

    /** Those of the large load. It is the same object for as long as they stay the same. */
    public Optional<LoadLocks> locks() {
        synchronized (ledger) {
            return ledger.transactions().locks();
        }
    }

    /** Those of these keys of the large load that no later write has deleted. Empty if that is not known any more. */
    public Optional<long[]> undeletedKeysOf(long load, long[] hashes) {
        synchronized (ledger) {
            return ledger.transactions()
                    .largeLoad()
                    .filter(large -> large.locks().load() == load)
                    .flatMap(large -> large.undeleted(hashes));
        }
    }

    /** The number of the one that took its place just after this point. */
    public Optional<Long> unpublishedLargeLoadAfter(CommitPoint from) {
        synchronized (ledger) {
            return ledger.twinned().all().stream()
                    .filter(twins -> twins.from().equals(from))
                    .map(Twins::load)
                    .findFirst();
        }
    }

    /** All the pieces of the transaction, if the part would commit it now unless one of its keys were locked. */
    public Optional<List<ChangeBlock>> blocksCommittedBy(WritePart part) {
        synchronized (ledger) {
            return ledger.transactions().blocksCommittedBy(part);
        }
    }

    /** Whether reads use the epoch before the large load, which a new generation would not have. */
    public boolean needsEpochBeforeLoad() {
        synchronized (ledger) {
            return reservingLoad().isPresent();
        }
    }

    /**
     * Whether it was built too late to have the twins that it needs, so that its version must not be read until a large load
     * has ended. One that the load does not reach needs none. But a load that has reserved its place must first read its
     * rows, which it can only for as long as the versions are those of the epoch before it.
     */
    public boolean lacksTwins(Migration migration) {
        synchronized (ledger) {
            return ledger.twinned().all().stream()
                    .filter(twins -> !twins.migrations().contains(migration.id()))
                    .anyMatch(twins -> twins.reach(migration.footprint())
                            || reservingLoad().equals(Optional.of(twins.load())));
        }
    }

    /** Whether its swap must wait for the end of a large load. One that only renames or computes on read need not. */
    public boolean swapAwaitsLoad(RunningMigration ready) {
        synchronized (ledger) {
            return ledger.swapAwaitsTwins(ready.migration())
                    || !ledger.loadRoundOutlasts(
                            () -> ledger.current().journal().versionAfter(ready).dataflow());
        }
    }

    /** If there is a large load that cannot be read yet.  */
    private boolean isReachedByLoad(PlanFootprint footprint) {
        return ledger.twinned().all().isEmpty()
                || ledger.twinned().all().stream().anyMatch(twins -> twins.reach(footprint));
    }

    /** The same stores, with its origin in the place of each twin. Twins that have gone are left out. */
    public List<StoreId> originsOf(List<StoreId> stores) {
        synchronized (ledger) {
            return stores.stream()
                    .flatMap(store -> ledger.twinned().originOf(store).stream())
                    .distinct()
                    .toList();
        }
    }

    /** It may have entered the backlog whole. */
    public boolean hasUnpublishedLargeLoad() {
        synchronized (ledger) {
            return hasLargeLoad()
                    || ledger.interim().isPresent()
                    || ledger.transactions()
                            .backlog()
                            .hasLargeLoadAfter(ledger.current().published().point());
        }
    }

    /** What a migration must wait for besides other migrations. */
    public List<Blocker> loadInTheWayOf(Claim claim, PlanRequest request, Plan plan) {
        synchronized (ledger) {
            return ledger.loadRoundOutlasts(plan::transition)
                    ? loadInTheWayOf(claim, request)
                    : List.of(Blocker.LARGE_LOAD);
        }
    }

    private List<Blocker> loadInTheWayOf(Claim claim, PlanRequest request) {
        synchronized (ledger) {
            return claim.waitsForLoad(request, isReachedByLoad(claim.footprint())) && hasUnpublishedLargeLoad()
                    ? List.of(Blocker.LARGE_LOAD)
                    : List.of();
        }
    }

    public List<Blocker> loadInTheWayOf(QueuedMigration entry) {
        return loadInTheWayOf(entry.claim(), entry.request());
    }

    /**
     * Whether a queued migration waits for loads alone. No new one may begin then, or its turn might never come. An import and
     * a source's copy consist of loads, so one that waits for those holds none back.
     */
    public boolean hasMigrationWaitingForLoads(Predicate<QueuedMigration> awaitsACopy) {
        Journal journal = ledger.state().journal();
        return ledger.hasReached(Import.Stage.OVER)
                && journal.queue().entries().stream()
                        .anyMatch(entry -> entry.claim().waitsForLoad(entry.request(), true)
                                && journal.blockersOf(entry.id(), entry.claim()).isEmpty()
                                && !awaitsACopy.test(entry));
    }

    public boolean canAdvanceLoad() {
        synchronized (ledger) {
            return ledger.transactions().canAdvanceLoad()
                    && ledger.loadRound().flatMap(LoadRound::startsAt).isEmpty();
        }
    }

    /** The open load for whose rows later writes are waiting, if there is one. */
    public Optional<Long> reservingLoad() {
        synchronized (ledger) {
            return ledger.transactions().reservingLoad();
        }
    }

    /** The rows of the large load that have yet to enter the backlog. */
    public long queuedRows() {
        synchronized (ledger) {
            return ledger.transactions().largeLoad().map(LargeLoad::queuedRows).orElse(0L);
        }
    }

    /**
     * Whether a large load keeps this part from being taken now, though others may be.
     *
     * @param largeRows as in {@link Step.AcceptWrites}
     */
    public boolean holdsBack(WritePart part, long largeRows) {
        synchronized (ledger) {
            return ledger.transactions().mustWait(part, largeRows);
        }
    }

    /** Whether any load is under way in parts, has reserved its place, or has rows after the point. */
    public boolean hasLoadsAfter(CommitPoint point) {
        synchronized (ledger) {
            return hasLargeLoad()
                    || locks().isPresent()
                    || ledger.transactions().backlog().loadAt(point).isPresent()
                    || ledger.transactions().backlog().hasLargeLoadAfter(point)
                    || ledger.transactions().backlog().filedRowsAfter(point) > 0;
        }
    }

    public long unpublishedFiledRows() {
        synchronized (ledger) {
            return ledger.transactions()
                    .backlog()
                    .filedRowsAfter(ledger.latest().point());
        }
    }

    /** The part of {@link #unpublishedFiledRows} that is of large loads. */
    public long unpublishedLargeLoadRows() {
        synchronized (ledger) {
            return ledger.transactions()
                    .backlog()
                    .largeLoadRowsBetween(ledger.latest().point(), ledger.committed());
        }
    }

    /** Whether the transaction that was committed at this point is a large load that cannot be read yet. */
    public boolean isUnpublishedLargeLoad(CommitPoint point) {
        synchronized (ledger) {
            // A checkpoint may have passed its end while reads still use its twins.
            if (ledger.twinned().all().stream().anyMatch(twins -> twins.from().position() + 1 == point.position())) {
                return true;
            }
            CommitPoint checkpointed = ledger.current().checkpoint().point();
            return !ledger.current().published().point().covers(point)
                    && ledger.transactions()
                            .backlog()
                            .loadAt(Collections.max(List.of(point, checkpointed)))
                            .filter(load -> load.from().position() + 1 == point.position())
                            .isPresent();
        }
    }

    public List<Long> openLoads() {
        synchronized (ledger) {
            return ledger.transactions().loads().save().open();
        }
    }

    /** See {@link Transactions#mayHaveBeenLoaded}. */
    public boolean mayHaveBeenLoaded(KeysRead keys) {
        synchronized (ledger) {
            return ledger.transactions().mayHaveBeenLoaded(keys);
        }
    }

    public KeptFiles keptFiles() {
        synchronized (ledger) {
            return ledger.transactions().keptFiles();
        }
    }

    /** Those of the committed loads that no checkpoint holds. */
    public List<LoadFile> files() {
        synchronized (ledger) {
            return ledger.transactions().files().distinct().toList();
        }
    }

    /** Of the committed loads. Neither a commit nor a change of the nodes takes effect if it would make this false. */
    public boolean filesAreDurableIn(ClusterShape shape) {
        synchronized (ledger) {
            return ledger.transactions().files().allMatch(file -> file.isDurableIn(shape));
        }
    }

    /** The part of that which stays until the large load has ended; see {@link Overwrites}. */
    public long overwrittenBytes() {
        synchronized (ledger) {
            return ledger.transactions()
                    .largeLoad()
                    .map(LargeLoad::overwrittenBytes)
                    .orElse(0L);
        }
    }
}
