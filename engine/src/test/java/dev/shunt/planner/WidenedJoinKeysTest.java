package dev.shunt.planner;

import dev.shunt.testing.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A column of a join's formula is widened, in a change that also has state to build. */
class WidenedJoinKeysTest {
    private static final String GRAPH = """
   CREATE TABLE trips (id BIGINT PRIMARY KEY, shop %s NOT NULL, amount NUMERIC(12, 2) NOT NULL);
   by_region AS SELECT region, sum(amount) AS total FROM trips JOIN shops ON shops.id = %s GROUP BY region;
   """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
   VARCHAR(20) | VARCHAR(30) | length(upper(shop))
   SMALLINT    | INT         | shop + 1
   INT         | BIGINT      | CASE WHEN shop > 2 THEN 1 ELSE 2 END
   """)
    void everyReadEqualsPostgres(String narrow, String wide, String key) throws SQLException, IOException {
        String edited = GRAPH.formatted(wide, key);
        var writes = new RandomWrites(40);
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            Postgres.execute(
                    postgres,
                    Files.readString(Scenario.TABLES)
                            + edited.lines().findFirst().orElseThrow());
            try (var rig = new PlannerRig(postgres, Scenario.graph(GRAPH.formatted(narrow, key)), new Planner())) {
                rig.epoch(writes.next(rig.live().catalog(), 60), 0);
                Plan plan = rig.begin(
                        Scenario.graph(edited.replace("sum(amount)", "sum(amount * amount)")), PlannerRig.USUAL);
                for (int epoch = 0; epoch < 4; epoch++) {
                    rig.epoch(writes.next(rig.live().catalog(), 10), 2);
                }
                rig.verify("during the transition");
                rig.fill();
                rig.swap(plan);
                rig.epoch(writes.next(rig.live().catalog(), 30), 0);
                rig.verify("after the swap");
                rig.epoch(writes.deletes(rig.live().catalog()), 0);
                rig.verify("after deletes");
            }
        }
    }
}
