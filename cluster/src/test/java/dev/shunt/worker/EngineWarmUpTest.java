package dev.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.codec.Codec;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import dev.shunt.rehearsal.EngineExercise;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EngineWarmUpTest {
    private static final String GRAPH = """
            CREATE TABLE shops (id INT PRIMARY KEY, town TEXT);
            CREATE TABLE sales (id BIGINT PRIMARY KEY, shop INT, amount NUMERIC(7,2));
            CREATE MATERIALIZED VIEW by_town AS SELECT town, SUM(amount) FROM sales JOIN shops ON shop = shops.id GROUP BY town;
            CREATE MATERIALIZED VIEW counted AS SELECT COUNT(*) FROM sales;
            CREATE INDEX of_shop ON sales (shop);
            """;

    private final GraphVersion live = new Planner()
            .plan(
                    GraphVersion.EMPTY,
                    List.of(new SourceFile("graph.sql", GRAPH)),
                    new PlanOptions(false, false, false, Optional.empty()),
                    1)
            .next();
    private final byte[] sent = Codec.encodeCompressed(EngineExercise.of(live));

    @Test
    void theExerciseThatArrivesRunsTheWholeGraph() {
        EngineExercise arrived = Codec.decodeCompressed(sent, EngineExercise.class);

        assertThat(arrived.dataflow().stores()).hasSameSizeAs(live.dataflow().stores());
        assertThat(arrived.run()).isGreaterThan(100);
    }

    @Test
    void itIsOverHoweverTheExerciseEnds() throws InterruptedException {
        for (byte[] exercise : List.of(sent, new byte[0])) {
            var warmUp = new EngineWarmUp(_ -> 0);
            assertThat(warmUp.isOver()).isFalse();
            warmUp.warmUp(exercise);
            while (!warmUp.isOver()) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    void andOnceTheNodeLeads() {
        var warmUp = new EngineWarmUp(_ -> 0);
        warmUp.end();
        assertThat(warmUp.isOver()).isTrue();
    }
}
