package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.testing.EngineRig;
import dev.shunt.value.Timestamp;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What a write reads and writes does not grow with its group. All rows of {@code t} are in one group, and so are those of {@code u}, which
 * has a period for every ten of them. Run it with {@code -Dshunt.group.rows=1000000} for the figures in journal/percentiles.md.
 */
class GroupWorkTest {
    private static final int MANY = Integer.getInteger("shunt.group.rows", 20_000);
    private static final int WRITES = 20;
    private static final String TABLES = """
            CREATE TABLE t (id INT PRIMARY KEY, g INT NOT NULL, v INT NOT NULL, at TIMESTAMP NOT NULL);
            CREATE TABLE u (id INT PRIMARY KEY, g INT NOT NULL, since TIMESTAMP NOT NULL, until TIMESTAMP);
            """;

    static Stream<String> queries() {
        return """
                SELECT g, sum(v) + avg(v) + stddev(v) + count(DISTINCT v) AS x FROM t GROUP BY g
                SELECT g, max(v) - min(v) AS x FROM t GROUP BY g
                SELECT g, percentile_disc(0.5) WITHIN GROUP (ORDER BY v) AS x FROM t GROUP BY g
                SELECT percentile_cont(0.99) WITHIN GROUP (ORDER BY v DESC) FILTER (WHERE v > 0) AS x FROM t
                SELECT g, percentile_cont(0.1) WITHIN GROUP (ORDER BY v) + percentile_disc(0.9) WITHIN GROUP (ORDER BY id) AS x FROM t GROUP BY g
                SELECT g, mode() WITHIN GROUP (ORDER BY v) AS x FROM t GROUP BY g
                SELECT g, (array_agg(v ORDER BY at DESC))[1] + (array_agg(id ORDER BY v) FILTER (WHERE v > 9))[1] AS x FROM t GROUP BY g
                SELECT g, string_agg(DISTINCT (v % 5)::text, ',') AS x FROM t GROUP BY g
                SELECT t.id + u.id AS x FROM t JOIN u ON u.g = t.g AND t.at > u.since AND t.at - u.since <= INTERVAL '10 minutes'
                SELECT x FROM t, LATERAL (SELECT u.id AS x FROM u WHERE u.since <= t.at AND u.since > t.at - INTERVAL '9 days' ORDER BY u.since DESC LIMIT 1) l
                SELECT id AS x FROM t WHERE v = (SELECT min(v) FROM t)
                SELECT id AS x FROM (SELECT id, row_number() OVER (PARTITION BY g, run ORDER BY at DESC) AS n FROM (SELECT *, max(v) OVER (PARTITION BY g ORDER BY at) AS run FROM t) r) s WHERE n = 1
                SELECT DISTINCT ON (g) g, v AS x FROM t ORDER BY g, at DESC
                SELECT t.id + u.id AS x FROM t JOIN u ON u.g = t.g AND t.at BETWEEN u.since AND u.until
                SELECT t.id + u.id AS x FROM t LEFT JOIN u ON u.g = t.g AND u.since <= t.at AND (u.until IS NULL OR t.at < u.until)
                SELECT t.id + u.id AS x FROM u LEFT JOIN t ON t.at >= u.since AND t.at < u.since + INTERVAL '10 minutes'
                SELECT t.id + u.id AS x FROM t JOIN u ON u.g = t.g AND t.at BETWEEN u.since - INTERVAL '5 minutes' AND u.since + INTERVAL '5 minutes'
                SELECT t.id + u.id AS x FROM t JOIN u ON u.g = t.g AND t.at - INTERVAL '5 minutes' < u.since AND u.since - INTERVAL '5 minutes' < t.at
                SELECT t.id + u.id AS x FROM t FULL JOIN u ON u.g = t.g AND t.at >= u.since AND t.at < u.until
                SELECT a.id + b.id AS x FROM u a JOIN u b ON a.g = b.g AND a.since <= b.until AND b.since <= a.until
                SELECT id AS x FROM t WHERE NOT EXISTS (SELECT FROM u WHERE u.g = t.g AND t.at BETWEEN u.since AND u.until)
                SELECT id AS x FROM u WHERE EXISTS (SELECT FROM t WHERE u.g = t.g AND t.at BETWEEN u.since AND u.until)
                SELECT x FROM t LEFT JOIN LATERAL (SELECT u.id AS x FROM u WHERE u.g = t.g AND u.since <= t.at ORDER BY u.since DESC LIMIT 1) l ON true
                SELECT (SELECT u.id FROM u WHERE u.g = t.g AND u.since > t.at ORDER BY u.since LIMIT 1) AS x FROM t
                SELECT (SELECT max(u.since) FROM u WHERE u.g = t.g AND u.since <= t.at) AS x FROM t
                SELECT u.id AS x FROM t JOIN u ON u.g = t.g AND u.since = (SELECT max(since) FROM u o WHERE o.g = t.g AND o.since <= t.at)
                SELECT DISTINCT ON (t.id) u.id AS x FROM t LEFT JOIN u ON u.g = t.g AND u.since <= t.at ORDER BY t.id, u.since DESC
                SELECT x FROM (SELECT u.id AS x, row_number() OVER (PARTITION BY t.id ORDER BY u.since DESC) AS n FROM t, u WHERE u.g = t.g AND u.since <= t.at) l WHERE n <= 2
                """.lines();
    }

