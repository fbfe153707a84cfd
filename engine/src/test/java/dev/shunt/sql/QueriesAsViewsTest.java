package dev.shunt.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.query.QueryRunner;
import dev.shunt.rehearsal.RehearsalOutcome;
import dev.shunt.rehearsal.Rehearser;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.MemorySnapshot;
import dev.shunt.testing.Postgres;
import dev.shunt.value.RowCursor;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The binder's plans must also suit the planner and the engine: each query is kept as a view while rows change. */
class QueriesAsViewsTest {
    private static final int RANDOM_QUERIES = Integer.getInteger("shunt.fuzz.views", 200);
    private static final String CHANGES = """
            DELETE FROM u WHERE a IS NULL; UPDATE u SET c = 2 WHERE c IS NULL; UPDATE t SET a = 4, b = 3 WHERE id IN (2, 7);
            DELETE FROM w WHERE k = 1; INSERT INTO w VALUES (4, 2, 3); INSERT INTO e VALUES (1, NULL), (2, 1);""";

    private static Sample before;
    private static Sample after;

    @BeforeAll
    static void load() throws SQLException {
        before = Sample.small();
        after = Sample.of(Sample.resource("tables.sql"), Sample.resource("rows.sql") + CHANGES);
    }

    @AfterAll
    static void close() throws SQLException {
        before.close();
        after.close();
    }

    static Stream<String> queries() {
        return Stream.concat(
                Sample.statements("queries.sql").filter(sql -> !sql.endsWith("-- not a view")),
                IntStream.range(0, RANDOM_QUERIES).mapToObj(seed -> new RandomSubqueries(seed).query()));
    }

    @ParameterizedTest
    @MethodSource("queries")
    void staysEqualToPostgres(String sql) throws SQLException {
        String columns = IntStream.range(0, before.query(sql).fields().size())
                .mapToObj(index -> "c" + index)
                .collect(joining(", "));
        String text = Sample.resource("tables.sql") + "CREATE MATERIALIZED VIEW kept (" + columns + ") AS " + sql;
        var options = new PlanOptions(false, false, false, Optional.empty());
        Plan plan = new Planner().plan(GraphVersion.EMPTY, List.of(new SourceFile("graph.sql", text)), options, 1);
        assertThat(new Rehearser(
                                GraphVersion.EMPTY,
                                plan,
                                new Planner().read(plan.next().sources()))
                        .rehearse(Duration.ofSeconds(20)))
                .as("the rehearsal of %s", sql)
                .isInstanceOf(RehearsalOutcome.Passed.class);
        Catalog catalog = plan.next().catalog();
        var wholeView = (BoundStatement.Query) StatementBinder.bind("TABLE kept", catalog, List.of());
        try (EngineRig rig = EngineRig.inMemory(2, 3, sql.hashCode())) {
            rig.fill(plan.transition(), 100);
            for (Sample state : List.of(before, after, before)) {
                rig.write(plan.next().dataflow(), changes(catalog, state.equals(before) ? after : before, state));
                try (var snapshot = rig.snapshot(catalog)) {
                    assertThat(MemorySnapshot.text(new QueryRunner().run(wholeView.rows(), List.of(), snapshot)))
                            .as(sql)
                            .containsExactlyInAnyOrderElementsOf(Postgres.query(state.postgres(), sql));
                }
            }
        }
    }

    private static List<RowChange> changes(Catalog catalog, Sample from, Sample to) {
        var changes = new ArrayList<RowChange>();
        catalog.tables().forEach((name, table) -> {
            for (Object[] row : rows(from, name)) {
                changes.add(RowChange.delete(
                        table.store().id(), EngineRig.upsert(table, row).key()));
            }
            rows(to, name).forEach(row -> changes.add(EngineRig.upsert(table, row)));
        });
        return changes;
    }

    private static List<Object[]> rows(Sample sample, String table) {
        var rows = new ArrayList<Object[]>();
        try (RowCursor cursor =
                new QueryRunner().run(sample.query(Sample.everyRowOf(table)).rows(), List.of(), sample.memory())) {
            for (Object[] row = cursor.next(); row != null; row = cursor.next()) {
                rows.add(row);
            }
        }
        return rows;
    }
}
