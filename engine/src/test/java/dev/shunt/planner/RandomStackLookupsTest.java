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

/** Windowed rows that look up their partition's key stay equal to PostgreSQL's, whether they do so from their stack or from an index. */
class RandomStackLookupsTest {
    private static final String COLUMNS =
            "(id INT PRIMARY KEY, p BOOLEAN, a INT, n NUMERIC(9, 2), s TEXT, ts TIMESTAMP);";
    private static final String TABLES = "CREATE TABLE t " + COLUMNS + " CREATE TABLE u " + COLUMNS;
    private static final List<String> VIEWS = List.of(
            """
            SELECT *, sum(CASE WHEN a > {bound} OR earlier IS NULL THEN 1 ELSE 0 END) OVER (PARTITION BY who ORDER BY ts, id) AS nr
            FROM (SELECT id, p, a, s, ts, who, {carried} AS more, lag(ts) OVER (PARTITION BY who ORDER BY ts, id) AS earlier
              FROM (SELECT *, {who} AS who FROM t WHERE {filter}) e) e""",
            "SELECT *, {inner} OVER (PARTITION BY who, nr ORDER BY ts, id) AS step FROM v0",
            "SELECT e.*, {shown} AS found FROM v1 e {join} WHERE {ofBoth} AND {ofFacts}",
            "SELECT {keys}, {totals} FROM v2 GROUP BY {keys}",
            "SELECT id, found, rank() OVER (PARTITION BY step ORDER BY found) FROM v2",
            "SELECT nr, count(*), sum(u.n) FROM v0 JOIN u ON u.id = who GROUP BY nr");
    private static final Map<String, List<String>> CHOICES = Map.ofEntries(
            Map.entry("who", List.of("a", "a", "id % 3", "id / 40", "id::bigint % 11")),
            Map.entry("filter", List.of("true", "id % 7 > 0", "id % 23 > 0", "a IS DISTINCT FROM 2")),
            Map.entry("bound", List.of("0", "3", "5", "99")),
            Map.entry("carried", List.of("1", "n", "n * 2")),
            Map.entry("inner", List.of("row_number()", "row_number()", "lead(a)", "first_value(a)")),
            Map.entry("shown", List.of("u.s", "u.a", "u.n + e.nr", "u.ts - e.earlier", "100 / (u.a + e.nr + 1)")),
            Map.entry(
                    "join",
                    List.of(
                            "JOIN u ON u.id = e.who",
                            "LEFT JOIN u ON u.id = e.who",
                            "LEFT JOIN u ON u.id = e.who AND u.p = e.p",
                            "JOIN u w ON w.id = e.who LEFT JOIN u ON u.id = w.a",
                            "JOIN u ON u.id = e.who AND NOT EXISTS (SELECT FROM u w WHERE w.a = e.who AND w.id % 9 = 0)",
                            "JOIN (SELECT who AS id, bool_or(p) AS p, count(*)::int AS a, sum(nr) AS n, min(s) AS s, min(ts) AS ts FROM v0 GROUP BY who) u ON u.id = e.who",
                            "LEFT JOIN u ON u.id = e.who JOIN u w ON w.id = e.id % 5")),
            Map.entry("ofBoth", List.of("true", "true", "u.id % 4 IS DISTINCT FROM 1", "e.p IS DISTINCT FROM u.p")),
            Map.entry("ofFacts", List.of("true", "true", "true", "e.id % 5 > 0", "e.s IS NOT NULL", "e.step = 1")),
            Map.entry("keys", List.of("found", "who, nr", "step, found", "ts::date")),
            Map.entry(
                    "totals",
                    List.of(
                            "count(*)",
                            "count(*), sum(more)",
                            "sum(nr), count(DISTINCT who) AS kinds",
                            "max(earlier), count(DISTINCT md5(who || '-' || nr)), count(found) AS known")));
    private static final List<String> EDITED =
            CHOICES.keySet().stream().sorted().toList();

    private static final AtomicInteger VERSIONS = new AtomicInteger();
    private static final AtomicInteger FROM_A_STACK = new AtomicInteger();

    static IntStream seeds() {
        return EditedUnderWrites.seeds("shunt.fuzz.stackLookups", 12);
    }

    @AfterAll
    static void manyLookedUpFromTheirStack() {
        assertThat(FROM_A_STACK.get()).isGreaterThan(VERSIONS.get() / 3);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void staysEqualToPostgres(int seed) throws SQLException {
        var parts = new RandomParts(seed, CHOICES);
        new EditedUnderWrites(seed, TABLES, seed % 2 == 0 ? 200 : 80)
                .run(
                        () -> {
                            parts.draw(parts.pick(EDITED));
                            parts.draw(parts.pick(EDITED));
                            return VIEWS.stream().map(parts::filled).toList();
                        },
                        next -> {
                            VERSIONS.incrementAndGet();
                            FROM_A_STACK.addAndGet(aStackLooksUp(next) ? 1 : 0);
                        });
    }

    private static boolean aStackLooksUp(Dataflow dataflow) {
        Map<?, Store> stores = dataflow.storesById();
        return dataflow.stores().stream()
                .filter(Store.Derived.class::isInstance)
                .flatMap(store -> ((Store.Derived) store).inputs().stream())
                .anyMatch(input -> input.flow().source() instanceof Source.LookedUp join
                        && stores.get(join.rows().store()) instanceof Store.Ranking);
    }
}
