package dev.shunt.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.ClockTables;
import dev.shunt.change.Budget;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Clock;
import dev.shunt.planner.Plan;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nobody writes to a table of twenty million events from half a year, and only the clock ticks. */
class ClockUpkeepTest {
    private static final Instant NOW = Instant.parse("2030-06-01T12:00:30Z");
    private static final int ROWS = 20_000;
    private static final int TIMES = 1_000;
    private static final String GRAPH = """
            CREATE TABLE events (id BIGINT PRIMARY KEY, user_id INT NOT NULL, at TIMESTAMPTZ NOT NULL);
            CREATE VIEW recent AS %s;
            """;
    private static final String LAST_WEEK =
            "SELECT user_id, count(*) FROM events WHERE at >= now() - INTERVAL '7 days' GROUP BY 1";

    private final EstimateRig rig = new EstimateRig(GRAPH.formatted(LAST_WEEK));

    @AfterEach
    void close() {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT user_id, count(*) FROM events WHERE at >= now() - INTERVAL '14 days' GROUP BY 1",
                "SELECT user_id, count(*) FROM events WHERE at >= current_date - 14 GROUP BY 1",
                "SELECT user_id, count(*) FILTER (WHERE at > now() - INTERVAL '1 hour') FROM events GROUP BY 1",
                "SELECT count(*) FROM events WHERE at BETWEEN now() - INTERVAL '2 days' AND now() - INTERVAL '1 day'",
                "SELECT current_date - at::date AS age, count(*) FROM events GROUP BY 1"
            })
    void aTickCostsOnlyTheRowsThatItMoves(String query) {
        Forecast forecast = forecastOf(query);

        assertThat(Judge.objections(forecast, Budget.UNLIMITED, Long.MAX_VALUE)).isEmpty();
        assertThat(forecast.estimate().upkeep().loadAfter()).isLessThan(0.02);
    }

    @Test
    void aViewThatSortsAllRowsAgainAtEachTickIsRefused() {
        Forecast forecast = forecastOf("""
                SELECT array_agg(id) FROM (SELECT id FROM events ORDER BY abs(extract(epoch FROM now() - at))) e""");

        assertThat(Judge.explain(Judge.objections(forecast, Budget.UNLIMITED, Long.MAX_VALUE), List.of()))
                .contains("without any write, the rows that change with the time");
    }

    private Forecast forecastOf(String query) {
        rig.load(ClockTables.TICKS, 1, _ -> new Object[] {Clock.constant(NOW).value()});
        rig.load("events", ROWS, id -> new Object[] {
            id,
            id % 500,
            Clock.constant(NOW.minusSeconds(id * 7_919 % (180 * 86_400))).value()
        });
        Map<StoreId, Long> before = rig.live().dataflow().stores().stream()
                .collect(Collectors.toMap(Store::id, store -> rig.engine().written(store.id())));
        rig.load(ClockTables.TICKS, 1, _ ->
                new Object[] {Clock.constant(NOW.plusSeconds(1)).value()});
        Map<StoreId, Double> rates = before.keySet().stream()
                .collect(Collectors.toMap(
                        store -> store, store -> (double) rig.engine().written(store) - before.get(store)));
        Plan plan = rig.plan(GRAPH.formatted(query));
        return rig.forecastEnlarged(plan, TIMES, new Observations.Traffic(0.005, 0.005, rates));
    }
}
