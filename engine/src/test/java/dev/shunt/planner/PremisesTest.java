package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.query.QueryRunner;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.MemorySnapshot;
import dev.shunt.value.ValueText;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs {@code premises.laws}. The first query of each case is kept as a view, and must give what it does ad hoc, which
 * owes nothing to the planner.
 */
class PremisesTest {
    private static final String TABLES = """
            CREATE TABLE t (id BIGINT PRIMARY KEY, k INT NOT NULL, n INT, m NUMERIC(7,2) NOT NULL, v NUMERIC,
                f DOUBLE PRECISION, i INTERVAL, s TEXT, at TIMESTAMP NOT NULL);
            CREATE TABLE u (id BIGINT PRIMARY KEY, k INT NOT NULL, n INT, m NUMERIC(7,1) NOT NULL, v NUMERIC,
                f DOUBLE PRECISION, i INTERVAL);
            CREATE TABLE e (id BIGINT PRIMARY KEY, k INT NOT NULL);
            """;

    /** The table, then its values. An empty one is NULL. */
    private static final String ROWS = """
            t|1|1|1|1.00|1.0|0|1 day|a|2026-01-31 10:00
            t|2|1||2.50|1.00|-0|24 hours|a|2026-02-01 10:00
            t|3|2|2|1.00|2.5|1.5|2 days|b|2026-02-01 11:30
            t|4|2|2|-3.00|2.5|1.5|||2026-02-02 00:00
            t|5|3||0.00||||c|2026-03-15 08:00
            t|6|1|5|5.00|7|2|1 hour|b|2026-03-15 09:00
            u|1|1|1|1.0|1.000|-0|24 hours
            u|2|1||2.5||3|
            u|4|2|2|0.5|4||1 hour
            u|7|9||0.0|||
            """;

    enum Claim {
        /** The two queries have one normal form, and the same rows. */
        SAME,
        /** They have two, and must, as their rows differ. */
        NEEDS,
        WATCHED,
        UNWATCHED
    }

    record Case(String title, Claim claim, List<String> queries) {
        List<SourceFile> graph() {
            String views = "CREATE MATERIALIZED VIEW first AS %s; CREATE MATERIALIZED VIEW second AS %s";
            return List.of(
                    new SourceFile("graph.sql", TABLES + views.formatted(queries.getFirst(), queries.getLast())));
        }

        @Override
        public String toString() {
            return title;
        }
    }

    private final EngineRig engine = EngineRig.inMemory(1, 2, 1);
    private GraphVersion graph;

    static List<Case> cases() throws IOException {
        var cases = new ArrayList<Case>();
        String rule = "";
        for (String line : Files.readAllLines(Scenario.FOLDER.resolve("premises.laws"))) {
            if (line.startsWith("## ")) {
                rule = line.substring(3);
            } else if (line.startsWith("  ")) {
                cases.getLast().queries.add(line.strip());
            } else if (!line.isEmpty() && !rule.isEmpty()) {
                var claim = Claim.valueOf(line.substring(0, line.indexOf(':')).toUpperCase(Locale.ROOT));
                cases.add(new Case(rule + " " + line, claim, new ArrayList<>()));
            }
        }
        return cases;
    }

    @AfterEach
    void close() {
        engine.close();
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("cases")
    void holds(Case given) {
        String first = given.queries.getFirst();
        String second = given.queries.getLast();
        start(given.graph());

        assertThat(ask("TABLE first")).as(given.title).isEqualTo(ask(first));
        switch (given.claim) {
            case SAME -> {
                assertThat(formOf("first")).as(given.title).isEqualTo(formOf("second"));
                assertThat(ask(first)).as(given.title).isEqualTo(ask(second));
            }
            case NEEDS -> {
                assertThat(formOf("first")).as(given.title).isNotEqualTo(formOf("second"));
                assertThat(ask(first)).as(given.title).isNotEqualTo(ask(second));
            }
            case WATCHED, UNWATCHED -> {
                List<StoreId> anyway = given.queries.size() == 1 ? List.of() : checksOf("second");
                assertThat(anyway.containsAll(checksOf("first")))
                        .as(given.title)
                        .isEqualTo(given.claim == Claim.UNWATCHED);
            }
        }
    }

    private void start(List<SourceFile> sources) {
        Plan plan = new Planner().plan(GraphVersion.EMPTY, sources, PlannerRig.USUAL, 1);
        graph = plan.next();
        engine.fill(plan.transition(), 100);
        engine.epoch(graph.dataflow(), ROWS.lines().map(this::upsert).toList(), 0);
    }

    private RowChange upsert(String line) {
        String[] fields = line.split("\\|", -1);
        Catalog.Writable table = graph.catalog().tables().get(fields[0]);
        var values = new Object[fields.length - 1];
        Arrays.setAll(
                values,
                i -> fields[i + 1].isEmpty()
                        ? null
                        : ValueText.parse(
                                fields[i + 1],
                                table.definition().columns().get(i).type()));
        return EngineRig.upsert(table, values);
    }

    private List<StoreId> checksOf(String view) {
        return graph.catalog().relations().get(view).checks();
    }

    private List<Object> formOf(String view) {
        ViewDigest digest = graph.views().get(view);
        return List.of(digest.rows(), digest.columns());
    }

    private List<String> ask(String sql) {
        try (Snapshot snapshot = engine.snapshot(graph.catalog())) {
            var query = (BoundStatement.Query) StatementBinder.bind(sql, graph.catalog(), List.of());
            return MemorySnapshot.text(new QueryRunner().run(query.rows(), List.of(), snapshot)).stream()
                    .map(Object::toString)
                    .sorted()
                    .toList();
        }
    }
}
