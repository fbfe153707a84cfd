package dev.shunt.demo;

import dev.shunt.workload.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Writes at a steady rate until it is closed. */
final class BackgroundTraffic implements AutoCloseable {
    private static final int TRANSACTIONS_PER_SECOND = 10;

    private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();
    private final AtomicLong acknowledged = new AtomicLong();
    private final Future<?> writing;

    BackgroundTraffic(Connection connection, Transactions transactions, int changesPerSecond) {
        int changes = Math.max(1, changesPerSecond / TRANSACTIONS_PER_SECOND);
        writing = writer.scheduleAtFixedRate(
                () -> {
                    try (Statement statement = connection.createStatement()) {
                        statement.execute(transactions.next(changes));
                        acknowledged.addAndGet(changes);
                    } catch (SQLException e) {
                        throw new IllegalStateException("a write failed: " + e.getMessage(), e);
                    }
                },
                0,
                1000 / TRANSACTIONS_PER_SECOND,
                TimeUnit.MILLISECONDS);
    }

    /** Throws if a write has failed. */
    long acknowledged() {
        if (writing.state() == Future.State.FAILED) {
            throw new IllegalStateException(writing.exceptionNow().getMessage());
        }
        return acknowledged.get();
    }

    @Override
    public void close() {
        writer.close();
    }
}
