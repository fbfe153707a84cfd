package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.dataflow.Store;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sessions that lie beside their window, and take their extremes from one row, stay equal to PostgreSQL's. So do joins to them. */
class RandomSessionGroupsTest {
    private static final String TABLE =
            "CREATE TABLE t (id INT PRIMARY KEY, a INT, n NUMERIC(9, 2), s TEXT, ts TIMESTAMP);";
    private static final List<String> VIEWS = List.of(
            """
            SELECT *, sum(CASE WHEN a > {bound} THEN 1 ELSE 0 END) OVER (PARTITION BY who ORDER BY {stored}) AS nr
            FROM (SELECT *, {who} AS who FROM t WHERE {filter}) e""",
            """
            SELECT who, nr, {extreme} AS one, {otherExtreme} AS two, count(*) AS size
            FROM (SELECT *, row_number() OVER v AS step, {beside} AS beside FROM v0 WINDOW v AS (PARTITION BY who, nr ORDER BY {order})) e
            GROUP BY who, nr""",
            "SELECT {ends} FROM v0 GROUP BY {by}",
            "SELECT who, min(nr) AS least, count(one) AS visits FROM v1 GROUP BY who",
            "SELECT visits, count(*) AS sessions, count(DISTINCT two), sum(nr - least) FROM v1 JOIN v3 USING (who) GROUP BY visits",
            "SELECT size, count(*), sum(id) FROM v0 JOIN v1 USING (who, nr) GROUP BY size");
    private static final List<String> EXTREMES = List.of(
            "min(ts)",
            "max(ts)",
            "min(beside)",
            "max(beside)",
            "max(CASE WHEN step = 1 THEN s END)",
            "min(a) FILTER (WHERE step = 2)",
            "max(CASE WHEN beside IS NULL THEN id END)",
            "max(a)");
    private static final Map<String, List<String>> CHOICES = Map.of(
            "who", List.of("id % 3", "id / 40", "a % 3", "s"),
            "filter", List.of("true", "id % 7 > 0", "id % 3 > 0"),
            "bound", List.of("0", "3", "5", "99"),
            "stored", List.of("ts, id", "ts, id", "ts NULLS FIRST, id", "ts DESC, id DESC", "ts DESC NULLS LAST, id"),
            "order", List.of("{stored}", "{stored}", "{stored}", "ts, id", "ts DESC, id DESC"),
            "extreme", EXTREMES,
            "otherExtreme", EXTREMES,
            "beside",
                    List.of(
                            "lead(a) OVER v",
                            "first_value(a) OVER v",
                            "nth_value(a, 2) OVER v",
                            "last_value(s) OVER v",
                            "last_value(s) OVER (v ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
                            "first_value(a) OVER (v ROWS 1 PRECEDING)",
                            "first_value(a) OVER (PARTITION BY who, ts::date ORDER BY {stored})"),
            "ends", List.of("min(ts), max(ts)", "max(ts), count(DISTINCT a)", "min(ts) FILTER (WHERE a > 2), max(id)"),
            "by",
                    List.of(
                            "who, nr",
                            "nr, who",
                            "who || '-' || nr",
                            "md5(who || '-' || nr)",
                            "md5(who || '-' || nr), who, nr",
                            "md5((nr % 2)::text), who",
                            "who, ts::date",
                            "nr"));
    private static final List<String> EDITED =
            CHOICES.keySet().stream().sorted().toList();

    private static final AtomicInteger VERSIONS = new AtomicInteger();
    private static final AtomicInteger WITHOUT_COPIES = new AtomicInteger();

    static IntStream seeds() {
        return EditedUnderWrites.seeds("shunt.fuzz.sessionGroups", 16);
    }

    @AfterAll
    static void mostLayBesideTheirWindow() {
        assertThat(WITHOUT_COPIES.get()).isGreaterThan(VERSIONS.get() / 2);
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
                            boolean hasReferrers = next.stores().stream()
                                    .anyMatch(store -> store instanceof Store.Index index
                                            && index.mostListed().isPresent());
                            WITHOUT_COPIES.addAndGet(hasReferrers ? 0 : 1);
                        });
    }
}
