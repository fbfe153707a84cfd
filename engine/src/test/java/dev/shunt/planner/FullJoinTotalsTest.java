package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.RandomSizes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Totals of a full join are built, and then gain one more, under writes and while generations end. */
class FullJoinTotalsTest {
    private static final int IDS = 60;
    private static final String TABLES = """
            CREATE TABLE orders (id INT PRIMARY KEY, a INT, b INT);
            CREATE TABLE items (id INT PRIMARY KEY, a INT, b INT);
            CREATE TABLE bills (id INT PRIMARY KEY, a INT, b INT);
            """;
    private static final String SIDES = """
            CREATE MATERIALIZED VIEW sold AS
              SELECT i.id, i.b AS price, o.a % 3 AS kind FROM items i JOIN orders o ON o.id = i.a WHERE o.b > 9 AND i.b > 9;
            CREATE MATERIALIZED VIEW resold AS
              SELECT i.id, again.b AS price, again.a % 3 AS kind
              FROM items i JOIN orders o ON o.id = i.a JOIN orders again ON again.id = o.a;
            CREATE MATERIALIZED VIEW billed AS SELECT a AS id, sum(b) AS amount FROM bills GROUP BY a;
            CREATE MATERIALIZED VIEW large AS SELECT id, b AS amount FROM bills WHERE a > 20;
            """;

    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            true;  count(*) AS n, sum(amount) AS total FROM sold s FULL JOIN billed b ON b.id = s.id
            true;  kind, count(*) AS n, sum(coalesce(price, 0) - amount) AS total FROM sold s FULL JOIN billed b USING (id) GROUP BY kind
            true;  kind, count(*) AS n, sum(amount) AS total FROM resold s FULL JOIN billed b USING (id) GROUP BY kind
            true;  kind, count(amount) AS n FROM large b FULL JOIN sold s ON b.id = s.id GROUP BY kind
            true;  CASE WHEN s.id IS NULL THEN 'x' WHEN b.id IS NULL THEN 'y' END AS k, avg(amount) AS mean FROM sold s FULL JOIN billed b ON b.id = s.id GROUP BY 1
            false; amount % 4 AS k, count(*) AS n FROM sold s FULL JOIN billed b ON b.id = s.id GROUP BY 1
            false; kind, count(*) AS n FROM sold s FULL JOIN billed b ON b.id = s.id AND amount > price GROUP BY kind
            false; kind, count(*) AS n FROM sold s FULL JOIN billed b ON b.id = s.id WHERE price IS DISTINCT FROM 12 GROUP BY kind
            false; kind, count(*) AS n FROM sold s FULL JOIN billed b ON b.id = s.price GROUP BY kind
            false; kind, max(amount) AS most FROM sold s FULL JOIN billed b ON b.id = s.id GROUP BY kind
            """)
    void theUnmatchedRowsAreAllLessTheMatchedWhereTheyFallIntoOneGroup(boolean subtracts, String query)
            throws SQLException {
        try (Connection postgres = Postgres.shared().freshDatabase()) {
            Postgres.execute(postgres, TABLES);
            try (var rig = new PlannerRig(postgres, List.of(new SourceFile("tables.sql", TABLES)))) {
                rig.sized(RandomSizes.of(query.length()));
                rig.failOverBetweenRanges();
                rig.epoch(writes(IDS), 0);

                assertThat(retracts(migrate(rig, query).transition())).isEqualTo(subtracts);
                migrate(rig, query.replaceFirst(" FROM ", ", sum(100 / (amount + 1)) AS more FROM "));
            }
        }
    }

    private Plan migrate(PlannerRig rig, String query) throws SQLException {
        Plan plan = rig.begin(
                List.of(new SourceFile("graph.sql", TABLES + SIDES + "CREATE MATERIALIZED VIEW v AS SELECT " + query)),
                PlannerRig.USUAL);
        for (int epoch = 0; epoch < 12; epoch++) {
            if (epoch == 7) {
                rig.missedEpoch(writes(3), 10);
            } else {
                rig.epoch(writes(3), 10);
            }
        }
        rig.fill();
        rig.epoch(writes(10), 0);
        rig.swap(plan);
        rig.epoch(writes(10), 0);
        rig.verify("after the swap to " + query);
        assertThat(retracts(plan.next().dataflow())).isFalse();
        return plan;
    }

    private static boolean retracts(Dataflow dataflow) {
        return dataflow.stores().stream()
                .anyMatch(store -> store instanceof Store.Groups groups
                        && groups.inputs().stream()
                                .anyMatch(input -> !input.flow().copies().equals(Expression.ONE)));
    }

    /** Replaces about so many rows of each table, and deletes one. */
    private List<PlannerRig.Write> writes(int count) {
        return Stream.of("orders", "items", "bills")
                .flatMap(table -> {
                    int[] ids = random.ints(count, 0, IDS).distinct().toArray();
                    String list = IntStream.of(ids).mapToObj(String::valueOf).collect(Collectors.joining(", "));
                    String rows = IntStream.of(ids)
                            .mapToObj(id -> "(%d, %s, %s)".formatted(id, value(), value()))
                            .collect(Collectors.joining(", "));
                    return Stream.of(
                            new PlannerRig.Write(
                                    table,
                                    "DELETE FROM %s WHERE id IN (%s, %d)".formatted(table, list, random.nextInt(IDS))),
                            new PlannerRig.Write(table, "INSERT INTO %s VALUES %s".formatted(table, rows)));
                })
                .toList();
    }

    private String value() {
        return random.nextInt(15) == 0 ? "NULL" : String.valueOf(random.nextInt(IDS));
    }
}
