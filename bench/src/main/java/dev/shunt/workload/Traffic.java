package dev.shunt.workload;

import dev.shunt.workload.TransactionSeries.Transaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** Writes at a steady rate from several connections, to a graph that has {@link Marks}. */
public final class Traffic {
    /** An acknowledged transaction. The times are those of {@link System#nanoTime}. A writer that was held up sent it later than it was due. */
    public record Commit(int writer, long number, int changes, long dueNanos, long acknowledgedNanos) {}

    private static final int MOST_WRITERS = 16;
    private static final int RATE_PER_WRITER = 250;
    private static final int TRANSACTIONS_PER_WRITER_SECOND = 10;
    private static final Set<String> NOT_COMMITTED = Set.of("40001", "53200");
    private static final int MOST_TRIES = 100;
    private static final Duration PAUSE_BETWEEN_TRIES = Duration.ofMillis(100);

    private final Workload workload;
    private final long seed;
    private final int changesPerTransaction;
    private final Duration interval;
    private final List<TransactionSeries> writers;
    private final Map<Integer, Long> lastDueNanos = new ConcurrentHashMap<>();

    public Traffic(Workload workload, long seed, int changesPerSecond) {
        if (changesPerSecond < 1) {
            throw new IllegalArgumentException("the rate must be at least one change a second");
        }
        this.workload = workload;
        this.seed = seed;
        int count = Math.clamp(changesPerSecond / RATE_PER_WRITER, 1, MOST_WRITERS);
        changesPerTransaction = Math.max(1, changesPerSecond / count / TRANSACTIONS_PER_WRITER_SECOND);
        interval = Duration.ofSeconds((long) changesPerTransaction * count).dividedBy(changesPerSecond);
        writers = IntStream.range(0, count)
                .mapToObj(writer -> new TransactionSeries(workload, seed, writer, count))
                .toList();
    }

    /** Returns once views show every writer's mark. A writer that is held up then hurries until it is back on time. */
    public void start(Routines routines, Consumer<Commit> listener) throws SQLException {
        try (Connection connection = routines.connect();
                Statement statement = connection.createStatement()) {
            for (TransactionSeries writer : writers) {
                commit(connection, writer.next(changesPerTransaction));
            }
            statement.execute("FLUSH");
        }
        for (int i = 0; i < writers.size(); i++) {
            int writer = i;
            routines.every(interval, interval.multipliedBy(writer).dividedBy(writers.size()), (connection, due) -> {
                Transaction transaction = writers.get(writer).next(changesPerTransaction);
                lastDueNanos.put(writer, due);
                commit(connection, transaction);
                listener.accept(
                        new Commit(writer, transaction.number(), transaction.changes(), due, System.nanoTime()));
            });
        }
    }

    /** When each transaction was due that the writers had yet to send as they were stopped. */
    public LongStream unsentAt(long stoppedNanos) {
        long step = interval.toNanos();
        return lastDueNanos.values().stream()
                .flatMapToLong(
                        last -> LongStream.iterate(last + step, due -> due - stoppedNanos < 0, due -> due + step));
    }

    /** Brings the lasting totals of the first rows up to date. Call it once, after the writers have stopped. */
    public void adjust(Map<TableData, ColumnTotals> totals) {
        writers.forEach(writer -> writer.adjust(totals));
    }

    /** Sends another database the same transactions. Call it only after the writers have stopped. */
    public void replay(ConnectionSource other) {
        other.inParallel(writers.size(), (connection, writer) -> {
            var again = new TransactionSeries(workload, seed, writer, writers.size());
            while (again.issued() < writers.get(writer).issued()) {
                commit(connection, again.next(changesPerTransaction));
            }
        });
    }

    /** A commit of unknown outcome is not repeated, because its first copy could land after a later transaction. */
    private static void commit(Connection connection, Transaction transaction) throws SQLException {
        // The driver would otherwise split the text, and prepare each statement for its one use.
        connection.unwrap(BaseConnection.class).getQueryExecutor().setPreferQueryMode(PreferQueryMode.SIMPLE);
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            for (int tries = 1; ; tries++) {
                try {
                    statement.execute(transaction.sql());
                    return;
                } catch (SQLException e) {
                    if (tries == MOST_TRIES || !NOT_COMMITTED.contains(String.valueOf(e.getSQLState()))) {
                        throw new SQLException("a write failed: " + e.getMessage(), e.getSQLState(), e);
                    }
                    statement.execute("ROLLBACK");
                    LockSupport.parkNanos(PAUSE_BETWEEN_TRIES.toNanos());
                }
            }
        }
    }
}
