package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Budget;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.Units;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.Observations.Traffic;
import dev.shunt.planner.Plan;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** On three nodes with four shards. */
class RemediesTest {
    private static final String TABLE = "CREATE TABLE events (id BIGINT PRIMARY KEY, kind BIGINT NOT NULL);";

    private final EstimateRig rig = new EstimateRig(TABLE);
    private Plan plan;

    @BeforeEach
    void load() {
        rig.load("events", 150_000, id -> new Object[] {id, id});
        plan = rig.plan(TABLE + "CREATE MATERIALIZED VIEW v AS SELECT kind, count(*) FROM events GROUP BY kind;");
    }

    @AfterEach
    void close() {
        rig.close();
    }

    @Test
    void aLargerShareIsOfferedIfItFitsTheWindow() {
        Budget tight = window(30).withShare(0.001);
        assertThat(objections(tight)).isNotEmpty();

        List<String> remedies = remedies(tight);

        assertThat(remedies).singleElement().asString().startsWith("--cpu-share ");
        double offered = Units.share(remedies.getFirst().substring("--cpu-share ".length()));
        assertThat(offered).isLessThan(1);
        assertThat(objections(tight.withShare(offered))).isEmpty();
    }

    @Test
    void nothingIsOfferedThatWouldBeRefusedToo() {
        assertThat(remedies(window(1).withShare(0.001))).isEmpty();
    }

    @Test
    void moreNodesAreOfferedIfEachWouldHoldLittleEnough() {
        long bound = rig.forecast(plan).estimate().diskBytes();

        assertThat(remedies(disk(bound * 9 / 10))).containsExactly("4 nodes");
        assertThat(remedies(disk(bound / 2))).isEmpty();
    }

    @Test
    void retainingNothingIsOfferedOnlyIfTheOldVersionGrows() {
        assertThat(remediesAfter("kind")).containsExactly("--retain 0");
        assertThat(remediesAfter("kind % 7")).as("none, as it is admitted").isEmpty();
    }

    /** For replacing a view that has these groups with a small one, while every store takes 1,000 writes a second. */
    private List<String> remediesAfter(String groups) {
        String graph = TABLE + "CREATE MATERIALIZED VIEW v AS SELECT %s AS k, count(*) FROM events GROUP BY 1;";
        rig.migrate(rig.plan(graph.formatted(groups)));
        Plan retaining =
                rig.plan(graph.formatted("id % 3"), new PlanOptions(false, false, false, Optional.empty(), 36_000_000));
        Map<StoreId, Double> writes = rig.live().dataflow().storesById().keySet().stream()
                .collect(Collectors.toMap(store -> store, _ -> 1_000.0));
        Budget budget = disk(20 << 20);
        CostModel model = rig.model(retaining, new Traffic(0.1, 0.05, writes), budget);
        return Judge.objections(model.forecast(), budget, Long.MAX_VALUE).isEmpty()
                ? List.of()
                : Optional.of(Remedies.of(model, SourceFillCost.NONE, budget))
                        .filter(found -> !found.isEmpty())
                        .orElse(List.of("none"));
    }

    private List<String> remedies(Budget budget) {
        return Remedies.of(rig.model(plan, Traffic.NONE, budget), SourceFillCost.NONE, budget);
    }

    private List<Judge.Objection> objections(Budget budget) {
        return Judge.objections(rig.forecast(plan, Traffic.NONE, budget), budget, Long.MAX_VALUE);
    }

    private static Budget window(long seconds) {
        return new Budget(Optional.of(1000 * seconds), Optional.empty(), Optional.empty(), Optional.empty());
    }

    private static Budget disk(long bytes) {
        return new Budget(Optional.empty(), Optional.of(bytes), Optional.empty(), Optional.empty());
    }
}
