package dev.shunt.graphtest;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Graph;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.graphtest.Outcome.Verdict;
import dev.shunt.graphtest.UnitTest.Reference;
import dev.shunt.inspect.Definitions;
import dev.shunt.inspect.Differences;
import dev.shunt.inspect.Inspection.RowCounts;
import dev.shunt.query.GivenRows;
import dev.shunt.sql.GraphReader;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;

/** Evaluates views' definitions in memory, with the operators of ad hoc queries, and compares their rows with the expected ones. */
public final class UnitTestRunner {
    private static final int ROWS_SHOWN = 50;

    private final Map<String, List<Field>> fields = new HashMap<>();
    private final Map<String, ViewDefinition> views = new HashMap<>();
    private final Map<String, TableDefinition> tables = new HashMap<>();
    private final Function<Reference, String> names;
    private final Fixtures fixtures;

    /** {@code names} gives the table or view that a test refers to. Throws a {@link SqlException} for a mistake in the graph. */
    public UnitTestRunner(List<SourceFile> sources, Function<Reference, String> names) {
        Graph graph = GraphReader.givingEveryTableARowId().read(sources);
        graph.tables().forEach(table -> {
            fields.put(table.name(), table.fields());
            tables.put(table.name(), table);
        });
        graph.readableViews().forEach(view -> {
            fields.put(view.name(), view.fields());
            views.put(view.name(), view);
        });
        this.names = names;
        fixtures = new Fixtures(sources);
    }

    public Outcome run(UnitTest test) {
        if (!test.isEnabled()) {
            return Outcome.withoutRows(test.name(), test.place(), Verdict.SKIPPED, "it is not enabled");
        } else if (test.needsCompiling()) {
            return Outcome.withoutRows(
                    test.name(),
                    test.place(),
                    Verdict.ERROR,
                    "only dbt can compile its overrides. Name the other tests, or disable this one");
        }
        try {
            return new Run(test).compare();
        } catch (IllegalArgumentException | SqlException failure) {
            return Outcome.withoutRows(test.name(), test.place(), Verdict.ERROR, failure.getMessage());
        }
    }

    private String resolve(Reference reference) {
        String name = names.apply(reference);
        String known = fields.containsKey(name) ? name : name.toLowerCase(Locale.ROOT);
        if (!fields.containsKey(known)) {
            throw new IllegalArgumentException("the graph has no table or view " + name);
        }
        return known;
    }

    private static boolean isSeed(ViewDefinition view) {
        return Definitions.inputs(view.query()).isEmpty();
    }

    private final class Run {
        private final UnitTest test;
        private final GivenRows rows = new GivenRows();
        private final TreeSet<String> unread = new TreeSet<>();
        private final Expression now;

        Run(UnitTest test) {
            this.test = test;
            now = test.now()
                    .map(time -> new Expression.Constant(fixtures.parse(time, Type.TIMESTAMPTZ), Type.TIMESTAMPTZ))
                    .orElseGet(() -> Clock.constant(Instant.now()));
            for (UnitTest.Given given : test.given()) {
                String name = resolve(given.input());
                if (!unread.add(name)) {
                    throw new IllegalArgumentException(name + " is given twice");
                }
                if (tables.containsKey(name)) {
                    rows.add(name, fields.get(name), fixtures.rowsOf(given.rows(), tables.get(name)));
                } else if (!(given.rows() instanceof UnitTest.Rows.Own && isSeed(views.get(name)))) {
                    rows.add(name, fields.get(name), fixtures.rowsOf(given.rows(), name, fields.get(name)));
                }
            }
        }

        Outcome compare() {
            String name = resolve(test.model());
            if (!views.containsKey(name)) {
                throw new IllegalArgumentException(name + " is a table, and only a view can be tested");
            }
            Fixtures.Table expected = fixtures.expected(test.expected(), name, fields.get(name));
            List<Object[]> actual = evaluate(views.get(name));
            if (!unread.isEmpty()) {
                throw new IllegalArgumentException(
                        "%s is given, but the test of %s does not read it".formatted(unread.first(), name));
            }
            RowCounts difference = Differences.between(
                    expected.rows().stream().map(expected::namedValuesOf).toList(),
                    actual.stream().map(expected::namedValuesOf).toList(),
                    expected.named().stream()
                            .map(column -> fields.get(name).get(column).name())
                            .toList(),
                    ROWS_SHOWN,
                    fixtures.zone());
            return difference.differs()
                    ? new Outcome(
                            test.name(),
                            test.place(),
                            Verdict.FAILED,
                            "%s lacks %d of the %d expected rows (-), and has %d others (+)"
                                    .formatted(
                                            name,
                                            difference.onlyInFirst(),
                                            difference.compared(),
                                            difference.onlyInSecond()),
                            difference.columns(),
                            difference.examples())
                    : Outcome.withoutRows(test.name(), test.place(), Verdict.PASSED, "");
        }

        private List<Object[]> evaluate(ViewDefinition view) {
            for (String input : Definitions.inputs(view.query())) {
                unread.remove(input);
                if (rows.has(input)) {
                    continue;
                } else if (!views.containsKey(input)) {
                    throw new IllegalArgumentException(
                            "%s reads the table %s, which is not given. For no rows, give it with rows: []"
                                    .formatted(view.name(), input));
                }
                rows.add(input, fields.get(input), evaluate(views.get(input)));
            }
            try {
                return rows.evaluate(view.query().rewrite(value -> Clock.at(now, value)));
            } catch (SqlException failure) {
                throw new IllegalArgumentException(view.name() + " fails: " + failure.getMessage(), failure);
            }
        }
    }
}
