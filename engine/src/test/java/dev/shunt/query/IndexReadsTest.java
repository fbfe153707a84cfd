package dev.shunt.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.FlowReader;
import dev.shunt.engine.PreparedFlow;
import dev.shunt.engine.ScannedRows;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.MemorySnapshot;
import dev.shunt.topology.ShardId;
import dev.shunt.value.Date;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Indexes on many shards, with a hot value. Answers are compared with those over plain lists. */
class IndexReadsTest {
    private static final int ROWS = 12_000;
    private static final int SHARDS = 40;
    private static final String GRAPH = """
            CREATE TABLE sales (id BIGINT PRIMARY KEY, shop INT, day DATE, amount NUMERIC(8, 2), code TEXT, paid BOOLEAN, score REAL);
            CREATE INDEX by_shop ON sales (shop, day DESC);
            CREATE INDEX by_day ON sales (day NULLS FIRST) INCLUDE (amount);
            CREATE INDEX by_code ON sales (lower(code) DESC) WITH (spread = 1);
            CREATE INDEX large ON sales (amount) WHERE amount > 5;
            CREATE INDEX ON sales (paid, score);
            """;

    private static final MemorySnapshot LISTS = new MemorySnapshot();
    private static EngineRig rig;
    private static Catalog catalog;

    @BeforeAll
    static void load() {
        Plan plan = new Planner()
                .plan(
                        GraphVersion.EMPTY,
                        List.of(new SourceFile("graph.sql", GRAPH)),
                        new PlanOptions(false, false, false, Optional.empty()),
                        1);
        catalog = plan.next().catalog();
        rig = EngineRig.inMemory(2, SHARDS, 1);
        rig.fill(plan.transition(), 1_000);
        Catalog.Writable table = catalog.tables().get("sales");
        List<Object[]> rows = LongStream.range(0, ROWS)
                .mapToObj(i -> new Object[] {
                    i,
                    i % 13 == 0 ? null : i % 2 * (i % 50),
                    i % 101 == 0 ? null : new Date((int) (i % 397)),
                    BigDecimal.valueOf(i % 977, 2),
                    "Code" + i % 120,
                    i % 3 == 0,
                    ValueText.parse((i % 89 - 44) + ".5", Type.of(Type.Kind.REAL))
                })
                .toList();
        rig.write(
                plan.next().dataflow(),
                rows.stream().map(values -> EngineRig.upsert(table, values)).toList());
        LISTS.put(table.definition(), rows);
    }

    @AfterAll
    static void close() {
        rig.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            * FROM sales WHERE shop = 0 ORDER BY day DESC, id DESC LIMIT 50                    | first 14 rows, as they are stored
            * FROM sales WHERE shop = 0 ORDER BY day, id LIMIT 50 OFFSET 7                     | by descending key
            * FROM sales WHERE shop = 0 ORDER BY day DESC, amount, id LIMIT 500                | using by_shop
            * FROM sales WHERE shop IN (0, 7, 9) ORDER BY day DESC, id LIMIT 80                | by_shop on sales (lookups by key: 3)
            * FROM sales WHERE shop IS NULL AND day IS NULL ORDER BY id                        | by_shop on sales (lookups by key: 1)
            * FROM sales WHERE shop = 0 AND (day, id) < ('1970-05-01', 6000) ORDER BY day DESC, id DESC LIMIT 50 | by_shop on sales (a range
            * FROM sales WHERE shop = 7 AND id = 7                                             | Scan on sales
            id, amount FROM sales ORDER BY day DESC NULLS LAST, id LIMIT 50                    | using by_day
            id, amount FROM sales ORDER BY day DESC, id LIMIT 50                               | Scan on sales
            id, code FROM sales WHERE day = '1970-02-01' ORDER BY id                           | Scan on sales
            count(*) FROM sales WHERE lower(code) LIKE 'code1%'                                | by_code on sales (a range
            id FROM sales ORDER BY lower(code) DESC, id DESC LIMIT 50                          | using by_code
            id FROM sales WHERE amount BETWEEN 6 AND 6.1 ORDER BY id                           | using large
            id FROM sales WHERE amount BETWEEN 5 AND 6.1 ORDER BY id                           | Scan on sales
            id FROM sales WHERE NOT paid AND score < CAST(1.5 AS REAL) ORDER BY score, id LIMIT 200 | using sales_paid_score_idx
            """)
    void answersAreTheSameAndExplainNamesTheIndex(String select, String explained) {
        Relation query = bind("SELECT " + select, List.of());
        try (Snapshot shards = rig.snapshot(catalog)) {
            assertThat(MemorySnapshot.text(new QueryRunner().run(query, List.of(), shards)))
                    .isNotEmpty()
                    .isEqualTo(LISTS.query(query));
            assertThat(String.join("\n", new QueryRunner().explain(query, List.of(), shards)))
                    .contains(explained);
        }
    }

    @Test
    void aParameterOfAnotherTypeFindsItsKey() {
        Relation query = bind("SELECT id FROM sales WHERE amount = $1 + 1", List.of(Type.INT));
        try (Snapshot shards = rig.snapshot(catalog)) {
            assertThat(new QueryRunner().explain(query, List.of(6L), shards))
                    .contains("Index scan using large on sales (lookups by key: 1)");
        }
    }

    @Test
    void aHotValueLiesEvenlyOnTheShardsThatAreAskedForIt() {
        Map<StoreId, Store> stores = rig.dataflow().storesById();
        Flow all = catalog.relations().get("by_shop").flows().getFirst();
        List<MemoryState> states = rig.checkpoint();
        var rowsByShard = new TreeMap<Integer, Integer>();
        for (int shard = 0; shard < SHARDS; shard++) {
            rowsByShard.put(
                    shard,
                    MemorySnapshot.text(new ShardQuery(
                                            new PreparedFlow(all, stores::get),
                                            stores::get,
                                            all,
                                            List.of(0L),
                                            Optional.empty(),
                                            new ScannedRows(),
                                            FlowReader.ROWS_BEFORE_BATCHES)
                                    .open(new ShardId(shard), states.get(shard)))
                            .size());
        }
        rowsByShard.values().removeIf(rows -> rows == 0);
        Store index = stores.get(all.source().stores().findFirst().orElseThrow());
        assertThat(rowsByShard)
                .hasSize(16)
                .containsOnlyKeys(index.shardsOf(List.of(0L), SHARDS).boxed().toList());
        assertThat(rowsByShard.values()).allSatisfy(rows -> assertThat(rows).isBetween(280, 420));
    }

    private static Relation bind(String sql, List<Type> parameters) {
        return ((BoundStatement.Query) StatementBinder.bind(sql, catalog, parameters)).rows();
    }
}
