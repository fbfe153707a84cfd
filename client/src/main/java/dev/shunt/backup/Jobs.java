package dev.shunt.backup;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.client.AdminClient;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.text.ValidPart;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;

/** Runs jobs side by side. The first to fail interrupts the others, and none outlives the call. */
final class Jobs {
    /** The cluster failed a statement. */
    static final class StatementFailed extends IOException {
        private final boolean passing;

        StatementFailed(SQLException cause) {
            super(cause.getMessage(), cause);
            passing = isPassing(cause);
        }

        boolean mayPass() {
            return passing;
        }
    }

    private Jobs() {}

    /** Whether a fault or a conflict is to blame, so that the same statement may succeed later. */
    static boolean isPassing(SQLException failure) {
        return AdminClient.isPassing(failure)
                || String.valueOf(failure.getSQLState()).startsWith("40");
    }

    /** For each table, all its columns as a list for SQL. That includes the ids of rows without a key, which make loading them twice harmless. */
    static Map<String, String> columnLists(List<SourceFile> graph) {
        return new GraphReader()
                .read(ValidPart.of(graph).files()).tables().stream()
                        .filter(table -> !ClockTables.has(table.name()))
                        .collect(Collectors.toMap(
                                TableDefinition::name,
                                table -> table.fields().stream()
                                        .map(field -> quote(field.name()))
                                        .collect(Collectors.joining(", "))));
    }

    static long countRows(Connection connection, String table) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet count = statement.executeQuery("SELECT count(*) FROM " + quote(table))) {
            count.next();
            return count.getLong(1);
        }
    }

    static String quote(String table) {
        return '"' + table.replace("\"", "\"\"") + '"';
    }

    static <T> List<T> runAll(List<? extends Callable<T>> jobs) throws IOException {
        // Only a virtual thread can be interrupted while it reads from a socket.
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            var ended = new ExecutorCompletionService<T>(threads);
            for (Callable<T> job : jobs) {
                var _ = ended.submit(job);
            }
            var results = new ArrayList<T>();
            while (results.size() < jobs.size()) {
                results.add(ended.take().get());
            }
            return results;
        } catch (ExecutionException failure) {
            throw switch (failure.getCause()) {
                case SQLException statement -> new StatementFailed(statement);
                case IOException file -> file;
                default -> throw new IllegalStateException(failure.getCause());
            };
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } finally {
            threads.shutdownNow();
            threads.close();
        }
    }
}
