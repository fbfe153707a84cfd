package dev.shunt.workload;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** Repeats tasks in the background until it is closed, each on its own thread and connection. */
public final class Routines implements AutoCloseable {
    /** A task that throws is not run again. */
    public interface Task {
        void run(Connection connection) throws SQLException;
    }

    private static final int ANSWER_TIMEOUT_MILLIS = 120_000;

    private final Connections connections;
    private final List<Thread> threads = new ArrayList<>();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final AtomicReference<Exception> failure = new AtomicReference<>();
    private int opened;

    public Routines(Connections connections) {
        this.connections = connections;
    }

    /** Keeps to a fixed schedule, so turns that are missed are made up for. */
    public void every(Duration interval, Duration firstDelay, Task task) throws SQLException {
        Connection connection = connect();
        threads.add(Thread.ofPlatform().daemon().start(() -> {
            try (connection) {
                long due = System.nanoTime() + firstDelay.toNanos();
                for (; !closed.await(due - System.nanoTime(), TimeUnit.NANOSECONDS); due += interval.toNanos()) {
                    task.run(connection);
                }
            } catch (SQLException | InterruptedException | RuntimeException e) {
                failure.compareAndSet(null, e);
            }
        }));
    }

    /** Throws if a task has failed. */
    public void check() {
        if (failure.get() != null) {
            throw new IllegalStateException(failure.get().getMessage(), failure.get());
        }
    }

    /** Lets each task finish its turn, and then checks. */
    @Override
    public void close() {
        closed.countDown();
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        check();
    }

    Connection connect() throws SQLException {
        Connection connection = connections.open(opened++);
        connection.setNetworkTimeout(Runnable::run, ANSWER_TIMEOUT_MILLIS);
        return connection;
    }
}
