package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Budget;
import dev.shunt.dataflow.StoreId;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A self-join is edited while writes to its small keys keep the cluster busy for a twentieth of the time. */
class HotKeyUpkeepTest {
    private static final String GRAPH = """
            CREATE TABLE visits (id BIGINT PRIMARY KEY, trip INT NOT NULL, page INT NOT NULL);
            CREATE MATERIALIZED VIEW pairs AS
              SELECT a.id, sum(b.page) FROM visits a JOIN visits b ON a.trip = b.trip GROUP BY a.id;
            """;
    private static final String TABLE = GRAPH.lines().findFirst().orElseThrow();
    private static final String EDITED = GRAPH.replace("GROUP BY a.id", "GROUP BY a.id, b.page / 50");
    private static final int ORDINARY_VISITS = 2_000;

    @Test
    void theEditIsAdmitted() {
        assertThat(objectionsWithATripOf(0)).isEmpty();
    }

    @Test
    void soItIsBesideAHotKeyThatNobodyWritesTo() {
        assertThat(objectionsWithATripOf(1_500)).isEmpty();
    }

    @Test
    void soIsANewJoinWithoutSuchAKey() {
        assertThat(objectionsWithATripOf(0, TABLE)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A3: a new join is refused for a hot key that nobody writes to",
            withExceptions = AssertionError.class)
    void andWithOne() {
        assertThat(objectionsWithATripOf(1_500, TABLE)).isEmpty();
    }

    private static List<Judge.Objection> objectionsWithATripOf(int visits) {
        return objectionsWithATripOf(visits, GRAPH);
    }

    private static List<Judge.Objection> objectionsWithATripOf(int visits, String live) {
        try (var rig = new EstimateRig(live)) {
            rig.load("visits", ORDINARY_VISITS + visits, id ->
                    new Object[] {id, id < ORDINARY_VISITS ? id / 4 : -1L, id % 100});
            Map<StoreId, Double> writes = rig.live().dataflow().storesById().keySet().stream()
                    .collect(Collectors.toMap(store -> store, _ -> 20_000.0));
            var traffic = new Observations.Traffic(0.05, 0.05, writes);
            return Judge.objections(
                    rig.forecast(rig.plan(EDITED), traffic, Budget.UNLIMITED), Budget.UNLIMITED, Long.MAX_VALUE);
        }
    }
}
