package dev.shunt.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.MemorySnapshot;
import dev.shunt.value.Date;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries of which the shards do a part, against the same over plain lists, which know nothing of key order or ranges. */
class ShardWorkTest {
    private static final int ROWS = 12_000;
    private static final String TABLES = """
            CREATE TABLE sales (id BIGINT PRIMARY KEY, shop INT, day DATE, amount NUMERIC(8, 2));
            CREATE TABLE lines (name TEXT, line INT, units INT, PRIMARY KEY (name, line));
            """;
    private static final String DAILY = "SELECT day, sum(amount) AS total FROM sales GROUP BY day";

    private static EngineRig rig;
    private static Catalog catalog;
    private static final MemorySnapshot LISTS = new MemorySnapshot();

    @BeforeAll
    static void load() {
        var file = new SourceFile("graph.sql", TABLES + "CREATE MATERIALIZED VIEW daily AS " + DAILY);
        Plan plan = new Planner()
                .plan(GraphVersion.EMPTY, List.of(file), new PlanOptions(false, false, false, Optional.empty()), 1);
        catalog = plan.next().catalog();
        rig = EngineRig.inMemory(2, 3, 1);
        rig.fill(plan.transition(), 1_000);
        Map<String, LongFunction<Object[]>> rowsByTable = Map.of(
                "sales",
                        i -> new Object[] {
                            (i - 500) * (i % 2 == 0 ? 1 : 1_000_003L * ROWS),
                            i % 13 == 0 ? null : i % 7,
                            i % 101 == 0 ? null : new Date((int) (i % 400)),
                            BigDecimal.valueOf(i % 977, 2)
                        },
                "lines", i -> new Object[] {"a long shared start " + i % 5, i, i % 9});
        rowsByTable.forEach((name, row) -> {
            Catalog.Writable table = catalog.tables().get(name);
            List<Object[]> rows = LongStream.range(0, ROWS).mapToObj(row).toList();
            rig.write(
                    plan.next().dataflow(),
                    rows.stream().map(values -> EngineRig.upsert(table, values)).toList());
            LISTS.put(table.definition(), rows);
        });
    }

    @AfterAll
    static void close() {
        rig.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT * FROM sales ORDER BY id LIMIT 20                                            | 20 rows, as they are stored
            SELECT * FROM sales ORDER BY id DESC LIMIT 20 OFFSET 3                              | 23 rows, by descending key
            SELECT * FROM sales ORDER BY id DESC LIMIT 20000                                    | by descending key
            SELECT id, 1 / (amount + 1) FROM sales WHERE amount = 3 ORDER BY id DESC LIMIT 9    | by descending key
            SELECT id FROM sales WHERE id < 700 ORDER BY id DESC LIMIT 200                      | a range of keys
            SELECT id FROM sales WHERE id <= 700 AND -4 < id ORDER BY id DESC LIMIT 2000        | a range of keys
            SELECT id FROM sales WHERE id >= 700 AND id < 700 ORDER BY id DESC LIMIT 2          | a range of keys
            SELECT id FROM sales WHERE id BETWEEN -2.5 AND 64 ORDER BY id                       | a range of keys
            SELECT id FROM sales ORDER BY -id LIMIT 5                                           | after sorting
            SELECT * FROM lines ORDER BY name DESC, line DESC LIMIT 3000                        | by descending key
            SELECT * FROM lines ORDER BY name DESC, line LIMIT 30                               | by descending key
            SELECT CASE WHEN shop = 3 THEN id END AS c FROM sales ORDER BY c LIMIT 30           | after sorting
            SELECT * FROM lines ORDER BY line DESC LIMIT 30                                     | after sorting
            SELECT * FROM lines WHERE name = 'a long shared start 3' AND line > 50 ORDER BY line DESC LIMIT 30 | by descending key
            SELECT * FROM lines WHERE name IN ('a long shared start 3', 'a long shared start 1') ORDER BY line LIMIT 9 | as they are stored
            SELECT count(*) FROM lines WHERE name > 'a long shared start 2' AND line < 90       | a range of keys
            SELECT * FROM daily ORDER BY day DESC LIMIT 40                                      | by descending key
            SELECT * FROM daily ORDER BY day DESC NULLS LAST LIMIT 40                           | after sorting
            SELECT * FROM daily WHERE day > '1971-01-30' ORDER BY day LIMIT 400                 | a range of keys
            SELECT * FROM daily ORDER BY total DESC, day LIMIT 10                               | after sorting
            SELECT shop, count(*), avg(amount), min(day), sum(id) FROM sales GROUP BY 1 ORDER BY 1 | partial aggregate
            SELECT count(*), sum(n) FROM (SELECT line % 9000, count(*) AS n FROM lines GROUP BY 1) g | partial aggregate
            SELECT shop, day, count(shop), sum(amount) FILTER (WHERE id > 0) FROM sales GROUP BY 1, 2 ORDER BY 1, 2 | partial aggregate
            SELECT sum(CASE WHEN id > 0 THEN 900000000000000000 END), sum(coalesce(shop, amount)), max(amount) FROM sales | partial aggregate
            SELECT units, min(name), bool_and(line > 3), bool_or(line < 3) FROM lines GROUP BY 1 ORDER BY 1 | partial aggregate
            SELECT DISTINCT name FROM lines WHERE units > 4 ORDER BY 1                          | partial aggregate
            SELECT * FROM sales ORDER BY shop DESC, id LIMIT 400                                | after sorting
            SELECT * FROM sales ORDER BY day NULLS FIRST, amount, id LIMIT 60                   | after sorting
            SELECT * FROM lines ORDER BY upper(name) DESC, units, line LIMIT 7                  | after sorting
            SELECT count(*) FROM lines WHERE length(repeat(name, 100 * units)) > 5000           | partial aggregate
            SELECT count(*), avg(units) FROM lines WHERE name = 'a' AND name = 'b'              | Aggregate
            """)
    void answersAreTheSameAndExplainSaysWhatIsDone(String sql, String explained) {
        String overLists = sql.replace("FROM daily", "FROM (" + DAILY + ") daily");
        try (Snapshot shards = rig.snapshot(catalog, Optional.empty())) {
            assertThat(MemorySnapshot.text(new QueryRunner().run(bind(sql), List.of(), shards)))
                    .isEqualTo(LISTS.query(bind(overLists)));
            assertThat(String.join("\n", new QueryRunner().explain(bind(sql), List.of(), shards)))
                    .contains(explained);
        }
    }

    private static Relation bind(String sql) {
        return ((BoundStatement.Query) StatementBinder.bind(sql, catalog, List.of())).rows();
    }
}
