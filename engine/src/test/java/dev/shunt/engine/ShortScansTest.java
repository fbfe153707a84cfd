package dev.shunt.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.testing.EngineRig;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan of few rows is not kept waiting by a long one, though more backfills follow that. */
class ShortScansTest {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());
    private static final int SALES = 200_000;
    private static final String LIVE = """
            CREATE TABLE sales (id INT PRIMARY KEY, shop INT, amount INT);
            CREATE TABLE shops (shop INT PRIMARY KEY, town INT);
            """;
    private static final String ADDED = """
            CREATE MATERIALIZED VIEW by_shop AS SELECT shop, max(amount) AS most FROM sales GROUP BY shop;
            CREATE MATERIALIZED VIEW by_most AS SELECT most, count(*) FROM by_shop GROUP BY most;
            CREATE MATERIALIZED VIEW towns AS SELECT town, count(*) FROM shops GROUP BY town;
            """;

    @ParameterizedTest
    @ValueSource(ints = {10, SALES / 20})
    void itIsComputedBeforeHalfOfTheLongOneIsRead(int shops) {
        var planner = new Planner();
        Plan first = planner.plan(GraphVersion.EMPTY, List.of(new SourceFile("graph.sql", LIVE)), OPTIONS, 1);
        Plan change = planner.plan(
                first.next(), List.of(new SourceFile("graph.sql", LIVE + ADDED)), OPTIONS, first.nextFreeNumber());
        try (EngineRig rig = EngineRig.inMemory(1, 4, 1)) {
            var tables = first.next().catalog().tables();
            var live = first.next().dataflow();
            rig.write(live, Flows.each(0, SALES, id -> EngineRig.upsert(tables.get("sales"), id, id % 10, id % 7)));
            rig.write(live, Flows.each(0, shops, id -> EngineRig.upsert(tables.get("shops"), id, id % 3)));

            rig.epoch(change.transition(), List.of(), BuildOrder.scanning(rig.status(), SALES / 4 / 2));
            rig.finishComputing();

            assertThat(rig.status().computed())
                    .extracting(backfill -> new StoreId(backfill.store()))
                    .containsExactlyElementsOf(change.work().get("towns").stores());
        }
    }
}
