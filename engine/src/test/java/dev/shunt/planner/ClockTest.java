package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Store;
import dev.shunt.testing.Postgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Views that use the time equal PostgreSQL's answer for the same time, as the clock moves and rows change. */
class ClockTest {
    private static final String TABLES = """
CREATE TABLE events (id INT PRIMARY KEY, kind INT, at TIMESTAMPTZ, local TIMESTAMP, day DATE);
CREATE TABLE kinds (kind INT PRIMARY KEY, name TEXT);
""";
    private static final String ROWS = """
INSERT INTO kinds SELECT n, 'k' || n FROM generate_series(0, 5) n;
INSERT INTO events SELECT n, n % 5, t, t, t FROM (SELECT n, nullif(TIMESTAMPTZ '2100-03-10 00:00Z' + (n - 1500) * CASE n % 2 WHEN 0 THEN INTERVAL '7 s' ELSE INTERVAL '9 min' END, '2100-03-10 00:00Z') t FROM generate_series(1, 3000) n) s
""";
    private static final Instant START = Instant.parse("2100-03-09T23:59:50Z");

    private static final String MONTH = "extract(month FROM now())::int";

    static final List<String> QUERIES = List.of(
            "SELECT id, now() AS t, current_date - day AS days, extract(epoch FROM now() - at) / 60 AS minutes, age(current_date, day) FROM events",
            "SELECT id, name, coalesce(at, now()) AS t FROM events LEFT JOIN kinds USING (kind) WHERE local < now() OR at IS NULL",
            "SELECT kind, count(*), now() AS t, now() - max(at) AS idle FROM events GROUP BY kind",
            "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY kind ORDER BY id) AS n FROM (SELECT id, kind, now() AS t FROM events) e) r WHERE n = 1",
            "SELECT kind, count(*) FROM (SELECT *, now() - at AS waited FROM events) e GROUP BY kind",
            "SELECT id, now() AS t FROM events UNION ALL SELECT kind, now() FROM kinds",
            "SELECT name, t FROM kinds LEFT JOIN (SELECT *, now() AS t FROM events) e ON id = kinds.kind JOIN (SELECT kind FROM events GROUP BY kind) g ON g.kind = e.kind",
            "SELECT kind, count(*) FROM events WHERE day >= current_date - 2 GROUP BY kind",
            "SELECT kind, count(*) FROM events WHERE at > now() - INTERVAL '1 hour' AND at <= now() GROUP BY kind",
            "SELECT kind, count(*) FROM events WHERE now() - INTERVAL '2 days' > local GROUP BY kind",
            "SELECT kind, count(*) FROM events WHERE at >= current_date - INTERVAL '1 day' GROUP BY kind",
            "SELECT kind, count(*) FILTER (WHERE now() - at > INTERVAL '14 s') AS idle FROM events GROUP BY kind",
            "SELECT kind, max(id) FROM events WHERE INTERVAL '1 mon -29 days' >= localtimestamp - local AND at - now() < INTERVAL '1 min' GROUP BY kind",
            "SELECT now() - at BETWEEN INTERVAL '3 s' AND INTERVAL '1 day', count(*) FROM events WHERE extract(epoch FROM now() - at) < 3600 GROUP BY 1",
            "SELECT day < now() AS past, count(*) FROM events GROUP BY 1",
            "SELECT name, count(*) FILTER (WHERE at > now()) AS later, sum(id) FROM events, kinds WHERE events.kind = kinds.kind GROUP BY name",
            "SELECT kind, avg(current_date - day), max(extract(year FROM now()) - id) FROM events GROUP BY kind",
            "SELECT name, count(id) FROM kinds k LEFT JOIN events e ON e.kind = k.kind AND at > now() AND day <> current_date + k.kind GROUP BY name",
            "SELECT count(*) FROM kinds k WHERE EXISTS (SELECT 1 FROM events e WHERE e.kind = k.kind AND at BETWEEN now() - INTERVAL '20 s' AND now())",
            "SELECT id, rank() OVER (ORDER BY abs(day - current_date)) FROM events WHERE id % 100 = 1",
            "SELECT id FROM events WHERE at < now() ORDER BY at DESC, id LIMIT 3",
            "SELECT d::date FROM generate_series(DATE '2100-03-01', current_date, INTERVAL '1 day') d",
            "SELECT count(*) FROM events WHERE date_trunc('month', local) = date_trunc('month', localtimestamp) AND id / (kind + 1) > 0");

