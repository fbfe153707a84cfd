package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Store;
import dev.shunt.testing.EngineRig;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What sessions store, beyond the window that numbers them. */
class SessionStoresTest {
    private static final String NUMBERED = """
            CREATE TABLE hits (id BIGINT PRIMARY KEY, who TEXT NOT NULL, at BIGINT, page BIGINT);
            CREATE VIEW numbered AS SELECT *, count(*) FILTER (WHERE page % 100 = 0) OVER (PARTITION BY who ORDER BY at, id) AS nr FROM hits;
            """;

    /** Each has a hundred rows. */
    private static final int SESSIONS = 10;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            min(at)                                      |   10
            max(at)                                      |   10
            max(landing)                                 |   10
            max(CASE WHEN step = 1 THEN page END)        |   10
            min(page) FILTER (WHERE next_id IS NULL)     |   10
            max(CASE WHEN step > 1 THEN page END)        |  990
            max(page)                                    | 1000
            """)
    void aLongSessionStoresOneValueIfOneRowDecides(String aggregate, int values) {
        Plan plan = plan("""
                CREATE VIEW steps AS SELECT *, row_number() OVER w AS step, lead(id) OVER w AS next_id, first_value(page) OVER w AS landing
                  FROM numbered WINDOW w AS (PARTITION BY who, nr ORDER BY at, id);
                CREATE VIEW sessions AS SELECT who, nr, %s FROM steps GROUP BY 1, 2;
                """.formatted(aggregate));
        Store.Groups sessions = groupsOf(plan).getFirst();
        try (EngineRig engine = EngineRig.inMemory(1, 2, 1)) {
            engine.fill(plan.transition(), 10_000);
            engine.write(
                    plan.next().dataflow(),
                    LongStream.range(0, 1000)
                            .mapToObj(id -> EngineRig.upsert(
                                    plan.next().catalog().tables().get("hits"), id, "someone", id, id))
                            .toList());

            long stored = engine.states().stream()
                    .flatMap(state -> state.traces(Space.of(sessions.id())).values().stream())
                    .mapToLong(Trace::storedRows)
                    .sum();

            assertThat(stored).isEqualTo(SESSIONS + values);
        }
    }

    @Test
    void shortSessionsStoreNoDistinctValuesBesideAHashOfTheirKey() {
        Plan plan = plan("""
                CREATE VIEW sessions AS SELECT md5(who || nr), who, nr, count(DISTINCT page) FROM numbered GROUP BY 1, 2, 3;
                """);
        try (EngineRig engine = EngineRig.inMemory(1, 2, 1)) {
            engine.fill(plan.transition(), 10_000);
            engine.write(
                    plan.next().dataflow(),
                    LongStream.range(0, 100)
                            .mapToObj(id -> EngineRig.upsert(
                                    plan.next().catalog().tables().get("hits"), id, "someone", id, id * 10))
                            .toList());

            assertThat(groupsOf(plan).stream()
                            .mapToLong(groups -> engine.written(groups.id()))
                            .sum())
                    .isEqualTo(SESSIONS);
        }
    }

    @Test
    void eventsFindTheirOwnersFromTheirStack() {
        Plan plan = plan("""
                CREATE TABLE people (who TEXT PRIMARY KEY, country TEXT);
                CREATE VIEW facts AS SELECT * FROM numbered LEFT JOIN people USING (who);
                """);

        assertThat(plan.next().dataflow().stores()).noneMatch(Store.Index.class::isInstance);
    }

    @Test
    void aKeyIsWatchedOnlyIfItCanBeTooLong() {
        String counted =
                "CREATE VIEW visits AS SELECT at, count(DISTINCT md5(%s || '-' || nr)) FROM numbered GROUP BY 1;";

        assertThat(plan(counted.formatted("coalesce(page::text, 'none')"))
                        .next()
                        .dataflow()
                        .stores())
                .noneMatch(Store.Check.class::isInstance);
        assertThat(plan(counted.formatted("who")).next().dataflow().stores()).anyMatch(Store.Check.class::isInstance);
    }

    @Test
    void sessionsFindTheirOwnersTotalsWithoutCopies() {
        Plan plan = plan("""
                CREATE VIEW sessions AS SELECT nr, who, min(at) AS began FROM numbered GROUP BY 1, 2;
                CREATE VIEW people AS SELECT who, min(began) AS first_seen FROM sessions GROUP BY 1;
                CREATE VIEW ages AS SELECT began - first_seen AS age, count(*) FROM sessions JOIN people USING (who) GROUP BY 1;
                """);

        assertThat(groupsOf(plan)).hasSize(3);
        assertThat(plan.next().dataflow().stores()).noneMatch(Store.Index.class::isInstance);
    }

    @Test
    void sessionsThatAreSpreadByTheirWholeKeyStaySoThroughAnEdit() {
        String sessions = "CREATE VIEW sessions AS SELECT who, nr, count(*) FROM numbered GROUP BY 1, 2;";
        String byFormula = NUMBERED.replace("PARTITION BY who", "PARTITION BY who || ''") + sessions;
        Plan live = new Planner()
                .plan(GraphVersion.EMPTY, List.of(new SourceFile("g.sql", byFormula)), PlannerRig.USUAL, 1);
        Plan edit = new Planner()
                .plan(
                        live.next(),
                        List.of(new SourceFile("g.sql", NUMBERED + sessions)),
                        PlannerRig.USUAL,
                        live.nextFreeNumber());

        assertThat(groupsOf(plan(sessions))).singleElement().matches(groups -> groups.partitionWidth() == 1);
        assertThat(groupsOf(live)).singleElement().matches(groups -> groups.partitionWidth() == 2);
        assertThat(groupsOf(edit)).isNotEmpty().allMatch(groups -> groups.partitionWidth() == 2);
    }

    private static Plan plan(String views) {
        return new Planner()
                .plan(GraphVersion.EMPTY, List.of(new SourceFile("g.sql", NUMBERED + views)), PlannerRig.USUAL, 1);
    }

    private static List<Store.Groups> groupsOf(Plan plan) {
        return plan.next().dataflow().stores().stream()
                .filter(Store.Groups.class::isInstance)
                .map(Store.Groups.class::cast)
                .toList();
    }
}
