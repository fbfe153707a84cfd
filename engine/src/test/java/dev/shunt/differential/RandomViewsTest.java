package dev.shunt.differential;

import dev.shunt.differential.model.Write;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Random graphs of views, kept by the planner and the engine under random writes. */
class RandomViewsTest {
    @Test
    void equalPostgresAfterEveryBatch() throws Exception {
        Seeds.run(60, (dice, oracle) -> {
            Scenario scenario = Scenario.draw(dice, oracle, 8);
            try (var graph = new LocalGraph(dice, oracle, scenario.schema())) {
                graph.epoch(List.of(), 0);
                graph.check("while the tables are empty", dice);
                graph.epoch(scenario.load(), 0);
                graph.check("after the load", dice);
                for (int batch = 1; batch <= 10; batch++) {
                    graph.epoch(Write.drawBatch(dice, scenario.schema()), 0);
                    graph.check("after batch " + batch, dice);
                }
                graph.epoch(Write.deleteAll(scenario.schema()), 0);
                graph.check("after all rows were deleted", dice);
            }
        });
    }
}
