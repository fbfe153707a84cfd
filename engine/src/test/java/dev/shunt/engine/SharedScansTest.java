package dev.shunt.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.Snapshot;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.ScanGrant;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.query.QueryRunner;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.MemorySnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two views of the same sales, of which one has to wait a stage for the totals that it looks up. */
class SharedScansTest {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());
    private static final int SALES = 5_000;
    private static final String LIVE = """
            CREATE TABLE sales (id INT PRIMARY KEY, shop INT, amount INT);
            CREATE TABLE shops (shop INT PRIMARY KEY, town INT);
            CREATE TABLE refunds (id INT PRIMARY KEY, sale INT, amount INT);
            CREATE MATERIALIZED VIEW by_town AS SELECT town, count(*) FROM sales JOIN shops USING (shop) GROUP BY town;
            """;
    private static final String ADDED = """
            CREATE MATERIALIZED VIEW by_size AS SELECT town + amount AS k, count(*) FROM sales JOIN shops USING (shop) GROUP BY 1;
            CREATE MATERIALIZED VIEW refunded AS SELECT sale, max(amount) AS most FROM refunds GROUP BY sale;
            CREATE MATERIALIZED VIEW by_refund AS
              SELECT town + most AS k, count(*) FROM sales JOIN shops USING (shop) LEFT JOIN refunded ON sale = id GROUP BY 1;
            """;

    @Test
    void theFactsAreReadOnce() {
        assertThat(rowsReadByTheChange(Set.of())).isBetween((long) SALES, SALES * 3L / 2);
    }

    @Test
    void aPacedMigrationReadsWhatItWasEstimatedTo() {
        assertThat(rowsReadByTheChange(Set.of(0))).isBetween(2L * SALES, SALES * 5L / 2);
    }

    @ParameterizedTest(name = "level {0} reads {1} times")
    @CsvSource({"5,2", "6,1"})
    void groupsTakeTheirTotalsFromTheScanThatFindsTheirDistinctValues(int featureLevel, long scans) {
        String added = """
                CREATE MATERIALIZED VIEW reach AS
                  SELECT town + amount AS k, count(*), count(DISTINCT shop) AS shops FROM sales JOIN shops USING (shop) GROUP BY 1;
                """;
        assertThat(rowsRead(new Planner(() -> featureLevel), added, List.of("reach"), Set.of()))
                .isBetween(scans * SALES, scans * SALES + SALES / 2);
    }

    private static long rowsReadByTheChange(Set<Integer> paced) {
        return rowsRead(new Planner(), ADDED, List.of("by_size", "by_refund"), paced);
    }

    private static long rowsRead(Planner planner, String added, List<String> views, Set<Integer> paced) {
        Plan first = planner.plan(GraphVersion.EMPTY, List.of(new SourceFile("graph.sql", LIVE)), OPTIONS, 1);
        Plan change = planner.plan(
                first.next(), List.of(new SourceFile("graph.sql", LIVE + added)), OPTIONS, first.nextFreeNumber());
        try (EngineRig rig = EngineRig.inMemory(2, 3, 1)) {
            rig.fill(first.transition(), Long.MAX_VALUE);
            var tables = first.next().catalog().tables();
            var live = first.next().dataflow();
            rig.write(live, Flows.each(0, SALES, id -> EngineRig.upsert(tables.get("sales"), id, id % 10, id % 7)));
            rig.write(live, Flows.each(0, 9, id -> EngineRig.upsert(tables.get("shops"), id, id % 3)));
            rig.write(live, Flows.each(0, 50, id -> EngineRig.upsert(tables.get("refunds"), id, 90 * id, id % 4)));
            long before = rig.rowsRead();
            var grant = new ScanGrant(Map.of(0, 1L << 40), paced);
            while (!rig.epoch(change.transition(), List.of(), new BuildOrder(rig.status(), grant, true, Set.of()))
                    .filled()) {
                rig.finishComputing();
            }
            long read = rig.rowsRead() - before;
            for (String view : views) {
                var query = (BoundStatement.Query) StatementBinder.bind(
                        "SELECT sum(count) FROM " + view, change.next().catalog(), List.of());
                try (Snapshot snapshot = rig.snapshot(change.next().catalog())) {
                    assertThat(MemorySnapshot.text(new QueryRunner().run(query.rows(), List.of(), snapshot)))
                            .as(view)
                            .containsExactly(List.of("4500"));
                }
            }
            return read;
        }
    }
}
