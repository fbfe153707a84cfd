package dev.shunt.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.MemorySnapshot;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Type;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A plan that was made for some values gives the rows that a new one would for any others. */
class KeptPlanTest {
    private static final String GRAPH = """
            CREATE TABLE sales (id BIGINT PRIMARY KEY, shop INT, day INT, units INT);
            CREATE INDEX by_shop ON sales (shop, day DESC);
            CREATE MATERIALIZED VIEW ratios AS SELECT id, shop, 100 / units AS ratio FROM sales;
            CREATE MATERIALIZED VIEW daily AS SELECT shop, day, sum(units) AS units FROM sales GROUP BY 1, 2;
            CREATE INDEX large ON daily (units) WHERE units > 50;
            """;

    private final Plan plan = new Planner()
            .plan(
                    GraphVersion.EMPTY,
                    List.of(new SourceFile("graph.sql", GRAPH)),
                    new PlanOptions(false, false, false, Optional.empty()),
                    1);
    private final Catalog catalog = plan.next().catalog();
    private final EngineRig rig = EngineRig.inMemory(2, 20, 1);
    private final QueryRunner runner = new QueryRunner();

    @BeforeEach
    void load() {
        rig.fill(plan.transition(), 1_000);
        write(LongStream.range(0, 2_000)
                .mapToObj(id -> new Object[] {id, id % 13 == 0 ? null : id % 7, id % 11, 1 + id % 5})
                .toList());
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void plansThatFindTheirRowsByAKeyAreKept() {
        assertThat(List.of(
                        "* FROM sales WHERE id = $1",
                        "* FROM sales WHERE id = $1 + $2 AND units <> $2",
                        "* FROM ratios WHERE id IN ($1, $2, 3) ORDER BY id",
                        "* FROM sales WHERE id > $1 AND shop <> $2 ORDER BY id LIMIT 50",
                        "* FROM sales WHERE shop = $1 ORDER BY day DESC, id LIMIT 40 OFFSET 2",
                        "* FROM sales WHERE shop IN ($1, $2) ORDER BY day, id DESC LIMIT 9",
                        "* FROM sales WHERE shop = $1 AND (day, id) < ($2, 1000) ORDER BY day DESC, id DESC LIMIT 30",
                        "day, count(*), avg(units) FROM sales WHERE shop = $1 AND day <= $2 GROUP BY 1 ORDER BY 1"))
                .allMatch(select -> runsFromKeptPlan(select) > 10);
    }

    @Test
    void plansThatRestOnTheValuesAreNot() {
        assertThat(List.of(
                        "* FROM daily WHERE units > $1 * 15 ORDER BY 1, 2",
                        "id + $2 FROM sales WHERE id = $1",
                        "id FROM sales WHERE shop = $1 ORDER BY day < $2, id LIMIT 5",
                        "count(*) FILTER (WHERE day < $2) FROM sales WHERE shop = $1",
                        "id FROM sales WHERE shop = $1 AND 100 / units > $2 * 10 ORDER BY 1",
                        "day FROM sales WHERE shop = $1 GROUP BY 1 HAVING count(*) > $2 + 20 ORDER BY 1"))
                .allMatch(select -> runsFromKeptPlan(select) == 0);
    }

    @Test
    void aKeptPlanNoticesThatItsViewFailsAndThatItsIndexIsGone() {
        Relation byKey = bind("ratio FROM ratios WHERE id = $1");
        Relation byShop = bind("count(*) FROM sales WHERE shop = $1");
        List<Object> one = List.of(BigDecimal.ONE, BigDecimal.ONE);
        var ofView = new KeptPlan();
        var ofIndex = new KeptPlan();
        try (Snapshot snapshot = rig.snapshot(catalog)) {
            for (int run = 0; run < 3; run++) {
                runner.run(byKey, one, snapshot, ofView).close();
                runner.run(byShop, one, snapshot, ofIndex).close();
            }
        }
        write(List.<Object[]>of(new Object[] {-1L, 1L, 1L, 0L}));
        try (Snapshot snapshot = rig.snapshot(catalog)) {
            assertThatThrownBy(() -> runner.run(byKey, one, snapshot, ofView)).hasMessageContaining("division by zero");
        }
        var relations = new HashMap<>(catalog.relations());
        relations.remove("by_shop");
        try (Snapshot snapshot = rig.snapshot(new Catalog(catalog.tables(), relations))) {
            assertThat(ofIndex.run(byShop, one, snapshot, MemoryAllowance.OF_PROCESS))
                    .isEmpty();
        }
    }

    @Test
    void andThatAHoldWhichChangesItsViewIsNotReady() {
        Relation byKey = bind("ratio FROM ratios WHERE id = $1");
        List<Object> one = List.of(BigDecimal.ONE, BigDecimal.ONE);
        var kept = new KeptPlan();
        try (Snapshot snapshot = rig.snapshot(catalog)) {
            for (int run = 0; run < 3; run++) {
                runner.run(byKey, one, snapshot, kept).close();
            }
            var unready = (Snapshot) Proxy.newProxyInstance(
                    Snapshot.class.getClassLoader(),
                    new Class<?>[] {Snapshot.class},
                    (_, method, arguments) -> method.getName().equals("unreadyHoldOf")
                            ? Optional.of(2L)
                            : method.invoke(snapshot, arguments));

            assertThatThrownBy(() -> runner.run(byKey, one, unready, kept).close())
                    .hasMessageContaining("while migration 2");
        }
    }

    /** It also compares each answer. */
    private int runsFromKeptPlan(String select) {
        Relation query = bind(select);
        List<BigDecimal> values = Arrays.asList(
                BigDecimal.TWO,
                new BigDecimal(5),
                null,
                new BigDecimal("2.5"),
                BigDecimal.ZERO,
                new BigDecimal("1e30"));
        var kept = new KeptPlan();
        int runs = 0;
        try (Snapshot snapshot = rig.snapshot(catalog)) {
            for (Object first : values) {
                for (Object second : values) {
                    List<Object> parameters = Arrays.asList(first, second);
                    Optional<RowCursor> rows = kept.run(query, parameters, snapshot, MemoryAllowance.OF_PROCESS);
                    if (rows.isPresent()) {
                        runs++;
                        assertThat(MemorySnapshot.text(rows.get()))
                                .as("%s with %s", select, parameters)
                                .isEqualTo(MemorySnapshot.text(runner.run(query, parameters, snapshot)));
                    }
                }
            }
        }
        return runs;
    }

    private Relation bind(String select) {
        return ((BoundStatement.Query)
                        StatementBinder.bind("SELECT " + select, catalog, List.of(Type.NUMERIC, Type.NUMERIC)))
                .rows();
    }

    private void write(List<Object[]> rows) {
        rig.write(
                plan.next().dataflow(),
                rows.stream()
                        .map(row -> EngineRig.upsert(catalog.tables().get("sales"), row))
                        .toList());
    }
}
