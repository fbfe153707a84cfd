package dev.shunt.expiry;

import dev.shunt.admin.ClusterTime;
import dev.shunt.admin.ExpiryApi;
import dev.shunt.admin.ExpiryState;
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
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator's expiry. Each round logs the frontiers, and then deletes some of the rows behind them. Rounds and confirmations must not
 * overlap.
 */
final class Expirer {
    private static final Logger LOG = LoggerFactory.getLogger(Expirer.class);

    private final Database database;
    private final ExpiryLog log;
    private final FrontierHolds holds;
    private final ElapsedTime elapsed;
    private final Supplier<Optional<ClusterTime>> clock;
    private final Map<String, TableExpiry> tables = new ConcurrentHashMap<>();
    private long version = -1;

    Expirer(
            Database database,
            ExpiryLog log,
            FrontierHolds holds,
            ElapsedTime elapsed,
            Supplier<Optional<ClusterTime>> clock) {
        this.database = database;
        this.log = log;
        this.holds = holds;
        this.elapsed = elapsed;
        this.clock = clock;
    }

    /** Gives whether more rows are due already. */
    boolean round(LiveTables live) {
        follow(live);
        ExpiryLog.Entry entry = log.read();
        boolean isPaused = entry.state().filter(ExpiryState::paused).isPresent();
        if (live.isRestoring() ? !isPaused : tables.isEmpty()) {
            forget(entry);
            return false;
        }
        Optional<ClusterTime> time =
                clock.get().filter(now -> now.isConfirmed() || entry.state().isPresent());
        if (isPaused || time.isEmpty()) {
            return false;
        }
        long byClocks = time.get().instant().toEpochMilli();
        ExpiryState before = entry.state().orElseGet(() -> new ExpiryState(byClocks, byClocks, false, List.of()));
        ExpiryState moved = movedTo(Math.min(byClocks, elapsed.after(before)), before.confirmedAt(), before);
        return log.write(database, entry, Optional.of(moved))
                && expire(live, new ExpiryLog.Entry(entry.version() + 1, Optional.of(moved)));
    }

    /** Takes the clocks at their word. */
    void confirm(LiveTables live) {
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
        ExpiryLog.Entry entry = log.read();
        ExpiryState before = entry.state().orElseGet(() -> new ExpiryState(now, now, false, List.of()));
        if (!log.write(database, entry, Optional.of(movedTo(now, now, before)))) {
            throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "another node has become the coordinator");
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
        Field time = timeOf(table);
        return new ExpiryApi.TableReport(
                table.definition().name(),
                time.name(),
                table.definition().expiry().orElseThrow().periodInWords(),
                frontier.map(logged -> ValueText.format(Expiry.valueAt(logged.position(), time.type()))),
                now.map(instant ->
                        ValueText.format(Expiry.valueAt(cutoffOf(table, instant.toEpochMilli()), time.type()))),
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
        holds.forgetAnnounced();
        if (entry.state().isPresent()) {
            log.write(database, entry, Optional.empty());
        }
    }

    private ExpiryState movedTo(long time, long confirmedAt, ExpiryState before) {
        return holds.announce(() -> new ExpiryState(
                confirmedAt,
                time,
                false,
                tables.values().stream()
                        .map(work -> frontierAt(time, work.table(), before.frontierOf(work.table())))
                        .sorted(Comparator.comparing(ExpiryState.Frontier::table))
                        .toList()));
    }

    /** Where rows have been added to totals, it never goes back. Any other table takes older rows again once its period is longer. */
    private ExpiryState.Frontier frontierAt(long time, Catalog.Writable table, Optional<ExpiryState.Frontier> before) {
        long position = Math.min(cutoffOf(table, time), holds.limitFor(table));
        if (before.isPresent()
                && !table.definition().expiry().orElseThrow().rollups().isEmpty()) {
            position = Math.max(position, before.get().position());
        }
        return new ExpiryState.Frontier(
                table.definition().name(),
                table.store().id().number(),
                position,
                before.map(ExpiryState.Frontier::expired).orElse(0L));
    }

    private boolean expire(LiveTables live, ExpiryLog.Entry logged) {
        boolean hasMore = false;
        ExpiryLog.Entry entry = logged;
        long start = System.nanoTime();
        try (Snapshot snapshot = database.latestSnapshot(CommitPoint.START, true)) {
            Duration waited = Duration.ofNanos(System.nanoTime() - start);
            for (TableExpiry work : new TreeMap<>(tables).values()) {
                ExpiryState state = entry.state().orElseThrow();
                Optional<TableExpiry.Batch> batch = read(work, live, snapshot, state);
                if (batch.isEmpty()) {
                    continue;
                }
                Optional<ExpiryState> after =
                        Optional.of(state.afterExpiring(batch.get().found().count(), work.table()));
                if (database.commit(batch.get().with(entry.next(after))) instanceof Database.Outcome.Committed) {
                    entry = new ExpiryLog.Entry(entry.version() + 1, after);
                    hasMore |= work.committed(batch.get(), waited);
                } else {
                    work.conflicted(batch.get());
                    hasMore |= batch.get().found().count() > 1;
                }
            }
        }
        return hasMore;
    }

    /** One table's trouble holds up no other. */
    private Optional<TableExpiry.Batch> read(TableExpiry work, LiveTables live, Snapshot snapshot, ExpiryState state) {
        Catalog.Writable table = work.table();
        Optional<String> objection = live.objections().apply(table.definition());
        if (objection.isPresent()) {
            work.stopFor(objection.get());
            return Optional.empty();
        }
        // The frontier is the later of the two if the period has been made longer.
        long bound = Math.min(state.frontierOf(table).orElseThrow().position(), cutoffOf(table, state.time()));
        Optional<String> before = work.obstacle();
        try {
            return work.read(snapshot, bound, database.maxWriteBytes() / 2);
        } catch (SqlException failure) {
            work.stopFor(failure.getMessage());
            if (!before.equals(work.obstacle())) {
                LOG.warn(
                        "the rows of {} do not expire for now: {}",
                        table.definition().name(),
                        failure.getMessage());
            }
            return Optional.empty();
        }
    }

    private static long cutoffOf(Catalog.Writable table, long millis) {
        return table.definition()
                .expiry()
                .orElseThrow()
                .cutoffAt(Instant.ofEpochMilli(millis), timeOf(table).type());
    }

    private static Field timeOf(Catalog.Writable table) {
        return table.definition()
                .fields()
                .get(table.definition().expiry().orElseThrow().column());
    }
}
