package dev.shunt.sources;

import dev.shunt.admin.StatusApi.FailingViews;
import dev.shunt.algebra.ClockTables;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.query.scan.ShardRead;
import dev.shunt.value.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Looks for the views that fail through a formula over the time, as {@code 100 / (current_date - d)} does. Such rows change with
 * the clock, so no check holds them, and only a scan finds them.
 */
final class FormulaWatch implements AutoCloseable {
    private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(2);
    /** So the scans take a hundredth of the time. */
    private static final int REST_FACTOR = 100;

    private record Failure(Catalog.Readable definition, String error) {}

    private final Database database;
    private final Map<String, Failure> failures = new ConcurrentSkipListMap<>();
    private final Thread thread;
    private volatile boolean isClosed;

    FormulaWatch(Database database) {
        this.database = database;
        thread = Thread.ofVirtual().name("time-formulas").start(this::run);
    }

    List<FailingViews> failing(Catalog live) {
        return failures.entrySet().stream()
                .filter(view ->
                        view.getValue().definition.equals(live.relations().get(view.getKey())))
                .map(view -> new FailingViews(List.of(view.getKey()), view.getValue().error, ""))
                .toList();
    }

    @Override
    public void close() {
        isClosed = true;
        thread.interrupt();
    }

    private void run() {
        try {
            while (!isClosed) {
                Thread.sleep(BETWEEN_ROUNDS);
                for (var view : database.recentCatalog().relations().entrySet()) {
                    if (view.getValue().readsClock() && !ClockTables.has(view.getKey())) {
                        Thread.sleep(lookAt(view.getKey()).multipliedBy(REST_FACTOR));
                    }
                }
            }
        } catch (InterruptedException _) {
            // Another node coordinates, or no view uses the time any more.
        }
    }

    /** Gives the time that its scan took. */
    private Duration lookAt(String view) {
        try (Snapshot snapshot = database.latestSnapshot(CommitPoint.START, false);
                ShardRead read = ShardRead.of(view, snapshot)) {
            long start = System.nanoTime();
            read.failureOfTime()
                    .ifPresentOrElse(
                            error -> failures.put(
                                    view,
                                    new Failure(snapshot.catalog().relations().get(view), error.getMessage())),
                            () -> failures.remove(view));
            return Duration.ofNanos(System.nanoTime() - start);
        } catch (SqlException _) {
            // It cannot be read for a reason that the status tells by itself.
            return Duration.ZERO;
        }
    }
}
