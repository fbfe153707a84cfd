package dev.shunt.expiry;

import dev.shunt.admin.ClusterTime;
import dev.shunt.admin.ExpiryApi;
import dev.shunt.admin.ExpiryState;
import dev.shunt.admin.HeldRows;
import dev.shunt.algebra.Expiry;
import dev.shunt.algebra.Field;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.ValueText;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator's expiry. Each round logs the frontiers, and then deletes some of the rows behind them. Rounds and confirmations must not
 * overlap.
 */
final class Expirer {
    private static final Logger LOG = LoggerFactory.getLogger(Expirer.class);

    /** The first at which the log keeps a time for a cluster without a retention. */
    private static final int LEVEL_OF_JUMPS = 7;

    private static final long NOTABLE_MILLIS = (long) (1000 * ExpiryApi.Report.NOTABLE_SECONDS);

    /** What came of one table's turn. */
    private record Turn(ExpiryLog.Entry entry, boolean hasMore) {}

    private final Database database;
    private final ExpiryLog log;
    private final FrontierHolds holds;
    private final ElapsedTime elapsed;
    private final Supplier<Optional<ClusterTime>> clock;
    private final HeldRows.Finder heldRows;
    private final Map<String, TableExpiry> tables = new ConcurrentHashMap<>();
    private long version = -1;

    Expirer(
            Database database,
            ExpiryLog log,
            FrontierHolds holds,
            ElapsedTime elapsed,
            Supplier<Optional<ClusterTime>> clock,
            HeldRows.Finder heldRows) {
        this.heldRows = heldRows;
        this.database = database;
        this.log = log;
        this.holds = holds;
        this.elapsed = elapsed;
        this.clock = clock;
    }

    /** Gives whether more rows are due already. */
    boolean round(Supplier<LiveTables> tablesNow) {
        // A swap that changes these tables moves the entry, so in this order no frontier of an earlier version is
        // logged after it.
        ExpiryLog.Entry entry = log.read();
        LiveTables live = tablesNow.get();
        follow(live);
        boolean isPaused = entry.state().filter(ExpiryState::paused).isPresent();
        if (log.isReserved(version)) {
            return false;
        } else if (live.isRestoring() ? !isPaused : isPaused && tables.isEmpty()) {
            forget(entry);
            return false;
        }
        Optional<Long> byClocks = clock.get()
                .filter(now -> now.isConfirmed() || entry.state().isPresent())
                .map(now -> now.instant().toEpochMilli());
        if (isPaused || byClocks.isEmpty()) {
            return false;
        }
        long time = Math.min(byClocks.get(), entry.state().map(elapsed::after).orElseGet(elapsed::sinceStart));
        ExpiryState before = entry.state().orElseGet(() -> new ExpiryState(time, time, false, List.of()));
        if (tables.isEmpty()) {
            watchClocks(entry, new ExpiryState(before.confirmedAt(), time, false, List.of()), byClocks.get());
            return false;
        }
        ExpiryState moved = movedTo(time, before.confirmedAt(), entry, live);
        elapsed.after(moved);
        return log.write(database, entry, Optional.of(moved))
                && expire(live, new ExpiryLog.Entry(entry.version() + 1, Optional.of(moved)));
    }

    /**
     * Without a retention, each node measures the time by itself, and nothing is logged. But once the clocks have run ahead, that must
     * outlast the nodes which saw it, for the first retention to come.
     */
    private void watchClocks(ExpiryLog.Entry entry, ExpiryState measured, long byClocks) {
        if (byClocks - measured.time() < NOTABLE_MILLIS || database.featureLevel() < LEVEL_OF_JUMPS) {
            forget(entry);
        } else if (entry.state()
                .filter(logged -> measured.time() - logged.time() < NOTABLE_MILLIS)
                .isEmpty()) {
            log.write(database, entry, Optional.of(measured));
        }
    }

    /** Takes the clocks at their word. */
    void confirm(Supplier<LiveTables> tablesNow) {
        ExpiryLog.Entry entry = log.read();
        LiveTables live = tablesNow.get();
        follow(live);
        if (live.isRestoring() || tables.isEmpty()) {
            throw new SqlException(
                    SqlState.NOT_IN_PREREQUISITE_STATE,
                    live.isRestoring() ? "the restore is unfinished" : "no table has a retention");
        }
        long now = clock.get()
                .filter(ClusterTime::isConfirmed)
                .orElseThrow(() -> new SqlException(
                        SqlState.NOT_IN_PREREQUISITE_STATE,
                        "the nodes' clocks disagree, or have just jumped; set them right, or try again in a moment"))
                .instant()
                .toEpochMilli();
        if (!log.write(database, entry, Optional.of(movedTo(now, now, entry, live)))) {
            throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the coordinator or the tables have just changed");
        }
    }

    /** Safe from any thread. Empty if no table has a retention. */
    Optional<ExpiryApi.Report> report(LiveTables live) {
        Optional<ExpiryState> state = log.read().state();
        Optional<Instant> now = clock.get().map(ClusterTime::instant);
        boolean isPaused = state.filter(ExpiryState::paused).isPresent();
        long heldBackMillis = state.flatMap(logged ->
                        now.map(time -> time.toEpochMilli() - (isPaused ? logged.time() : elapsed.after(logged))))
                .orElse(0L);
        return Optional.of(new ExpiryApi.Report(
                        isPaused,
                        Math.max(0, heldBackMillis) / 1000.0,
                        live.expiring().stream()
                                .map(table -> report(table, state.flatMap(logged -> logged.frontierOf(table)), now))
                                .toList()))
                .filter(report -> !report.tables().isEmpty());
    }

