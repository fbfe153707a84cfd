package dev.shunt.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.rewrite.BreakTies;
import dev.shunt.testing.RigGraph;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of a subquery that needs no note reads the index, and so meets tied rows in another order than a copy that does. */
class RepeatedSubqueriesTest {
    private static RigGraph graph;

    @BeforeAll
    static void load() {
        graph = new RigGraph("""
            CREATE TABLE shipments (id INT PRIMARY KEY, day INT, weight INT, price NUMERIC, note TEXT);
            CREATE INDEX ON shipments (day, weight DESC) INCLUDE (price);
            CREATE TABLE limits (id INT PRIMARY KEY);
            """, 5);
        graph.insert(
                "shipments",
                IntStream.rangeClosed(1, 600)
                        .mapToObj(id -> List.of(
                                "" + id, "" + id % 3, "" + id, id % 7 + "." + "0".repeat(1 + id % 11), "note " + id))
                        .toList());
        graph.insert("limits", List.of(List.of("1000000")));
    }

    @AfterAll
    static void close() {
        graph.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT weight AS x, note FROM shipments ORDER BY day DESC LIMIT 5",
                "SELECT weight AS x, note FROM shipments WHERE day = 1 LIMIT 5",
                "SELECT weight AS x, note FROM shipments WHERE day = 1 ORDER BY day OFFSET 190",
                "SELECT DISTINCT ON (day) weight AS x, note FROM shipments WHERE day > 0 ORDER BY day",
                "SELECT weight * row_number() OVER (ORDER BY day) AS x, note FROM shipments WHERE day > 0",
                "SELECT sum(weight) OVER (ORDER BY day ROWS 2 PRECEDING) AS x, note FROM shipments WHERE day > 0",
                "SELECT first_value(weight) OVER (PARTITION BY day ORDER BY day) AS x, note FROM shipments WHERE day > 0",
                "SELECT price AS x, max(note) AS note FROM shipments WHERE day = 1 GROUP BY price",
                "SELECT max(price) AS x, max(note) AS note FROM shipments WHERE day > 0 GROUP BY day",
                "SELECT * FROM (SELECT weight AS x, note FROM shipments WHERE day = 1 LIMIT 50) a LIMIT 5"
            })
    void aCorrelatedSubqueryHasAValueForEveryRow(String rows) {
        assertThat(graph.query("SELECT note, (SELECT max(id) FROM limits WHERE id > s.x) FROM (%s) s".formatted(rows)))
                .isNotEmpty()
                .extracting(List::getLast)
                .containsOnly("1000000");
    }

    @Test
    void theTotalOfARollupIsThatOfItsRows() {
        List<Integer> sums = graph.query("""
            SELECT sum(weight) FROM (SELECT * FROM shipments ORDER BY day DESC LIMIT 5) s GROUP BY ROLLUP (note) ORDER BY note
            """).stream()
                .map(row -> Integer.valueOf(row.getFirst()))
                .toList();

        assertThat(sums).hasSize(6).endsWith(sums.subList(0, 5).stream().reduce(0, Integer::sum));
    }

    @Test
    void aColumnThatNoCopyUsesIsNotComputed() {
        assertThat(graph.query("""
            SELECT count(*) FROM (SELECT day, 1 / (day - day) AS never FROM shipments LIMIT 5) s GROUP BY ROLLUP (day) ORDER BY day
            """)).endsWith(List.of("5"));
    }

    @Test
    void theOrderOfAnInnerQueryStillDecidesWhichRowsALimitKeeps() {
        assertThat(graph.query("""
            SELECT min(id) FROM (SELECT * FROM (SELECT id, day FROM shipments ORDER BY weight DESC) a LIMIT 5) s
            GROUP BY ROLLUP (day) ORDER BY day
            """)).endsWith(List.of("596"));
    }

    @Test
    void peersStayPeers() {
        assertThat(graph.query("""
            SELECT n, count(previous) FROM (SELECT count(*) OVER w AS n, lag(id) OVER w AS previous FROM shipments WINDOW w AS (ORDER BY day)) s
            GROUP BY ROLLUP (n) ORDER BY n
            """)).extracting(List::getFirst).containsExactly("200", "400", "600", null);
    }

    @Test
    void twoLimitsOfDifferentRowsAreNoCopies() {
        Relation query = graph.bind(
                "(SELECT id FROM shipments WHERE day > 0 LIMIT 500) UNION ALL (SELECT id FROM shipments WHERE day = 0 LIMIT 500)",
                List.of());

        assertThat(BreakTies.apply(query)).isEqualTo(query);
    }
}
