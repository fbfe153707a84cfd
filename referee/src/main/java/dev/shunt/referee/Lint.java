package dev.shunt.referee;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Evaluates every version of a workload in PostgreSQL and describes it, for the workload's author. */
final class Lint {
    private record Content(long rows, String digest) {}

    static void run(Workload workload) throws Exception {
        try (var postgres = new Postgres();
                Connection database = postgres.connect();
                var sql = database.createStatement()) {
            Graph first = workload.versions().getFirst();
            for (String table : first.tables()) sql.execute(first.sql(table));
            workload.load(database, 0, 1);
            sql.execute("ANALYZE");
            var contents = new HashMap<String, Content>();
            double seconds = evaluate(sql, first, first.views(), contents);
            var depths = new HashMap<String, Integer>();
            for (String view : first.views()) {
                depths.put(
                        view,
                        1
                                + first.inputs(view).stream()
                                        .mapToInt(in -> depths.getOrDefault(in, 0))
                                        .max()
                                        .orElse(0));
                System.out.printf("%-44s depth %2d %,12d rows%n", view, depths.get(view), contents.get(view).rows);
            }
            System.out.printf(
                    "%d views, %d deep, %,d base rows, %,d derived rows, %d empty views, computed in %.1f s%n",
                    depths.size(),
                    depths.values().stream().max(Integer::compare).orElse(0),
                    workload.tables().stream().mapToLong(Table::rows).sum(),
                    contents.values().stream().mapToLong(Content::rows).sum(),
                    contents.values().stream()
                            .filter(content -> content.rows == 0)
                            .count(),
                    seconds);
            for (int i = 0; i < workload.changes().size(); i++) describeChange(sql, workload, i, contents);
        }
    }

    private static void describeChange(Statement sql, Workload workload, int index, Map<String, Content> contents)
            throws SQLException {
        Graph before = workload.versions().get(index);
        Graph after = workload.versions().get(index + 1);
        var change = workload.changes().get(index);
        for (String view : before.views()) {
            if (after.isView(view)) continue;
            sql.execute("DROP TABLE " + view);
            for (String reader : after.views()) {
                if (before.with(reader, after.sql(reader)).inputs(reader).contains(view)) {
                    throw new SQLException(change.name() + " drops " + view + ", which " + reader + " reads");
                }
            }
        }
        var old = Map.copyOf(contents);
        List<String> naive = after.downstreamOfChangesSince(before);
        double seconds = evaluate(sql, after, naive, contents);
        long differing = naive.stream()
                .filter(view -> !contents.get(view).equals(old.get(view)))
                .count();
        System.out.printf(
                "%-44s %-8s max_worked %3d | naive walk %3d views, %5.1f s | contents differ in %3d%n",
                change.name(),
                change.limits().costliestClass(),
                change.limits().maxWorked(),
                naive.size(),
                seconds,
                differing);
    }

    private static double evaluate(Statement sql, Graph graph, List<String> views, Map<String, Content> contents)
            throws SQLException {
        long nanos = 0;
        for (String view : views) {
            long start = System.nanoTime();
            try {
                sql.execute("DROP TABLE IF EXISTS " + view);
                sql.execute(graph.sqlAs("UNLOGGED TABLE", view));
                sql.execute("ANALYZE " + view);
            } catch (SQLException e) {
                throw new SQLException(view + ": " + e.getMessage(), e);
            }
            nanos += System.nanoTime() - start;
            try (ResultSet row =
                    sql.executeQuery("SELECT count(*), sum(hashtext(whole_row::text)) FROM " + view + " whole_row")) {
                row.next();
                contents.put(view, new Content(row.getLong(1), row.getString(2)));
            }
        }
        return nanos / 1e9;
    }
}