    private ExpiryApi.TableReport report(
            Catalog.Writable table, Optional<ExpiryState.Frontier> frontier, Optional<Instant> now) {
        Optional<TableExpiry> work =
                Optional.ofNullable(tables.get(table.definition().name()));
        Field time = Frontiers.timeOf(table);
        return new ExpiryApi.TableReport(
                table.definition().name(),
                time.name(),
                table.definition().expiry().orElseThrow().periodInWords(),
                frontier.map(logged -> ValueText.format(Expiry.valueAt(logged.position(), time.type()))),
                now.map(instant -> ValueText.format(
                        Expiry.valueAt(Frontiers.cutoffOf(table, instant.toEpochMilli()), time.type()))),
                frontier.map(ExpiryState.Frontier::expired).orElse(0L),
                work.map(TableExpiry::lagSeconds).orElse(0.0),
                work.flatMap(TableExpiry::obstacle));
    }

    private void follow(LiveTables live) {
        if (live.version() != version) {
            version = live.version();
            tables.values().removeIf(work -> !live.expiring().contains(work.table()));
            tables.values().forEach(TableExpiry::startOver);
            live.expiring()
                    .forEach(table -> tables.computeIfAbsent(table.definition().name(), _ -> new TableExpiry(table)));
        }
    }

    private void forget(ExpiryLog.Entry entry) {
        if (entry.state().isPresent()) {
            log.write(database, entry, Optional.empty());
        }
    }

    private ExpiryState movedTo(long time, long confirmedAt, ExpiryLog.Entry entry, LiveTables live) {
        Set<Catalog.Writable> objected = live.expiring().stream()
                .filter(table -> live.objections().apply(table).isPresent())
                .collect(Collectors.toSet());
        Function<Catalog.Writable, Optional<ExpiryState.Frontier>> moved = table -> {
            Optional<ExpiryState.Frontier> before = entry.state().flatMap(state -> state.frontierOf(table));
            // A table from which nothing may expire refuses only the rows that totals may have.
            return objected.contains(table)
                    ? before.filter(_ -> Frontiers.hasTotals(table))
                    : Optional.of(Frontiers.movedTo(time, holds.limitFor(table), table, before));
        };
        return holds.announce(
                entry,
                () -> new ExpiryState(
                        confirmedAt,
                        time,
                        false,
                        live.expiring().stream()
                                .map(moved)
                                .flatMap(Optional::stream)
                                .toList()));
    }

    private boolean expire(LiveTables live, ExpiryLog.Entry logged) {
        boolean hasMore = false;
        ExpiryLog.Entry entry = logged;
        long start = System.nanoTime();
        try (Snapshot snapshot = database.latestSnapshot(CommitPoint.START, true)) {
            Duration waited = Duration.ofNanos(System.nanoTime() - start);
            for (TableExpiry work : new TreeMap<>(tables).values()) {
                Optional<String> objection = live.objections().apply(work.table());
                objection.ifPresent(work::stopFor);
                if (objection.isEmpty() && !log.isReserved(version)) {
                    Turn turn = takeTurn(work, snapshot, entry, waited);
                    entry = turn.entry;
                    hasMore |= turn.hasMore;
                }
            }
        }
        return hasMore;
    }

    /** One table's trouble holds up no other. */
    private Turn takeTurn(TableExpiry work, Snapshot snapshot, ExpiryLog.Entry entry, Duration waited) {
        Optional<String> before = work.obstacle();
        try (var memory = new BatchMemory(database.maxWriteBytes())) {
            ExpiryState state = entry.state().orElseThrow();
            // The frontier is the later of the two if the period has been made longer.
            return state.frontierOf(work.table())
                    .map(frontier -> Math.min(frontier.position(), Frontiers.cutoffOf(work.table(), state.time())))
                    .flatMap(bound -> work.read(snapshot, bound, heldIn(work.table()), memory))
                    .map(batch -> commit(work, batch, entry, waited))
                    .orElse(new Turn(entry, false));
        } catch (SqlException failure) {
            if ((failure.state() == SqlState.OUT_OF_MEMORY || failure.state() == SqlState.LIMIT_EXCEEDED)
                    && work.tryFewer()) {
                return new Turn(entry, true);
            } else if (failure.state() == SqlState.OUTCOME_UNKNOWN) {
                // So is the entry that the next table's commit would follow.
                throw failure;
            }
            work.stopFor(failure.getMessage());
            if (!before.equals(work.obstacle())) {
                LOG.warn(
                        "the rows of {} do not expire for now: {}",
                        work.table().definition().name(),
                        failure.getMessage());
            }
            return new Turn(entry, false);
        }
    }

    private Turn commit(TableExpiry work, TableExpiry.Batch batch, ExpiryLog.Entry entry, Duration waited) {
        Optional<ExpiryState> after =
                entry.state().map(state -> state.afterExpiring(batch.found().count(), work.table()));
        if (database.commitUnlessLocked(batch.with(entry.next(after))) instanceof Database.Outcome.Committed) {
            return new Turn(new ExpiryLog.Entry(entry.version() + 1, after), work.committed(batch, waited));
        }
        work.conflicted(batch);
        return new Turn(entry, batch.found().count() > 1);
    }

    private HeldRows heldIn(Catalog.Writable table) {
        try {
            return heldRows.among(Set.of(table.store().id())).get();
        } catch (InterruptedException | ExecutionException _) {
            throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the coordinator has changed");
        }
    }
}
