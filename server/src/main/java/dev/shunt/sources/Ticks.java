package dev.shunt.sources;

import dev.shunt.admin.ClusterTime;
import dev.shunt.algebra.ClockTables;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Clock;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.ZonedTimestamp;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Writes the table whose latest row is the time in views. A tick adds its row and deletes the earlier ones, so a deposed
 * coordinator's late tick cannot turn the time back. It deletes a later row only if the nodes' clocks show that to be wrong.
 */
final class Ticks {
    private final Database database;
    private final Catalog.Writable table;
    /** The time of planning, which views show until the first tick. */
    private final Instant start;

    private final SortedSet<Instant> logged = new TreeSet<>();
    private Optional<CommitPoint> firstCommit = Optional.empty();
    private boolean knowsLog;
    private volatile Instant latest;

    Ticks(Database database, Catalog.Writable table) {
        this(
                database,
                table,
                instantOf(table.definition().columns().getFirst().defaultValue().value()));
    }

    Ticks(Database database, Catalog.Writable table, Instant start) {
        this.database = database;
        this.table = table;
        this.start = start;
        latest = start;
    }

    /** Safe from any thread. A wrong one counts until reads no longer see it. */
    Instant latest() {
        return latest;
    }

    void log(ClusterTime time) {
        Instant second = time.instant().truncatedTo(ChronoUnit.SECONDS);
        Predicate<Instant> isOutdated = tick -> tick.isBefore(second) || (time.isConfirmed() && time.contradicts(tick));
        if (!logged.isEmpty() || second.equals(start) || isOutdated.test(start)) {
            replace(logged.stream().filter(isOutdated).toList(), second);
        }
        if (!knowsLog || time.contradicts(latest)) {
            read();
        }
    }

    private void replace(List<Instant> outdated, Instant second) {
        StoreId store = table.store().id();
        var changes = new ArrayList<RowChange>();
        outdated.forEach(tick -> changes.add(RowChange.delete(store, key(tick))));
        var row = new Object[table.store().missingValues().size()];
        row[table.slots().getFirst()] = valueOf(second);
        changes.add(new RowChange(store, key(second), RowCodec.encode(row)));
        logged.add(second);
        latest = Collections.max(List.of(latest, second));
        if (database.commit(new Write(List.of(table), changes, List.of(), Optional.empty()))
                instanceof Database.Outcome.Committed committed) {
            outdated.forEach(logged::remove);
            firstCommit = firstCommit.or(() -> Optional.of(committed.point()));
        }
    }

    private void read() {
        var shown = new TreeSet<Instant>();
        try (Snapshot snapshot = database.latestSnapshot(CommitPoint.START, false);
                RowCursor rows = ShardRead.of(ClockTables.TICKS, snapshot)) {
            for (Object[] row = rows.next(); row != null; row = rows.next()) {
                shown.add(instantOf(row[0]));
            }
            // An earlier point may lack the last coordinator's last ticks.
            knowsLog = firstCommit.filter(snapshot.point()::covers).isPresent();
        } catch (SqlException _) {
            // The table is written before it is live, and cannot be read until then. The next tick tries again.
            return;
        }
        logged.addAll(shown);
        latest = logged.isEmpty() ? start : logged.last();
    }

    private static byte[] key(Instant tick) {
        return KeyCodec.encode(List.of(valueOf(tick)));
    }

    private static Object valueOf(Instant tick) {
        return Clock.constant(tick).value();
    }

    private static Instant instantOf(Object value) {
        return Instant.EPOCH.plus(((ZonedTimestamp) value).micros(), ChronoUnit.MICROS);
    }
}
