package dev.shunt.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Rebuild;
import dev.shunt.query.QueryRunner;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.MemorySnapshot;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
            SELECT COALESCE(id, 7) AS id, town FROM shops LEFT JOIN sales USING (shop)                      | false
            SELECT id % 100 AS id, town FROM sales JOIN shops USING (shop)                                  | false
            """)
    void giveTheSameRowsAsAScanWithoutAskingEveryShard(String view, boolean isKey) {
        var file = new SourceFile("graph.sql", TABLES + "CREATE MATERIALIZED VIEW v AS " + view);
        Plan plan = new Planner()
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
