package dev.shunt.graphtest;

import dev.shunt.admin.SourceStatus;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.MigrationReport;
import dev.shunt.client.AdminClient;
import dev.shunt.client.Inspections;
import dev.shunt.graphtest.Outcome.Verdict;
import dev.shunt.inspect.Inspection.Example;
import dev.shunt.sql.WrittenDefinition;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import dev.shunt.value.SqlState;
import dev.shunt.value.Zone;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Runs data tests on the held version, each at one committed point. */
public final class DataTestRunner {
    private static final int ROWS_SHOWN = 10;

    /** For all tests together. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final Duration POLL = Duration.ofMillis(250);

    private final List<HeldQuery> queries;

    /** Throws an {@link IllegalArgumentException} for a test that cannot be parsed. */
    public DataTestRunner(List<DataTest> tests) {
        queries = tests.stream().map(HeldQuery::of).toList();
    }

    /**
     * Skips the tests that read nothing at or below what the migration changes. If another migration goes live meanwhile, that is part
     * of the version too, and the tests that it reaches are run again.
     *
     * @param next the definitions that the migration makes of the live ones
     */
    public List<Outcome> run(
            AdminClient cluster,
            MigrationReport held,
            UnaryOperator<List<SourceFile>> next,
            Consumer<Outcome> progress) {
        var changed = new HashSet<>(Inspections.changedBy(held.id(), cluster.subjects(), cluster));
        held.tables().forEach(table -> changed.add(table.name()));
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        var outcomes = new ArrayList<>(queries.stream()
                .map(query -> Outcome.withoutRows(
                        query.test().name(), query.test().place(), Verdict.SKIPPED, "the change does not reach it"))
                .toList());
        List<SourceFile> live = cluster.liveSources();
        List<SourceFile> graph = next.apply(live);
        List<HeldQuery> reached = new Reach(graph, changed).among(queries);
        for (List<HeldQuery> due = reached; !due.isEmpty(); ) {
            Zone zone = new Fixtures(graph).zone();
            for (int index = 0; index < queries.size(); index++) {
                HeldQuery query = queries.get(index);
                if (due.contains(query)) {
                    outcomes.set(index, runOnCurrentRows(query.test(), query.sql(changed), zone, cluster, deadline));
                    progress.accept(outcomes.get(index));
                }
            }
            List<SourceFile> before = live;
            live = cluster.liveSources();
            graph = next.apply(live);
            List<String> edited = GraphText.editsBetween(before, live).stream()
                    .map(DefinitionEdit::name)
                    .toList();
            due = edited.isEmpty() ? List.of() : new Reach(graph, edited).among(reached);
        }
        return outcomes;
    }

    /** What lies at or below some tables and views. */
    private static final class Reach {
        private final Map<String, List<String>> inputs = new HashMap<>();
        private final Map<String, Boolean> known = new HashMap<>();

        Reach(List<SourceFile> graph, Collection<String> changed) {
            WrittenDefinition.allIn(graph).forEach(definition -> inputs.put(definition.name(), definition.inputs()));
            changed.forEach(name -> known.put(name, true));
        }

        List<HeldQuery> among(List<HeldQuery> queries) {
            return queries.stream()
                    .filter(query -> Stream.concat(query.inputs().stream(), query.test().alsoOf().stream())
                            .anyMatch(this::has))
                    .toList();
        }

        /** A name that the graph lacks counts, so that its test is run, and says so. */
        private boolean has(String name) {
            if (!known.containsKey(name)) {
                known.put(
                        name,
                        !inputs.containsKey(name) || inputs.get(name).stream().anyMatch(this::has));
            }
            return known.get(name);
        }
    }

    /** A test cannot be judged on rows that the cluster warns of. They are waited for, unless a source needs a person. */
    private static Outcome runOnCurrentRows(DataTest test, String sql, Zone zone, AdminClient cluster, long deadline) {
        while (true) {
            try {
                return run(test, sql, zone, cluster);
            } catch (SQLException failure) {
                if (!SqlState.CATCHING_UP.code().equals(failure.getSQLState())
                        || System.nanoTime() - deadline >= 0
                        || cluster.status().sources().stream()
                                .anyMatch(source -> source.state() == SourceStatus.State.STOPPED)) {
                    return Outcome.withoutRows(test.name(), test.place(), Verdict.ERROR, failure.getMessage());
                }
                LockSupport.parkNanos(POLL.toNanos());
            }
        }
    }

    private static Outcome run(DataTest test, String sql, Zone zone, AdminClient cluster) throws SQLException {
        try (Connection connection = cluster.open();
                Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute("SET TIME ZONE '%s'".formatted(zone.name().replace("'", "''")));
            statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
            String rows = "FROM (%s\n) AS failures".formatted(sql);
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