    @ParameterizedTest
    @FieldSource("QUERIES")
    void followsTheClockAndASecondCostsLittle(String query) throws SQLException {
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(""))) {
            apply(rig, "CREATE VIEW v AS " + query);
            Instant time = START;
            rig.tick(Instant.EPOCH, time);
            int step = 0;
            for (long seconds : List.of(1L, 3L, 6L, 1L, 3L, 59L, 3600L, 86_400L, 40 * 86_400L)) {
                long touched = rig.tick(time, time.plusSeconds(seconds));
                time = time.plusSeconds(seconds);
                if (seconds == 1) {
                    assertThat(touched).as("entries touched in a second").isLessThan(200);
                }
                rig.epoch(
                        List.of(new PlannerRig.Write(
                                "events",
                                "UPDATE events SET at = at + INTERVAL '11 s', day = day + 1 WHERE id % 50 = "
                                        + step++)),
                        0);
                assertAgrees(rig, postgres, query, time);
            }
            apply(rig, "");
            assertThat(rig.live().catalog().tables()).containsOnlyKeys("events", "kinds");
        }
    }

    /** The table has 19 days of rows, of which half are to come. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT kind, count(*) FROM events WHERE at > now() - INTERVAL '2 days' GROUP BY kind",
                "SELECT kind, count(*) FROM events WHERE now() - at < INTERVAL '2 days' GROUP BY kind",
                "SELECT kind, max(id) FROM events WHERE current_date - 2 <= day GROUP BY kind",
                "SELECT name, count(*) FROM events JOIN kinds USING (kind) WHERE local BETWEEN date_trunc('day', localtimestamp) AND localtimestamp GROUP BY name",
                "SELECT name, count(id) FROM kinds k LEFT JOIN events e ON e.kind = k.kind AND at >= now() - INTERVAL '1 hour' GROUP BY name",
                "SELECT id FROM events WHERE at > now() - INTERVAL '1 day' ORDER BY at, id LIMIT 3"
            })
    void aViewOfTheLastDaysStoresLittleMoreAsItsHorizonMovesEitherWay(String query) throws SQLException {
        var time = new Instant[] {START};
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(""), new Planner(() -> 6, () -> Optional.of(time[0])))) {
            apply(rig, "CREATE VIEW v AS " + query);
            rig.tick(Instant.EPOCH, time[0]);
            assertAgrees(rig, postgres, query, time[0]);
            var stored = new ArrayList<>(List.of(rig.derivedRows(ClockTest::heedsFilters)));
            for (long hours : List.of(30L, 24 * 5L, 24 * 30L, -24 * 40L)) {
                Instant before = time[0];
                time[0] = before.plus(Duration.ofHours(hours));
                Instant floor = ClockTables.floorIn(rig.live().catalog()).orElseThrow();
                Instant shown = Collections.max(List.of(time[0], floor));
                rig.tick(before, shown);
                assertAgrees(rig, postgres, query, shown);

                Plan plan = rig.begin(rig.live().sources(), PlanOptions.MOVING_HORIZONS);
                rig.epoch(
                        List.of(new PlannerRig.Write(
                                "events", "UPDATE events SET at = at + INTERVAL '1 day' WHERE id % 50 = 1")),
                        0);
                rig.fill();
                rig.swap(plan);
                rig.tick(shown, time[0]);
                assertAgrees(rig, postgres, query, time[0]);
                stored.add(rig.derivedRows(ClockTest::heedsFilters));
                assertThat(rig.begin(rig.live().sources(), PlanOptions.MOVING_HORIZONS)
                                .tables())
                        .isEmpty();
            }
            assertThat(stored.subList(0, 4)).isSortedAccordingTo(Comparator.reverseOrder());
            assertThat(stored.get(3)).as("once all rows are past").isLessThan(50);
            assertThat(stored.getLast()).as("after the clocks have gone back").isGreaterThan(stored.getFirst());
        }
    }

    @Test
    void aStoredAgeWaitsForTheClustersLevel() {
        var graph = graph("CREATE VIEW v AS SELECT count(*) FROM events WHERE now() - at > INTERVAL '1 day'");

        assertThatThrownBy(() ->
                        new Planner(() -> 5, Optional::empty).plan(GraphVersion.EMPTY, graph, PlannerRig.USUAL, 1))
                .hasMessageContaining("every second");
    }

    @Test
    void aChangeThatReliesOnTheFloorOverlapsOneThatTakesItAway() {
        String week = "CREATE VIEW week AS SELECT count(*) FROM events WHERE at > now() - INTERVAL '7 days';";
        String others = "CREATE VIEW due AS SELECT count(*) FROM events WHERE local < localtimestamp;";
        var planner = new Planner(() -> 6, () -> Optional.of(START));
        Plan first = planner.plan(GraphVersion.EMPTY, graph(others + week), PlannerRig.USUAL, 1);
        Plan dropping = planner.plan(first.next(), graph(others), PlannerRig.USUAL, first.nextFreeNumber());
        Plan adding = planner.plan(
                first.next(),
                graph(others + week + "CREATE VIEW today AS SELECT count(*) FROM events WHERE day >= current_date;"),
                PlannerRig.USUAL,
                dropping.nextFreeNumber());

        assertThat(ClockTables.floorIn(dropping.next().catalog())).isEmpty();
        assertThat(PlanFootprint.of(first.next(), dropping, Set.of("week"))
                        .overlapWith(PlanFootprint.of(first.next(), adding, Set.of("today"))))
                .isPresent();
    }

    /** The guard, which is stored, must let by just the rows that the age does when it is read. */
    @ParameterizedTest
    @ValueSource(
            strings = {"now() - at BETWEEN INTERVAL '0 s' AND INTERVAL '14 s'", "extract(epoch FROM at - now()) > -1.5"
            })
    void anAgeThatGuardsASubqueryFollowsTheClock(String age) throws SQLException {
        followsTheClockAndASecondCostsLittle(
                "SELECT id, CASE WHEN %s THEN (SELECT sum(kind + 1) FROM events WHERE id = e.id) END FROM events e"
                        .formatted(age));
    }

    /** Each formula fails in March, where the clock starts, and is used from April on. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "count(*) FROM events WHERE CASE WHEN MONTH > 3 THEN day >= make_date(2100, 3, MONTH - 3) + 9 ELSE day >= current_date END",
                "count(*) FROM events WHERE CASE WHEN MONTH > 3 THEN at >= now() - make_interval(days => 41 / (MONTH - 3)) ELSE kind = 1 END",
                "sum(CASE WHEN MONTH > 3 THEN day - make_date(2100, MONTH - 3, 1) ELSE id END) FROM events",
                "sum(CASE WHEN kind < MONTH - 3 THEN 10 / (MONTH - 3) ELSE 1 END) FROM events",
                "sum(coalesce(kind, 10 / (MONTH - 3))) FROM events",
                "count(id) FROM kinds k LEFT JOIN events e ON e.kind = k.kind AND CASE WHEN MONTH > 3 THEN day + k.kind > make_date(2100, MONTH - 3, 1) END"
            })
    void aFormulaOfTheTimeThatNoRowReachesDoesNotFail(String query) throws SQLException {
        followsTheClockAndASecondCostsLittle("SELECT " + query.replace("MONTH", MONTH));
    }

    /** PostgreSQL computes the formula while it plans, so it is asked without. */
    @Test
    void norDoesOneBesideAnOperandThatDecides() throws SQLException {
        String query = "SELECT count(*) FROM events WHERE kind = 1";
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(""))) {
            apply(
                    rig,
                    "CREATE VIEW v AS %s OR %s > 3 AND day >= make_date(2100, %s - 3, 1)"
                            .formatted(query, MONTH, MONTH));
            rig.tick(Instant.EPOCH, START);

            assertAgrees(rig, postgres, query, START);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "day >= make_date(2100, ONE, 1)",
                "day - make_date(2100, ONE, 1) > 0",
                "at > now() - (make_date(2100, ONE, 1) - TIMESTAMP '2099-12-01')"
            })
    void oneThatARowReachesFailsUntilTheTimeHasMovedOn(String test) throws SQLException {
        String query = "SELECT count(*) FROM events WHERE CASE WHEN kind = 1 THEN %s ELSE kind = 2 END"
                .formatted(test.replace("ONE", "1 / (extract(year FROM now()) <> 2100)::int"));
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(""))) {
            apply(rig, "CREATE VIEW v AS " + query);
            rig.tick(Instant.EPOCH, START);

            assertThat(rig.tick(START, START.plusSeconds(1))).isLessThan(200);
            assertThatThrownBy(() -> rig.read("v")).hasMessageContaining("division by zero");

            Instant nextYear = START.plusSeconds(365 * 86_400);
            rig.tick(START.plusSeconds(1), nextYear);
            assertAgrees(rig, postgres, query, nextYear);
        }
    }

    /** Each query comes twice, the second time with other intervals, so that both new and patched state is built. */
    @Test
    void theClockMovesWhileViewsAreEdited() throws SQLException {
        var random = new Random(1);
        var queries = new ArrayList<>(QUERIES);
        Collections.shuffle(queries, random);
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(""))) {
            apply(rig, "CREATE VIEW v AS SELECT now()");
            Instant time = START;
            rig.tick(Instant.EPOCH, time);
            for (String query : queries.stream()
                    .flatMap(each -> Stream.of(
                            each, each.replace("INTERVAL '", "INTERVAL '1").replace("date - 2", "date - 3")))
                    .toList()) {
                Plan plan = rig.begin(graph("CREATE VIEW v AS " + query), PlannerRig.USUAL);
                for (int epoch = 0; epoch < 3; epoch++) {
                    Instant next = time.plusSeconds(1 + random.nextInt(6000));
                    rig.tick(time, next);
                    time = next;
                    rig.epoch(
                            List.of(new PlannerRig.Write(
                                    "events",
                                    "UPDATE events SET at = at + INTERVAL '1 day' WHERE id % 50 = "
                                            + random.nextInt(50))),
                            400);
                }
                rig.fill();
                rig.swap(plan);
                // The rig numbers a store's accumulators as its last epoch did.
                rig.epoch(List.of(), 0);
                assertAgrees(rig, postgres, query, time);
            }
        }
    }

    @Test
    void theClockHasATimeBeforeItsFirstTickAndAnEditBesideItIsFree() throws SQLException {
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(""))) {
            String view = "CREATE VIEW v AS SELECT count(*) AS n%s FROM events WHERE at > now()";
            apply(rig, view.formatted(""));
            assertThat(rig.read("v")).containsExactly(List.of("2999"));

            assertThat(apply(rig, view.formatted(", now() AS t")).tables())
                    .extracting(TableChange::changeClass)
                    .containsExactly(ChangeClass.METADATA);
        }
    }

    /** Each has a condition that would be moved or checked, were it not for the time. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM (SELECT id, age, 1 / kind FROM ages UNION ALL SELECT id, age, 1 FROM ages) u WHERE age < INTERVAL '1 hour'",
                "SELECT a.id FROM ages a LEFT JOIN kinds k ON k.kind = a.id + 1 WHERE age IS NULL",
                "SELECT id, n FROM (SELECT *, now() - at AS age FROM events) e, LATERAL (SELECT count(*) AS n FROM kinds WHERE kind = e.id) k WHERE age < INTERVAL '1 hour'",
                "SELECT (SELECT count((SELECT kind FROM kinds WHERE name = k.name)) FROM kinds k WHERE k.kind = e.id) FROM events e WHERE now() - at < INTERVAL '1 hour'",
                "SELECT k.name FROM kinds k LEFT JOIN events e ON e.id = length(k.name) JOIN kinds o ON o.kind = coalesce(e.kind, 0) WHERE coalesce(now() - at < INTERVAL '1 hour', true)",
                "SELECT d.id, body ->> 'a' FROM documents d JOIN events e ON e.kind::text = body ->> 'kind' WHERE now() - e.at < d.at - e.at",
                "SELECT array_agg(id) FROM (SELECT id FROM ages ORDER BY age) a",
                "SELECT kind, string_agg(id::text, ',') FROM (SELECT * FROM events ORDER BY now() - at) e GROUP BY kind",
                "SELECT d.body ->> 'a' FROM events e LEFT JOIN documents d ON d.id = e.kind AND now() - d.at > INTERVAL '1 hour'",
                "SELECT id, n FROM ages a, LATERAL (SELECT count(*) AS n FROM kinds WHERE kind < a.id) k WHERE age < INTERVAL '1 hour'",
                "SELECT (SELECT count((SELECT kind FROM kinds WHERE name = k.name)) FROM kinds k WHERE k.kind = a.id) FROM recent a"
            })
    void aConditionThatChangesEverySecondIsKeptOutOfTheStores(String query) {
        List<SourceFile> graph = graph("""
CREATE TABLE documents (id INT PRIMARY KEY, at TIMESTAMPTZ, body JSON);
CREATE VIEW ages AS SELECT id, kind, now() - at AS age FROM events;
CREATE VIEW recent AS SELECT * FROM ages WHERE age < INTERVAL '1 hour';
CREATE VIEW v AS\s""" + query);

        assertThat(new Planner()
                        .plan(GraphVersion.EMPTY, graph, PlannerRig.USUAL, 1)
                        .next()
                        .views())
                .containsKey("v");
    }

    @Test
    void onlyTheViewThatCannotStoreItsOrderLosesIt() throws SQLException {
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(""))) {
            apply(rig, """
CREATE VIEW ages AS SELECT id, now() - at AS age, current_date - day AS days FROM events WHERE id IN (1, 2, 3);
CREATE VIEW by_day AS SELECT array_agg(id) AS ids FROM (SELECT id FROM ages ORDER BY days, id DESC) a;
CREATE VIEW by_second AS SELECT array_agg(id) AS ids FROM (SELECT id FROM ages ORDER BY age) a;
CREATE VIEW below AS SELECT array_agg(id) FROM (SELECT id FROM by_second, unnest(ids) id ORDER BY id DESC) a""");
            rig.tick(Instant.EPOCH, START);

            assertThat(rig.read("by_day")).containsExactly(List.of("{2,3,1}"));
            assertThat(rig.read("below")).containsExactly(List.of("{3,2,1}"));
        }
    }

    @Test
    void anOrderThatChangesEverySecondIsFollowed() throws SQLException {
        String query = "SELECT array_agg(id) FROM (SELECT id FROM events WHERE id <= 3 ORDER BY now() - at) e";
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(""))) {
            apply(rig, "CREATE VIEW v AS " + query);
            rig.tick(Instant.EPOCH, START);

            assertAgrees(rig, postgres, query, START);
        }
    }

    /** Each is a view's last clause. Only the first three keep their order as the time goes on. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            false | events ORDER BY now() - at, id
            false | ages ORDER BY extract(epoch FROM age) DESC NULLS LAST, id
            false | events ORDER BY now(), local - localtimestamp, id
            true  | events WHERE id BETWEEN 1490 AND 1510 ORDER BY abs(extract(epoch FROM now() - at)), id
            true  | ages WHERE id BETWEEN 1490 AND 1510 ORDER BY greatest(age, -age), id
            true  | (SELECT id, age FROM ages WHERE id % 50 = 0 UNION ALL VALUES (0, now() - '2100-03-10Z')) u ORDER BY age, id
            """)
    void anOrderByTheTimeIsFollowedAndCostsASecondLittleIfItStays(boolean changes, String from) throws SQLException {
        String ages = "SELECT id, now() - at AS age FROM events";
        String query = "SELECT md5(string_agg(id::text, ',')) FROM (SELECT id FROM " + from + ") e";
        try (Connection postgres = loaded();
                var rig = new PlannerRig(postgres, graph(""))) {
            apply(rig, "CREATE VIEW ages AS " + ages + "; CREATE VIEW v AS " + query);
            Instant time = START;
            rig.tick(Instant.EPOCH, time);
            for (long seconds : List.of(1L, 20L, 3600L)) {
                long touched = rig.tick(time, time.plusSeconds(seconds));
                time = time.plusSeconds(seconds);
                assertThat(changes || touched < 200)
                        .as("%d entries touched", touched)
                        .isTrue();
                assertAgrees(rig, postgres, "WITH ages AS (" + ages + ") " + query, time);
            }
        }
    }

    @Test
    void anOrderDoesNotLetInAnotherUseThatIsRefused() {
        List<SourceFile> graph = graph(
                "CREATE VIEW v AS SELECT array_agg(id), max(now() - at) FROM (SELECT * FROM events ORDER BY abs(extract(epoch FROM now() - at))) e");

        assertThatThrownBy(() -> new Planner().plan(GraphVersion.EMPTY, graph, PlannerRig.USUAL, 1))
                .isInstanceOf(Refusal.class);
    }

    @Test
    void aUseThatWouldRewriteStateEverySecondIsRefused() {
        List<SourceFile> graph = graph(
                "CREATE VIEW ages AS SELECT kind, now() - at AS age FROM events; CREATE VIEW oldest AS SELECT max(age) FROM ages");

        assertThatThrownBy(() -> new Planner().plan(GraphVersion.EMPTY, graph, PlannerRig.USUAL, 1))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("now() in ages would rewrite");
    }

    private static void assertAgrees(PlannerRig rig, Connection postgres, String query, Instant time)
            throws SQLException {
        String then = "TIMESTAMPTZ '" + time + "'";
        String fixed = query.replace("now()", then)
                .replace("current_date", "(" + then + "::date)")
                .replace("localtimestamp", then + "::timestamp");
        assertThat(sorted(rig.read("v")))
                .as("%s at %s", query, time)
                .isEqualTo(sorted(Postgres.query(postgres, fixed)));
    }

    /** The referrers of a lookup list all facts. */
    private static boolean heedsFilters(Store store) {
        return !(store instanceof Store.Index index && index.mostListed().isPresent());
    }

    private static Connection loaded() throws SQLException {
        Connection postgres = Postgres.shared().freshDatabase();
        Postgres.execute(postgres, "SET TIME ZONE 'UTC';" + TABLES + ROWS);
        return postgres;
    }

    private static Plan apply(PlannerRig rig, String views) {
        Plan plan = rig.begin(graph(views), PlannerRig.USUAL);
        rig.fill();
        rig.swap(plan);
        return plan;
    }

    private static List<SourceFile> graph(String views) {
        return List.of(new SourceFile("graph.sql", TABLES + views));
    }

    private static List<String> sorted(List<List<String>> rows) {
        return rows.stream().map(Object::toString).sorted().toList();
    }
}
