package dev.shunt.workload;

import dev.shunt.client.Dialler;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Repeats tasks in the background until it is closed, each on its own thread and connection, which moves off a slow node. */
public final class Routines implements AutoCloseable {
    /** A task that throws is not run again. */
    public interface Task {
        void run(Connection connection) throws SQLException;
    }

    /** One that is told when its turn was due, by {@link System#nanoTime}. */
    interface TimedTask {
        void run(Connection connection, long dueNanos) throws SQLException;
    }

    private static final int ANSWER_TIMEOUT_MILLIS = 120_000;

    /** There may be no other node to move to. */
    private static final Duration BETWEEN_MOVES = Duration.ofSeconds(10);

    private final ConnectionSource connections;
    private final List<Thread> threads = new ArrayList<>();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final AtomicReference<Exception> failure = new AtomicReference<>();
    private final AtomicInteger opened = new AtomicInteger();

    public Routines(ConnectionSource connections) {
        this.connections = connections;
    }

    /** Keeps to a fixed schedule, so turns that are missed are made up for. */
    public void every(Duration interval, Duration firstDelay, Task task) throws SQLException {
        every(interval, firstDelay, (connection, _) -> task.run(connection));
    }

    void every(Duration interval, Duration firstDelay, TimedTask task) throws SQLException {
        var line = new Line(connect());
        threads.add(Thread.ofPlatform().daemon().start(() -> {
            try (line) {
                long due = System.nanoTime() + firstDelay.toNanos();
                for (; !closed.await(due - System.nanoTime(), TimeUnit.NANOSECONDS); due += interval.toNanos()) {
                    task.run(line.connection(), due);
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
        Connection connection = connections.open(opened.getAndIncrement());
        connection.setNetworkTimeout(Runnable::run, ANSWER_TIMEOUT_MILLIS);
        return connection;
    }

    private final class Line implements AutoCloseable {
        private Connection connection;
        private long mayMoveAtNanos = System.nanoTime();

        Line(Connection first) {
            connection = first;
        }

        Connection connection() throws SQLException {
            if (Dialler.isSlow(connection) && System.nanoTime() - mayMoveAtNanos >= 0) {
                mayMoveAtNanos = System.nanoTime() + BETWEEN_MOVES.toNanos();
                connection.close();
                connection = connect();
                // Only the old connection was sure to see its own writes.
                try (Statement statement = connection.createStatement()) {
                    statement.execute("FLUSH");
                }
            }
            return connection;
        }

        @Override
        public void close() throws SQLException {
            connection.close();
        }
    }
}
