package dev.shunt.graphtest;

import dev.shunt.admin.SourceStatus;
import dev.shunt.algebra.SourceFile;
import dev.shunt.client.AdminClient;
import dev.shunt.graphtest.Outcome.Verdict;
import dev.shunt.inspect.Inspection.Example;
import dev.shunt.sql.WrittenDefinition;
import dev.shunt.value.SqlState;
import dev.shunt.value.Zone;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Runs data tests on the held version, each at one committed point. */
public final class DataTestRunner {
    private static final int ROWS_SHOWN = 10;

    /** For all tests together. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final Duration POLL = Duration.ofMillis(250);

    private final List<HeldQuery> queries;
    private final Map<String, List<String>> inputs = new HashMap<>();
    private final Zone zone;

    /** Throws an {@link IllegalArgumentException} for a test that cannot be parsed. */
    public DataTestRunner(List<DataTest> tests, List<SourceFile> graph) {
        queries = tests.stream().map(HeldQuery::of).toList();
        WrittenDefinition.allIn(graph).forEach(definition -> inputs.put(definition.name(), definition.inputs()));
        zone = new Fixtures(graph).zone();
    }

    /** Skips the tests that read nothing at or below the {@code changed} tables and views. */
    public List<Outcome> run(AdminClient cluster, Set<String> changed, Consumer<Outcome> progress) {
        var isReached = new HashMap<String, Boolean>();
        changed.forEach(name -> isReached.put(name, true));
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        var outcomes = new ArrayList<Outcome>();
        for (HeldQuery query : queries) {
            DataTest test = query.test();
            outcomes.add(
                    query.inputs().stream().anyMatch(name -> isReached(name, isReached))
                            ? runOnCurrentRows(query, cluster, deadline)
                            : Outcome.withoutRows(
                                    test.name(), test.place(), Verdict.SKIPPED, "the change does not reach it"));
            progress.accept(outcomes.getLast());
        }
        return outcomes;
    }

    /** One that the folder does not define, such as another team's, may be. */
    private boolean isReached(String name, Map<String, Boolean> known) {
        if (!known.containsKey(name)) {
            known.put(
                    name,
                    !inputs.containsKey(name) || inputs.get(name).stream().anyMatch(input -> isReached(input, known)));
        }
        return known.get(name);
    }

    /** A test cannot be judged on rows that the cluster warns of. They are waited for, unless a source needs a person. */
    private Outcome runOnCurrentRows(HeldQuery query, AdminClient cluster, long deadline) {
        while (true) {
            try {
                return run(query, cluster);
            } catch (SQLException failure) {
                if (!SqlState.CATCHING_UP.code().equals(failure.getSQLState())
                        || System.nanoTime() - deadline >= 0
                        || cluster.status().sources().stream()
                                .anyMatch(source -> source.state() == SourceStatus.State.STOPPED)) {
                    return Outcome.withoutRows(
                            query.test().name(), query.test().place(), Verdict.ERROR, failure.getMessage());
                }
                LockSupport.parkNanos(POLL.toNanos());
            }
        }
    }

    private Outcome run(HeldQuery query, AdminClient cluster) throws SQLException {
        DataTest test = query.test();
        try (Connection connection = cluster.open();
                Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute("SET TIME ZONE '%s'".formatted(zone.name().replace("'", "''")));
            statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
            String rows = "FROM (%s\n) AS failures".formatted(query.sql());
            Verdict verdict;
            String measured;
            try (ResultSet result =
                    statement.executeQuery("SELECT measure, %s, measure %s FROM (SELECT %s AS measure %s) AS m"
                            .formatted(
                                    test.failsIf()
                                            .map(condition -> "measure " + condition)
                                            .orElse("false"),
                                    test.warnsIf(),
                                    test.measure(),
                                    rows))) {
                result.next();
                for (SQLWarning warning = statement.getWarnings();
                        warning != null;
                        warning = warning.getNextWarning()) {
                    if (SqlState.CATCHING_UP.code().equals(warning.getSQLState())) {
                        throw warning;
                    }
                }
                measured = result.getString(1);
                verdict =
                        result.getBoolean(2) ? Verdict.FAILED : result.getBoolean(3) ? Verdict.WARNED : Verdict.PASSED;
            }
            if (verdict == Verdict.PASSED) {
                return Outcome.withoutRows(test.name(), test.place(), verdict, "");
            }
            try (ResultSet result = statement.executeQuery("SELECT * %s LIMIT %d".formatted(rows, ROWS_SHOWN))) {
                return withRows(test, verdict, "%s of its rows is %s".formatted(test.measure(), measured), result);
            }
        }
    }

    private static Outcome withRows(DataTest test, Verdict verdict, String message, ResultSet result)
            throws SQLException {
        var columns = new ArrayList<String>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            columns.add(result.getMetaData().getColumnLabel(column));
        }
        var rows = new ArrayList<Example>();
        while (result.next()) {
            var values = new ArrayList<Optional<String>>();
            for (int column = 1; column <= columns.size(); column++) {
                values.add(Optional.ofNullable(result.getString(column)));
            }
            rows.add(new Example(1, values));
        }
        return new Outcome(test.name(), test.place(), verdict, message, columns, rows);
    }
}