    @ParameterizedTest
    @MethodSource("queries")
    void aWriteTouchesFewRows(String query) {
        assertThat(rowsOfAWrite(query, MANY)).isBetween(1L, 1500L);
        assertThat(WholeGroupReads.inWords(plan(query))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT g, cardinality(array_agg(v ORDER BY at)) AS x FROM t GROUP BY g; w gathers each group's rows
            SELECT id AS x FROM t WHERE EXISTS (SELECT FROM u WHERE u.g = t.g AND u.since > t.at); w has a join that compares
            SELECT ntile(10) OVER (PARTITION BY g ORDER BY at) AS x FROM t; w joins rows to a total
            SELECT percent_rank() OVER (ORDER BY v) AS x FROM t; w joins rows to a total
            SELECT v + sum(v) OVER (PARTITION BY g) AS x FROM t; w joins rows to a total
            SELECT id AS x FROM t WHERE v > (SELECT avg(v) FROM t); w joins rows to a total
            """)
    void aPlanWarnsWhereItDoesGrow(String query, String warning) {
        assertThat(rowsOfAWrite(query, 4_000)).isGreaterThan(2 * rowsOfAWrite(query, 1_000));
        assertThat(WholeGroupReads.inWords(plan(query)))
                .singleElement()
                .asString()
                .startsWith(warning);
    }

    /** Groups read every result. */
    private static Plan plan(String query) {
        String sql = TABLES + "CREATE VIEW w AS SELECT count(DISTINCT x) FROM (%s) results".formatted(query);
        return new Planner().plan(GraphVersion.EMPTY, List.of(new SourceFile("w.sql", sql)), PlannerRig.USUAL, 1);
    }

    /** The mean of some epochs, in each of which a row comes, changes or goes, at a random place. */
    static long rowsOfAWrite(String query, int rows) {
        Plan plan = plan(query);
        Catalog.Writable t = plan.next().catalog().tables().get("t");
        Catalog.Writable u = plan.next().catalog().tables().get("u");
        var random = new Random(1);
        try (EngineRig engine = EngineRig.inMemory(1, 2, 1)) {
            engine.fill(plan.transition(), 1);
            Dataflow dataflow = plan.next().dataflow();
            engine.write(
                    dataflow,
                    LongStream.range(0, rows / 10)
                            .mapToObj(id -> period(u, id, 0))
                            .toList());
            for (long from = 0; from < rows; from += 50_000) {
                engine.write(
                        dataflow,
                        LongStream.range(from, Math.min(rows, from + 50_000))
                                .mapToObj(id -> event(t, id, id, random))
                                .toList());
            }
            long before = engine.rowsTouched();
            for (long write = 0; write < WRITES; write++) {
                engine.write(dataflow, List.of(event(t, rows + write, random.nextInt(rows), random)));
                engine.write(dataflow, List.of(event(t, random.nextInt(rows), random.nextInt(rows), random)));
                engine.write(dataflow, List.of(EngineRig.delete(t.store(), (long) random.nextInt(rows))));
                engine.write(dataflow, List.of(period(u, random.nextInt(rows / 10), 1 + write % 5)));
            }
            return (engine.rowsTouched() - before) / (4 * WRITES);
        }
    }

    private static RowChange event(Catalog.Writable t, long id, long minute, Random random) {
        return EngineRig.upsert(t, id, 1L, (long) random.nextInt(10_000_000), at(minute));
    }

    private static RowChange period(Catalog.Writable u, long id, long delay) {
        return EngineRig.upsert(u, id, 1L, at(10 * id + delay), at(10 * id + 10));
    }

    private static Timestamp at(long minute) {
        return new Timestamp(minute * 60_000_000);
    }
}
