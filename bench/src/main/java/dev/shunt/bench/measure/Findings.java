package dev.shunt.bench.measure;

import dev.shunt.bench.report.Report.Answers;
import dev.shunt.bench.report.Report.ReadFailure;
import dev.shunt.workload.Routines;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks invariants, and collects what any reader finds wrong. */
final class Findings {
    private static final String CATCHING_UP = "01U01";
    /** They still stand at one point, so this excuses nothing. */
    private static final String ALL_ARE_LATE = "all tables and views are catching up";

    private static final Set<String> WORTH_RETRYING = Set.of("40001", "53200");
    private static final int MOST_KEPT = 20;

    private final List<String> wrong = new ArrayList<>();
    private final Map<String, Long> readFailures = new LinkedHashMap<>();
    private long invariantsChecked;
    private long failedReads;

    /** One statement sees one point, so its values must agree unless a view says that it is catching up. */
    void check(Connection connection, String invariant) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery(invariant)) {
            var values = new ArrayList<String>();
            if (row.next()) {
                for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
                    values.add(row.getString(column));
                }
            }
            if (!saysCatchingUp(statement.getWarnings())) {
                judge(invariant, values);
            }
        } catch (SQLException e) {
            throw naming(invariant, e);
        }
    }

    static SQLException naming(String query, SQLException error) {
        return new SQLException(error.getMessage() + ", in: " + query, error.getSQLState(), error);
    }

    /** Counts the errors that a client would retry, and lets the others end the run. */
    Routines.Task tolerating(Routines.Task read) {
        return connection -> {
            try {
                read.run(connection);
            } catch (SQLException e) {
                if (!WORTH_RETRYING.contains(String.valueOf(e.getSQLState()))) {
                    throw new SQLException("a read failed: " + e.getMessage(), e.getSQLState(), e);
                }
                countFailure(e);
            }
        };
    }

    synchronized void wrong(String what) {
        if (wrong.size() < MOST_KEPT) {
            wrong.add(what);
        }
    }

    synchronized Answers answers() {
        return new Answers(
                invariantsChecked,
                failedReads,
                readFailures.entrySet().stream()
                        .map(failure -> new ReadFailure(failure.getKey(), failure.getValue()))
                        .toList(),
                0,
                List.copyOf(wrong));
    }

    private synchronized void judge(String invariant, List<String> values) {
        invariantsChecked++;
        if (values.stream().distinct().count() != 1) {
            wrong(values + " should be equal, in: " + invariant);
        }
    }

    private synchronized void countFailure(SQLException error) {
        failedReads++;
        String reason = error.getSQLState() + " " + error.getMessage();
        if (readFailures.size() < MOST_KEPT || readFailures.containsKey(reason)) {
            readFailures.merge(reason, 1L, Long::sum);
        }
    }

    private static boolean saysCatchingUp(SQLWarning warning) {
        return warning != null
                && ((CATCHING_UP.equals(warning.getSQLState())
                                && !warning.getMessage().startsWith(ALL_ARE_LATE))
                        || saysCatchingUp(warning.getNextWarning()));
    }
}
