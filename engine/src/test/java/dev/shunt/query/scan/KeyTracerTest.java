package dev.shunt.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Precautions;
import dev.shunt.planner.Rebuild;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.query.QueryRunner;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.MemorySnapshot;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lookups in views that are spread by a join key, and not by the column that is asked for. */
class KeyTracerTest {
    private static final int SALES = 3_000;
    private static final int SHOPS = 40;
    private static final String TABLES = """
            CREATE TABLE sales (id INT PRIMARY KEY, shop INT, item INT);
            CREATE TABLE shops (shop INT PRIMARY KEY, town INT);
            CREATE TABLE items (item INT PRIMARY KEY, brand INT);
            """;

    private final List<Object> prefixesAsked = new ArrayList<>();
    private Optional<Freeze> freeze = Optional.empty();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id, town FROM sales JOIN shops USING (shop)                                              | true
            SELECT id, town FROM sales LEFT JOIN shops USING (shop)                                         | true
            SELECT id, town FROM sales RIGHT JOIN shops USING (shop)                                        | true
            SELECT id, town FROM sales FULL JOIN shops USING (shop)                                         | true
            SELECT id, town, brand FROM sales JOIN shops USING (shop) LEFT JOIN items USING (item)          | true
            SELECT id FROM sales WHERE NOT EXISTS (SELECT 1 FROM shops WHERE shops.shop = sales.shop)       | true
            SELECT id, town FROM (SELECT id, shop, count(*) FROM sales GROUP BY id) s JOIN shops USING (shop) | true
            SELECT shop * 2 + item AS id, rank() OVER (PARTITION BY item + 2 * shop ORDER BY id) FROM sales | true
            SELECT id % 100 AS id, sum(item) OVER (PARTITION BY id % 100 ORDER BY id) FROM sales            | true
            SELECT id % 100 AS id, rank() OVER (PARTITION BY id % 4 ORDER BY item) FROM sales               | false
            SELECT COALESCE(id, 7) AS id, town FROM shops LEFT JOIN sales USING (shop)                      | false
            SELECT id % 100 AS id, town FROM sales JOIN shops USING (shop)                                  | false
            """)
    void giveTheSameRowsAsAScanWithoutAskingEveryShard(String view, boolean isKey) {
        lookUpById(view, isKey, Precautions.NONE);
        lookUpById(view, isKey, Precautions.ONLY_INDEXES);
    }

    /** Shop 100 has 2 sales, shop 7 has dozens, and shop 9 has so many that they are only marked. Shop 2 is unknown, and 44 has none. */
    @ParameterizedTest
    @CsvSource({"sales.shop, JOIN", "shops.shop, LEFT JOIN", "shop, FULL JOIN"})
    void aReadByAForeignKeyScansNoFactsUnlessTheKeyIsHot(String column, String join) {
        String view = "CREATE VIEW v AS SELECT %s, id, town FROM sales %s shops USING (shop)".formatted(column, join);
        Plan plan = new Planner()
                .plan(
                        GraphVersion.EMPTY,
                        List.of(new SourceFile("graph.sql", TABLES + view)),
                        new PlanOptions(false, false, false, Optional.empty()),
                        1);
        Catalog catalog = plan.next().catalog();
        try (EngineRig rig = EngineRig.inMemory(2, 4, 1)) {
            rig.fill(plan.transition(), 1_000);
            var rows = new ArrayList<>(rows(catalog));
            rows.add(EngineRig.upsert(catalog.tables().get("shops"), 100L, 1L));
            for (long id = SALES; id < 2 * SALES; id++) {
                rows.add(EngineRig.upsert(catalog.tables().get("sales"), id, id < SALES + 2 ? 100L : 9L, 0L));
            }
            rig.write(plan.next().dataflow(), rows);
            List<List<String>> all = query(rig, catalog, "SELECT * FROM v");
            for (int shop : List.of(100, 7, 9, 2, 44)) {
                prefixesAsked.clear();
                assertThat(query(rig, catalog, "SELECT * FROM v WHERE shop = " + shop))
                        .containsExactlyInAnyOrderElementsOf(all.stream()
                                .filter(row -> Integer.toString(shop).equals(row.getFirst()))
                                .toList());
                assertThat(prefixesAsked.contains(List.of()))
                        .as("whether all shards were asked for shop %d", shop)
                        .isEqualTo(shop < SHOPS);
            }

            // Only a scan would find a sale that the referrers have missed.
            var dataflow = new Dataflow(plan.next().dataflow().stores().stream()
                    .map(KeyTracerTest::unfedIfReferrers)
                    .toList());
            rig.write(
                    dataflow,
                    List.of(
                            EngineRig.upsert(catalog.tables().get("sales"), -7L, 7L, 0L),
                            EngineRig.upsert(catalog.tables().get("sales"), -9L, 9L, 0L)));
            assertThat(query(rig, catalog, "SELECT * FROM v WHERE shop = 7 AND id + 0 < 0"))
                    .isEmpty();
            assertThat(query(rig, catalog, "SELECT * FROM v WHERE shop = 9 AND id + 0 < 0"))
                    .hasSize(1);
        }
    }

    private static Store unfedIfReferrers(Store store) {
        if (!(store instanceof Store.Index index) || index.mostListed().isEmpty()) {
            return store;
        }
        Flow fed = index.inputs().getFirst().flow();
        var nothing = new StoreInput(
                new Flow(fed.source(), Expression.FALSE, fed.columns(), fed.copies()), List.of(), OptionalInt.empty());
        return Stores.like(index, index.id(), List.of(nothing), Optional.empty());
    }

    private void lookUpById(String view, boolean isKey, Precautions layout) {
        var file = new SourceFile("graph.sql", TABLES + "CREATE MATERIALIZED VIEW v AS " + view);
        Plan plan = new Planner()
                .taking(layout)
                .plan(GraphVersion.EMPTY, List.of(file), new PlanOptions(false, false, false, Optional.empty()), 1);
        Catalog catalog = plan.next().catalog();
        try (EngineRig rig = EngineRig.inMemory(2, 4, 1)) {
            rig.fill(plan.transition(), 1_000);
            rig.write(plan.next().dataflow(), rows(catalog));
            List<List<String>> all = query(rig, catalog, "SELECT * FROM v");

            for (int id : List.of(1, 7, 11, 37, SALES + 1)) {
                prefixesAsked.clear();
                List<List<String>> found = query(rig, catalog, "SELECT * FROM v WHERE id = " + id);

                assertThat(found)
                        .containsExactlyInAnyOrderElementsOf(all.stream()
                                .filter(row -> Integer.toString(id).equals(row.getFirst()))
                                .toList());
                assertThat(prefixesAsked.contains(List.of()))
                        .as("whether all shards were asked, in %s", prefixesAsked)
                        .isNotEqualTo(isKey);
            }
        }
    }

    @Test
    void findTheRowsOfAFrozenViewThatItsInputsHaveSinceLost() {
        String sql = TABLES
                + "CREATE MATERIALIZED VIEW v AS SELECT id, n FROM sales JOIN (SELECT shop, count(*) AS n FROM sales GROUP BY shop) s USING (shop)";
        var options = new PlanOptions(false, true, false, Optional.empty());
        Plan live = new Planner().plan(GraphVersion.EMPTY, List.of(new SourceFile("graph.sql", sql)), options, 1);
        var edited = new SourceFile(
                "graph.sql", sql.replace("SELECT shop,", "SELECT item AS shop,").replace("BY shop", "BY item"));
        Plan plan = new Planner().plan(live.next(), List.of(edited), options, live.nextFreeNumber());
        Rebuild rebuild = plan.rebuild().orElseThrow();
        Catalog catalog = live.next().catalog();
        try (EngineRig rig = EngineRig.inMemory(2, 4, 1)) {
            rig.fill(live.transition(), 1_000);
            rig.write(live.next().dataflow(), rows(catalog));
            List<List<String>> before = query(rig, catalog, "SELECT * FROM v WHERE id = 7");
            rig.write(
                    plan.transition(),
                    List.of(EngineRig.delete(catalog.tables().get("sales").store(), 7L)));

            freeze = Optional.of(new Freeze(CommitPoint.START, rebuild.views(), rebuild.images(), 0));
            assertThat(query(rig, catalog, "SELECT * FROM v WHERE id = 7"))
                    .hasSize(1)
                    .isEqualTo(before);
        }
    }

    /** Some sales have no shop or an unknown one, and some shops have no sales. */
    private static List<RowChange> rows(Catalog catalog) {
        var rows = new ArrayList<RowChange>();
        for (long id = 0; id < SALES; id++) {
            rows.add(EngineRig.upsert(catalog.tables().get("sales"), id, id % 97 == 11 ? null : id % SHOPS, id % 61));
        }
        for (long key = 5; key < SHOPS + 5; key++) {
            rows.add(EngineRig.upsert(catalog.tables().get("shops"), key, key % 3));
            rows.add(EngineRig.upsert(catalog.tables().get("items"), key, key % 4));
        }
        return rows;
    }

    private List<List<String>> query(EngineRig rig, Catalog catalog, String sql) {
        try (Snapshot snapshot = rig.snapshot(catalog, freeze)) {
            var query = (BoundStatement.Query) StatementBinder.bind(sql, catalog, List.of());
            return MemorySnapshot.text(new QueryRunner().run(query.rows(), List.of(), watched(snapshot)));
        }
    }

    private Snapshot watched(Snapshot snapshot) {
        return (Snapshot) Proxy.newProxyInstance(
                Snapshot.class.getClassLoader(), new Class<?>[] {Snapshot.class}, (_, method, arguments) -> {
                    if (method.getName().equals("scan")) {
                        prefixesAsked.add(arguments[1]);
                    }
                    return method.invoke(snapshot, arguments);
                });
    }
}
