package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Store;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.reuse.Label;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.RandomSizes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A formula that a wide store holds changes in so many rows that admission has refused a fork. */
class ReplacedColumnTest {
    private static final String COLUMNS =
            "(id INT PRIMARY KEY, p BOOLEAN, a INT, b INT, c INT, d INT, e INT, n NUMERIC(9, 2), s TEXT, ts TIMESTAMP);";
    private static final String TABLES = "CREATE TABLE t " + COLUMNS + " CREATE TABLE u " + COLUMNS;
    private static final String VIEWS = """
            CREATE MATERIALIZED VIEW events AS SELECT *, 1 AS origin, %s AS path FROM t WHERE %s UNION ALL SELECT *, 2, lower(s) FROM u;
            CREATE MATERIALIZED VIEW steps AS SELECT *, lag(path) OVER w AS earlier, count(*) FILTER (WHERE p) OVER w AS nr
              FROM events WINDOW w AS (PARTITION BY a ORDER BY ts, origin, id);
            CREATE MATERIALIZED VIEW moves AS SELECT earlier, path, count(*) FROM steps GROUP BY 1, 2;
            CREATE MATERIALIZED VIEW sessions AS SELECT a, nr, sum(n), max(path) FROM steps GROUP BY 1, 2;
            CREATE MATERIALIZED VIEW kinds AS SELECT u.s, count(DISTINCT path), sum(nr) FROM steps JOIN u ON u.id = steps.a GROUP BY 1;
            """;

    private final RandomWrites writes = new RandomWrites(80);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void itIsWrittenBesideTheOldOneAndTheStoreCanStillBePatched(int seed) throws SQLException {
        List<SourceFile> first = graph("upper(s)", "true");
        Set<Identity> stores = new Planner()
                .plan(GraphVersion.EMPTY, first, PlannerRig.USUAL, 1).next().labels().stream()
                        .map(Label::id)
                        .collect(Collectors.toSet());
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            Postgres.execute(postgres, TABLES);
            try (var rig =
                    new PlannerRig(postgres, first, new Planner().taking(Precautions.NONE.withoutForksOf(stores)))) {
                rig.sized(RandomSizes.of(seed));
                rig.epoch(writes.next(rig.live().catalog(), 60), 0);

                assertThat(stackAfter(rig, graph("s || b", "true")).widenedFrom())
                        .isPresent();
                assertThat(stackAfter(rig, graph("s || b", "id % 9 > 0")).forkOf())
                        .isPresent();
                assertThat(stackAfter(rig, graph("s || c", "id % 9 > 0")).widenedFrom())
                        .isEmpty();
            }
        }
    }

    /** As the transition has it. */
    private Store.Ranking stackAfter(PlannerRig rig, List<SourceFile> graph) throws SQLException {
        Plan plan = rig.begin(graph, PlannerRig.USUAL);
        rig.epoch(writes.next(rig.live().catalog(), 10), 7);
        rig.fill();
        rig.swap(plan);
        for (int epoch = 0; epoch < 3; epoch++) {
            rig.epoch(writes.next(rig.live().catalog(), 20), 0);
            rig.verify("at epoch " + epoch);
        }
        return plan.next().dataflow().stores().stream()
                .filter(Store.Ranking.class::isInstance)
                .map(store -> (Store.Ranking) plan.transition().storesById().get(store.id()))
                .findFirst()
                .orElseThrow();
    }

    private static List<SourceFile> graph(String path, String filter) {
        return List.of(new SourceFile("g.sql", TABLES + VIEWS.formatted(path, filter)));
    }
}
