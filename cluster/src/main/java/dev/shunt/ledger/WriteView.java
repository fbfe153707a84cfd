package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Ledger.Work;
import dev.shunt.planner.tables.RefitPlanning;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.WritePart;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a ledger says of the writes that no checkpoint holds. Each answer is taken between two entries. */
public final class WriteView {
    private final Ledger ledger;

    WriteView(Ledger ledger) {
        this.ledger = ledger;
    }

    /** All that were ever written or deleted. */
    public long committedRows() {
        synchronized (ledger) {
            return ledger.transactions().backlog().totalRows();
        }
    }

    /** Empty if a checkpoint has passed {@code from}, which only a later generation can have made. */
    public Optional<Work> workAfter(CommitPoint from, long maxRows, long maxBytes) {
        synchronized (ledger) {
            return workBetween(from, ledger.committed(), maxRows, maxBytes);
        }
    }

    /** The same, for an epoch that must not go beyond {@code limit}. */
    public Optional<Work> workBetween(CommitPoint from, CommitPoint limit, long maxRows, long maxBytes) {
        synchronized (ledger) {
            // Views must stop exactly at their freeze, in a replay too: the writes up to it go through the live
            // dataflow.
            Optional<CommitPoint> freezeAhead =
                    ledger.current().journal().freeze().map(Freeze::point).filter(point -> !from.covers(point));
            Journal journal = freezeAhead.isPresent()
                    ? ledger.current().journal().beforeFreeze()
                    : ledger.current().journal();
            CommitPoint to = Collections.min(List.of(
                    limit,
                    freezeAhead.orElse(ledger.committed()),
                    ledger.setAside().freezeAfter(from).orElse(limit)));
            return ledger.transactions()
                    .backlog()
                    .between(from, to, maxRows, maxBytes)
                    .map(writes -> new Work(
                            writes,
                            journal,
                            ledger.setAside().inForceAfter(from),
                            writes.load().flatMap(ledger.twinned()::of)));
        }
    }

    /** The writes in the backlog after a point, in the order in which they will be computed. Empty if a checkpoint has passed it. */
    public Optional<List<Portion>> portionsAfter(CommitPoint point) {
        synchronized (ledger) {
            return ledger.transactions().backlog().after(point).map(Stream::toList);
        }
    }

    public long unpublishedRows() {
        synchronized (ledger) {
            return rowsAfter(ledger.latest().point());
        }
    }

    /** The keys written to each table after its point, up to {@link Ledger#committed}. */
    public ToCoordinator.RecentWrites writesAfter(Map<StoreId, CommitPoint> points, boolean paused) {
        synchronized (ledger) {
            return new ToCoordinator.RecentWrites(
                    ledger.transactions().recentKeys().after(points), ledger.committed(), paused);
        }
    }

    /** See {@link Transactions#mayHaveBeenReplaced}. */
    public boolean mayHaveBeenReplaced(KeysRead counted) {
        synchronized (ledger) {
            return ledger.transactions().mayHaveBeenReplaced(counted);
        }
    }

    public long rowsAfter(CommitPoint point) {
        synchronized (ledger) {
            return ledger.transactions().backlog().rowsAfter(point);
        }
    }

    /** The memory that writes take on every voter, or will once all their pieces have come. */
    public long heldBytes() {
        synchronized (ledger) {
            return ledger.transactions().backlog().bytes()
                    + ledger.transactions().reservedBytes()
                    + ledger.loads().overwrittenBytes()
                    + ledger.transactions()
                            .largeLoad()
                            .map(LargeLoad::queuedBytes)
                            .orElse(0L);
        }
    }

    public List<WritePart.Id> unfinishedWrites() {
        synchronized (ledger) {
            return ledger.transactions().unfinished();
        }
    }

    /**
     * Whether every write to the tables that a migration tests or copies has been through its checks, and is in a checkpoint. A
     * replay runs under the version that is live by then, which would drop such a write, or take it for one that fits.
     */
    public boolean hasSettledTablesOf(RunningMigration ready) {
        synchronized (ledger) {
            Set<StoreId> tables = RefitPlanning.tablesReadBy(ready.plan());
            if (tables.isEmpty()) {
                return true;
            }
            Publication published = ledger.current().published();
            long id = ready.migration().id();
            CommitPoint settledUpTo = Collections.min(
                    List.of(published.point(), ledger.current().checkpoint().point()));
            Set<StoreId> checks = RefitPlanning.checksOf(ready.plan());
            return published.epoch().generation()
                            == ledger.current().generation().number()
                    && (published.filled().contains(id) || published.held().contains(id))
                    && ledger.setAside().all().stream().allMatch(group -> Collections.disjoint(group.stores(), checks))
                    && !ledger.loads().hasUnpublishedLargeLoad()
                    && !mayHaveWritesAfter(settledUpTo, tables);
        }
    }

    /** The row that keeps one of a migration's tables from its next definition, as of the frontier. */
    public Optional<String> misfitIn(RunningMigration ready) {
        synchronized (ledger) {
            Set<StoreId> checks = RefitPlanning.checksOf(ready.plan());
            var byTable = new LinkedHashMap<String, List<StoreId>>();
            ready.plan()
                    .work()
                    .forEach((name, work) -> byTable.put(
                            name,
                            work.checks().stream().filter(checks::contains).toList()));
            return Migration.describe(byTable, ledger.current().published().failures());
        }
    }

    /** The slices of a large load come long after its commit, so any such load counts. */
    public boolean mayHaveWritesAfter(CommitPoint point, Set<StoreId> tables) {
        synchronized (ledger) {
            return ledger.transactions().backlog().hasLargeLoadAfter(point)
                    || ledger.transactions().backlog().loadAt(point).isPresent()
                    || !ledger.transactions()
                            .recentKeys()
                            .after(tables.stream().collect(Collectors.toMap(table -> table, _ -> point)))
                            .isEmpty();
        }
    }
}
