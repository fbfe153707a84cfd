package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.Store;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Row numbers, reversed windows and sessions with a text for their key stay equal to PostgreSQL's, on one stack or apart. */
class RandomSessionsTest {
    private static final String TABLE =
            "CREATE TABLE t (id INT PRIMARY KEY, a INT, n NUMERIC(9, 2), s TEXT, ts TIMESTAMP);";
    private static final List<String> VIEWS = List.of(
            """
            SELECT id, a, n, s, ts, who, {first} AS x FROM (SELECT *, {who} AS who FROM t WHERE {filter}) e
            WINDOW w AS (PARTITION BY who ORDER BY ts, id), back AS (PARTITION BY who ORDER BY ts DESC, id DESC)""",
            """
            SELECT *, {key} AS visit FROM (SELECT *, {number} AS nr FROM v0 WINDOW w AS (PARTITION BY who ORDER BY ts, id)) e""",
            """
            SELECT id, {inner} AS y, {other} AS z FROM v1 WINDOW v AS (PARTITION BY {by} ORDER BY {order}), w AS (PARTITION BY who ORDER BY {otherOrder})""",
            """
            SELECT id, nth FROM (SELECT *, row_number() OVER (PARTITION BY {by} ORDER BY {otherOrder}) AS nth FROM v1) e WHERE {limit}""",
            "SELECT {totals} FROM v1 GROUP BY {by}",
            "SELECT y, count(*), sum(z) FROM v2 GROUP BY y",
            "SELECT nth, count(*), sum(id) FROM v3 GROUP BY nth",
            "SELECT id, {whole} OVER s AS total, count(*) OVER s AS size FROM v1 WINDOW s AS (PARTITION BY {by})",
            "SELECT total, count(*), sum(size) FROM v7 GROUP BY total");
    private static final List<String> ORDERS =
            List.of("ts, id", "ts, id", "ts DESC, id DESC", "ts DESC, id DESC", "ts DESC, id DESC", "ts DESC, id");
    private static final Map<String, List<String>> CHOICES = Map.ofEntries(
            Map.entry("who", List.of("id % 3", "id / 40", "a", "s", "coalesce(s, '1-')")),
            Map.entry("filter", List.of("true", "true", "id % 7 > 0")),
            Map.entry(
                    "first",
                    List.of(
                            "a - lag(a) OVER w",
                            "row_number() OVER w % 7",
                            "row_number() OVER back % 3 + lead(a) OVER w",
                            "row_number() OVER w % 2 + lag(a) OVER back")),
            Map.entry("bound", List.of("0", "3", "5", "99")),
            Map.entry(
                    "number",
                    List.of(
                            "sum(CASE WHEN x > {bound} THEN 1 ELSE 0 END) OVER w",
                            "1 + count(*) FILTER (WHERE x > {bound}) OVER w",
                            "sum(CASE WHEN x > {bound} THEN 1 END) OVER w",
                            "sum(CASE WHEN x > {bound} THEN -1 ELSE 0 END) OVER w")),
            Map.entry(
                    "key",
                    List.of(
                            "who || '-' || nr",
                            "who || '-' || nr",
                            "'v' || who || ':' || nr",
                            "md5(who || '-' || nr)",
                            "who || '1' || nr")),
            Map.entry(
                    "by",
                    List.of("visit", "visit", "visit", "who, nr", "who, visit", "visit, nr", "who", "who, ts::date")),
            Map.entry(
                    "whole",
                    List.of(
                            "min(ts)",
                            "max(s)",
                            "sum(a)",
                            "sum(n)",
                            "sum(nr)",
                            "avg(a)",
                            "bool_or(a > 5)",
                            "count(s) FILTER (WHERE a < 4)")),
            Map.entry("order", ORDERS),
            Map.entry("otherOrder", ORDERS),
            Map.entry(
                    "inner",
                    List.of(
                            "row_number() OVER v",
                            "first_value(s) OVER v",
                            "last_value(a) OVER (v ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING)",
                            "last_value(a) OVER (v ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)",
                            "nth_value(a, 2) OVER v",
                            "lag(a, 2, 0) OVER v",
                            "sum(n) OVER v",
                            "max(a) OVER (v GROUPS BETWEEN 2 PRECEDING AND 1 PRECEDING)",
                            "sum(a) OVER (PARTITION BY {by} ORDER BY ts DESC RANGE BETWEEN INTERVAL '1 day' PRECEDING AND INTERVAL '2 hours' FOLLOWING)",
                            "count(*) OVER (PARTITION BY {by} ORDER BY ts DESC)")),
            Map.entry("other", List.of("a", "row_number() OVER w", "lead(a) OVER w")),
            Map.entry(
                    "limit",
                    List.of("nth = 1", "nth = 1", "nth <= 3", "nth BETWEEN 2 AND 11", "nth > 2", "nth = 1 OR a = 3")),
            Map.entry(
                    "totals",
                    List.of(
                            "min(ts), max(ts), count(*)",
                            "max(id), count(DISTINCT a)",
                            "(array_agg(s ORDER BY ts, id))[1] AS landing, (array_agg(a ORDER BY ts DESC, id DESC))[1] AS leaving")));
    private static final List<String> EDITED = Stream.concat(
                    CHOICES.keySet().stream().sorted(), Stream.of("filter", "filter", "bound"))
            .toList();

    private static final AtomicInteger VERSIONS = new AtomicInteger();
    private static final AtomicInteger ON_ONE_STACK = new AtomicInteger();

    static IntStream seeds() {
        return EditedUnderWrites.seeds("shunt.fuzz.sessions", 16);
    }

    @AfterAll
    static void allLayOnOneStack() {
        assertThat(ON_ONE_STACK.get()).isGreaterThan(VERSIONS.get() / 10);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void staysEqualToPostgres(int seed) throws SQLException {
        var parts = new RandomParts(seed, CHOICES);
        new EditedUnderWrites(seed, TABLE, seed % 2 == 0 ? 300 : 100)
                .run(
                        () -> {
                            parts.draw(parts.pick(EDITED));
                            parts.draw(parts.pick(EDITED));
                            return VIEWS.stream().map(parts::filled).toList();
                        },
                        next -> {
                            VERSIONS.incrementAndGet();
                            long rankings = next.stores().stream()
                                    .filter(Store.Ranking.class::isInstance)
                                    .count();
                            ON_ONE_STACK.addAndGet(rankings == 1 ? 1 : 0);
                        });
    }
}
