package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.query.QueryRunner;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.MemorySnapshot;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two views that group the same rows by the same keys share a store, though they list the keys in different orders. */
class GroupKeyOrderTest {
    private static final String GRAPH = """
            CREATE TABLE trips (id INT PRIMARY KEY, origin INT NOT NULL, dest INT NOT NULL, kg INT NOT NULL);
            CREATE VIEW a AS SELECT dest, origin, sum(kg) AS kg FROM trips GROUP BY dest, origin;
            CREATE VIEW b AS SELECT origin, dest, sum(kg) AS kg FROM trips GROUP BY origin, dest;
            CREATE VIEW joined AS %s;
            """;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SELECT a.kg, b.kg AS back FROM a JOIN b ON a.dest = b.origin AND a.origin = b.dest | [[10, 200], [200, 10]]",
                "SELECT a.kg, b.kg AS back FROM a FULL JOIN b ON a.dest = b.origin AND a.origin = b.dest"
                        + " | [[10, 200], [200, 10], [3000, null], [null, 3000]]",
                "SELECT t.id, b.kg FROM trips t JOIN b USING (origin, dest) | [[1, 10], [2, 200], [3, 3000]]",
                "SELECT count(*), sum(t.id * b.kg) FROM trips t JOIN b USING (origin, dest) | [[3, 9410]]"
            })
    void aJoinPairsTheKeysThatItNames(String query, String expected) {
        List<SourceFile> graph = List.of(new SourceFile("graph.sql", GRAPH.formatted(query)));

        Plan plan = new Planner().plan(GraphVersion.EMPTY, graph, PlannerRig.USUAL, 1);

        assertThat(rowsOfJoined(plan)).hasToString(expected);
    }

    private static List<List<String>> rowsOfJoined(Plan plan) {
        GraphVersion version = plan.next();
        Catalog.Writable trips = version.catalog().tables().get("trips");
        try (EngineRig engine = EngineRig.inMemory(1, 2, 1)) {
            engine.fill(plan.transition(), 10_000);
            engine.write(
                    version.dataflow(),
                    List.of(
                            EngineRig.upsert(trips, 1L, 1L, 2L, 10L),
                            EngineRig.upsert(trips, 2L, 2L, 1L, 200L),
                            EngineRig.upsert(trips, 3L, 1L, 3L, 3_000L)));
            try (Snapshot snapshot = engine.snapshot(version.catalog())) {
                var query = (BoundStatement.Query)
                        StatementBinder.bind("SELECT * FROM joined ORDER BY 1, 2", version.catalog(), List.of());
                return MemorySnapshot.text(new QueryRunner().run(query.rows(), List.of(), snapshot));
            }
        }
    }
}
