package dev.shunt.bench.measure;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.bench.report.Report.ReadsAfterSwap;
import dev.shunt.bench.report.Report.ViewRead;
import java.sql.Connection;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/**
 * Reads each edited or new view as soon as a change is live. A change is quick if its views are computed on read, and
 * this shows what the readers then pay.
 *
 * @param whole whether to read every value of the view, and not only its first rows
 */
public record SwapReader(Connection connection, boolean whole) {
    private static final int FIRST_ROWS = 1_000;

    public ReadsAfterSwap read(String change, Graph before, Graph after) throws SQLException {
        Set<String> unedited =
                before.readableViews().stream().map(ViewDefinition::sql).collect(Collectors.toSet());
        var reads = new ArrayList<ViewRead>();
        try (Statement statement = connection.createStatement()) {
            for (ViewDefinition view : after.readableViews()) {
                if (!unedited.contains(view.sql())) {
                    String query = whole
                            ? countEveryColumn(statement, view.name())
                            : "SELECT * FROM " + quote(view.name()) + " LIMIT " + FIRST_ROWS;
                    long start = System.nanoTime();
                    statement.execute(query);
                    reads.add(new ViewRead(view.name(), TimeSpan.since(start).seconds()));
                }
            }
        }
        return new ReadsAfterSwap(change, whole, reads);
    }

    /** Has the cluster produce every value, without the time that it takes to send them to this process. */
    private static String countEveryColumn(Statement statement, String view) throws SQLException {
        ResultSetMetaData columns = statement
                .executeQuery("SELECT * FROM " + quote(view) + " LIMIT 0")
                .getMetaData();
        var query = new StringJoiner(", ", "SELECT ", " FROM " + quote(view));
        for (int column = 1; column <= columns.getColumnCount(); column++) {
            query.add("count(" + quote(columns.getColumnLabel(column)) + ")");
        }
        return query.toString();
    }

    private static String quote(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}
