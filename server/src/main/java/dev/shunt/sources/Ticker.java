package dev.shunt.sources;

import dev.shunt.algebra.ClockTables;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.ZonedTimestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each second, while some view uses the time. A tick adds its row and deletes only earlier ones, and the clock is the latest row. So
 * it never goes back, whatever a deposed coordinator or a slow wall clock may write.
 */
final class Ticker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Ticker.class);
    private static final int MISSES_BETWEEN_WARNINGS = 10;

    private final Database database;
    private final Catalog.Writable table;
    private final Thread thread;
    private final FormulaWatch formulas;

    Ticker(Database database, Catalog.Writable table) {
        this.database = database;
        this.table = table;
        formulas = new FormulaWatch(database);
        thread = Thread.ofVirtual().name("clock").start(this::run);
    }

    Catalog.Writable table() {
        return table;
    }

    FormulaWatch formulas() {
        return formulas;
    }

    @Override
    public void close() {
        thread.interrupt();
        formulas.close();
    }

    private void run() {
        var logged = new TreeSet<Long>();
        boolean knowsLog = false;
        int missed = 0;
        while (!Thread.currentThread().isInterrupted()) {
            try {
                tick(logged, System.currentTimeMillis() / 1000 * 1_000_000);
                missed = 0;
                // This fails until the table is live, so earlier coordinators' ticks are deleted only then.
                if (!knowsLog) {
                    readInto(logged);
                    knowsLog = true;
                }
            } catch (SqlException failure) {
                LOG.debug("the clock missed a second", failure);
                if (++missed % MISSES_BETWEEN_WARNINGS == 0) {
                    LOG.warn("the time in views has missed {} ticks in a row: {}", missed, failure.getMessage());
                }
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1000 - System.currentTimeMillis() % 1000));
        }
    }

    private void readInto(SortedSet<Long> logged) {
        try (Snapshot snapshot = database.latestSnapshot(CommitPoint.START, false);
                RowCursor rows = ShardRead.of(ClockTables.TICKS, snapshot)) {
            for (Object[] row = rows.next(); row != null; row = rows.next()) {
                logged.add(((ZonedTimestamp) row[0]).micros());
            }
        }
    }

    private void tick(SortedSet<Long> logged, long micros) {
        if (micros
                < ((ZonedTimestamp) table.definition()
                                .columns()
                                .getFirst()
                                .defaultValue()
                                .value())
                        .micros()) {
            return;
        }
        StoreId store = table.store().id();
        var changes = new ArrayList<RowChange>();
        logged.headSet(micros).forEach(earlier -> changes.add(RowChange.delete(store, key(earlier))));
        changes.add(new RowChange(store, key(micros), RowCodec.encode(new Object[] {new ZonedTimestamp(micros)})));
        logged.add(micros);
        if (database.commit(new Write(List.of(table), changes, List.of(), Optional.empty()))
                instanceof Database.Outcome.Committed) {
            logged.headSet(micros).clear();
        }
    }

    private static byte[] key(long micros) {
        return KeyCodec.encode(List.of(new ZonedTimestamp(micros)));
    }
}
