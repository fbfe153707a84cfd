package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Groups of ranked facts and what they look up stay equal to PostgreSQL's, whether the facts are grouped first or moved. */
class RandomGroupedJoinsTest {
    private static final String COLUMNS =
            "(id INT PRIMARY KEY, p BOOLEAN, a INT, n NUMERIC(9, 2), s TEXT, ts TIMESTAMP);";
    private static final String TABLES = "CREATE TABLE t " + COLUMNS + " CREATE TABLE u " + COLUMNS;
    private static final String LATEST =
            "SELECT id, p, a, n, s, ts FROM (SELECT *, row_number() OVER (PARTITION BY id / 2 ORDER BY id DESC) AS nth FROM t) r WHERE nth = 1";
    private static final String GROUPS = """
            SELECT {keys}, {totals} FROM ({facts}) e {join} WHERE {ofFacts} AND {ofBoth} GROUP BY {keys}""";
    private static final String WINDOW = """
            SELECT id, lag(s) OVER (PARTITION BY a ORDER BY ts, id, s) FROM ({facts}) e""";
    private static final String ENDS = """
            SELECT first, last, count(*) FROM (SELECT first_value(m.s) OVER (PARTITION BY e.id ORDER BY m.ts, m.id) AS first,
              first_value(m.n) OVER (PARTITION BY e.id ORDER BY m.ts DESC, m.id DESC) AS last
              FROM t e LEFT JOIN u m ON m.a = e.a AND m.id % 3 <> e.id % 3 WHERE {ofFacts}) ends GROUP BY 1, 2""";
    private static final Map<String, List<String>> CHOICES = Map.of(
            "facts",
            List.of(
                    LATEST,
                    LATEST,
                    LATEST + " UNION ALL SELECT id, p, id % 7, n, s, ts FROM u",
                    "SELECT id, p, lag(a) OVER (PARTITION BY p ORDER BY id) AS a, n, s, ts FROM t"),
            "join",
            List.of(
                    "JOIN u ON u.id = e.a",
                    "JOIN u ON u.id = e.id % 13",
                    "LEFT JOIN u ON u.id = e.a",
                    "LEFT JOIN u ON u.id = e.a % 5 AND u.p = e.p",
                    "JOIN u ON u.id = e.a LEFT JOIN u w ON w.id = u.a",
                    "LEFT JOIN u ON u.id = e.a JOIN u w ON w.id = e.id % 5",
                    "JOIN u ON u.id = e.a AND NOT EXISTS (SELECT FROM u w WHERE w.a = e.id % 9)",
                    "JOIN (SELECT a AS id, bool_or(p) AS p, count(*)::int AS a, sum(n) AS n, min(s) AS s, min(ts) AS ts FROM t GROUP BY a) u ON u.id = e.a"),
            "keys",
            List.of(
                    "u.s",
                    "u.p, e.ts::date",
                    "e.s, u.a",
                    "e.ts::date - u.ts::date",
                    "e.n, u.p",
                    "e.a, e.p",
                    "coalesce(u.s, e.s)"),
            "totals",
            List.of(
                    "count(*)",
                    "count(*), sum(e.n)",
                    "sum(e.id), count(DISTINCT e.a) AS kinds",
                    "count(DISTINCT e.a), sum(DISTINCT e.a), avg(e.n)",
                    "count(DISTINCT u.id), count(e.s) AS named",
                    "count(DISTINCT u.a) FILTER (WHERE u.p), count(*) FILTER (WHERE e.p) AS picked",
                    "sum(u.n), max(u.ts), min(e.a)",
                    "percentile_disc(0.5) WITHIN GROUP (ORDER BY u.a), count(u.s)",
                    "max(e.ts), sum(e.n * u.n), count(DISTINCT e.s)"),
            "ofFacts",
            List.of("true", "true", "e.id % 5 > 0", "e.s IS NOT NULL"),
            "ofBoth",
            List.of("true", "true", "true", "u.id % 4 IS DISTINCT FROM 1", "e.p IS DISTINCT FROM u.p"));
    private static final List<String> EDITED =
            List.of("totals", "totals", "totals", "ofFacts", "ofFacts", "ofBoth", "ofBoth", "keys", "join");

    private static final AtomicInteger VERSIONS = new AtomicInteger();
    private static final AtomicInteger GROUPED_FIRST = new AtomicInteger();

    static IntStream seeds() {
        return EditedUnderWrites.seeds("shunt.fuzz.groupedJoins", 16);
    }

    @AfterAll
    static void factsWereGroupedFirst() {
        assertThat(GROUPED_FIRST.get()).isGreaterThan(VERSIONS.get() / 4);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void staysEqualToPostgres(int seed) throws SQLException {
        var parts = new RandomParts(seed, CHOICES);
        List<String> views = parts.pick(List.of(List.of(GROUPS, ENDS), List.of(GROUPS, WINDOW)));
        new EditedUnderWrites(seed, TABLES, 100)
                .run(
                        () -> {
                            parts.draw(parts.pick(EDITED));
                            return views.stream().map(parts::filled).toList();
                        },
                        next -> {
                            VERSIONS.incrementAndGet();
                            GROUPED_FIRST.addAndGet(groupsLookUp(next) ? 1 : 0);
                        });
    }

    private static boolean groupsLookUp(Dataflow dataflow) {
        return dataflow.stores().stream()
                .filter(Store.Groups.class::isInstance)
                .flatMap(groups -> ((Store.Groups) groups).inputs().stream())
                .anyMatch(input -> input.flow().source() instanceof Source.LookedUp join
                        && dataflow.storesById().get(join.rows().store()) instanceof Store.Groups root
                        && root.inputs().stream()
                                .flatMap(own -> own.flow().source().stores())
                                .anyMatch(store -> dataflow.storesById().get(store) instanceof Store.Ranking));
    }
}
