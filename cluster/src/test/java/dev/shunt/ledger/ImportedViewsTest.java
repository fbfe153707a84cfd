package dev.shunt.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Estimate;
import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.Pacing;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.planner.Planner;
import dev.shunt.planner.SetAsidePlanning;
import dev.shunt.sql.text.GraphText;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** After a conversion all views are set aside together, so the migration that was carried over builds them all. */
class ImportedViewsTest {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());
    private static final String GRAPH = """
            CREATE TABLE parcels (id INT PRIMARY KEY, lane INT, kg INT);
            CREATE TABLE prices (id INT PRIMARY KEY, units INT);
            CREATE VIEW lanes AS SELECT lane, sum(kg + %d) AS kg FROM parcels GROUP BY lane;
            CREATE VIEW shares AS SELECT sum(100 / kg) AS share FROM lanes;
            CREATE VIEW each_unit AS SELECT sum(100 / units) AS price FROM prices;
            """;

    private final Plan first = new Planner().plan(GraphVersion.EMPTY, graph(1), OPTIONS, 1);
    private final GraphVersion live = first.next();

    @Test
    void aFailingViewThatItLeavesAsItWasIsNoObstacle() {
        assertThat(obstacleIfARowFails("each_unit")).isEmpty();
    }

    @Test
    void oneBelowItsEditIs() {
        assertThat(obstacleIfARowFails("shares")).contains("shares fails on the row (0): division by zero");
    }

    private Optional<String> obstacleIfARowFails(String view) {
        List<StoreId> imported = live.dataflow().stores().stream()
                .filter(Store.Derived.class::isInstance)
                .map(Store::id)
                .toList();
        Plan plan = new SetAsidePlanning(new Planner(), live, List.of(imported))
                .plan(graph(2), OPTIONS, first.nextFreeNumber(), imported);
        var migration = new Migration(
                2,
                new Submission("token", "", "ann", Optional.empty(), Optional.empty(), false, false, 0),
                plan,
                PlanFootprint.of(live, plan, Set.of("lanes")),
                GraphText.editsBetween(graph(1), graph(2)),
                List.of(),
                Estimate.OF_METADATA,
                Pacing.FREE,
                0,
                Optional.empty(),
                0,
                OPTIONS);
        StoreId check = plan.work().get(view).checks().getFirst();
        return migration.obstacle(
                live, List.of(new RowFailure(check, SqlState.DIVISION_BY_ZERO, "division by zero", "(0)")));
    }

    private static List<SourceFile> graph(int tare) {
        return List.of(new SourceFile("graph.sql", GRAPH.formatted(tare)));
    }
}
