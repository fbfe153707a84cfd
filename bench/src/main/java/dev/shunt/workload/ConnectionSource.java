package dev.shunt.workload;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Opens connections to one database. Those with different numbers are spread over its nodes. */
public interface ConnectionSource {
    Connection open(int number) throws SQLException;

    /** Runs {@code work} on this many connections at once, and waits for all of it. */
    default void inParallel(int count, Work work) {
        try (var threads = Executors.newFixedThreadPool(count)) {
            var results = new ArrayList<Future<?>>();
            for (int i = 0; i < count; i++) {
                int number = i;
                results.add(threads.submit(() -> {
                    try (Connection connection = open(number)) {
                        work.run(connection, number);
                    }
                    return null;
                }));
            }
            for (var result : results) {
                result.get();
            }
        } catch (ExecutionException e) {
            throw new IllegalStateException(e.getCause().getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }

    /** One connection's part of some work. */
    interface Work {
        void run(Connection connection, int number) throws SQLException, IOException;
    }
}
