package dev.shunt.sources;

import dev.shunt.admin.ClusterTime;
import dev.shunt.database.Database;
import dev.shunt.dataflow.Catalog;
import dev.shunt.value.SqlException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the cluster's time each second, while some view uses it. */
final class Ticker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Ticker.class);
    private static final int MISSES_BETWEEN_WARNINGS = 10;
    private static final Duration UNTIL_TIME_IS_KNOWN = Duration.ofMillis(20);

    private final Catalog.Writable table;
    private final Supplier<Optional<ClusterTime>> clock;
    private final Supplier<Optional<Instant>> floor;
    private final Ticks ticks;
    private final Thread thread;
    private final FormulaWatch formulas;

    Ticker(
            Database database,
            Catalog.Writable table,
            Supplier<Optional<ClusterTime>> clock,
            Supplier<Optional<Instant>> floor) {
        this.floor = floor;
        this.clock = clock;
        this.table = table;
        ticks = new Ticks(database, table);
        formulas = new FormulaWatch(database);
        thread = Thread.ofVirtual().name("clock").start(this::run);
    }

    Catalog.Writable table() {
        return table;
    }

    Instant latest() {
        return ticks.latest();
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
        int missed = 0;
        while (!Thread.currentThread().isInterrupted()) {
            try {
                clock.get()
                        .map(time -> floor.get().map(time::notBefore).orElse(time))
                        .ifPresent(ticks::log);
                missed = 0;
            } catch (SqlException failure) {
                LOG.debug("the clock missed a second", failure);
                if (++missed % MISSES_BETWEEN_WARNINGS == 0) {
                    LOG.warn("the time in views has missed {} ticks in a row: {}", missed, failure.getMessage());
                }
            }
            LockSupport.parkNanos(clock.get()
                    .map(time -> Duration.ofSeconds(1).minusNanos(time.instant().getNano()))
                    .orElse(UNTIL_TIME_IS_KNOWN)
                    .toNanos());
        }
    }
}
