package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.planner.wiring.Exclusions;
import dev.shunt.testing.Postgres;
import dev.shunt.testing.RandomSizes;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Chains of edits to the conditions and formulas of a snowflake's dimensions, most of which touch few rows. Patches then start from those
 * rows. They are carried out under writes, while generations end and forks fall behind. {@code -Dshunt.fuzz.patches=N} runs more seeds.
 */
class RandomPatchesTest {
    private static final int EDITS = 5;
    private static final Map<String, Integer> WAYS = new ConcurrentSkipListMap<>();
    private static final String TABLES = """
            CREATE TABLE shops (id INT PRIMARY KEY, a INT, b INT);
            CREATE TABLE orders (id INT PRIMARY KEY, shop INT, a INT, b INT, c INT, d INT);
            CREATE TABLE items (id INT PRIMARY KEY, order_id INT, price INT, size INT, age INT);
            CREATE TABLE notes (id INT PRIMARY KEY, a INT);
            """;
    private static final List<String> VIEWS = List.of(
            "SELECT order_id, count(*) AS n, sum(price) AS total, max(price) AS most FROM sold GROUP BY order_id",
            "SELECT s.shop, sum(s.price * v.n) AS total FROM sold s JOIN v0 v USING (order_id) GROUP BY s.shop",
            "SELECT kind, count(DISTINCT shop) AS shops, min(price) AS least FROM sold GROUP BY kind",
            "SELECT o.kind, count(*) AS n FROM items i LEFT JOIN open o ON o.id = i.order_id GROUP BY o.kind",
            "SELECT price, count(*) AS n FROM items i WHERE NOT EXISTS (SELECT 1 FROM open o WHERE o.id = i.order_id) GROUP BY price",
            "SELECT s.shop, count(n.a) AS n, sum(s.price) AS total FROM sold s FULL JOIN notes n ON n.id = s.id GROUP BY s.shop",
            "SELECT id, rank() OVER (PARTITION BY shop ORDER BY price) AS place, kind FROM sold",
            """
            SELECT o.kind, max(l.id) AS last, sum(CARRIED) AS total FROM (SELECT DISTINCT ON (id / 2) * FROM items ORDER BY id / 2, id) l
            JOIN open o ON o.id = l.order_id GROUP BY o.kind""",
            """
            SELECT o.shop, sum(p.n) AS n FROM (SELECT order_id + 0 AS order_id, price, count(*) AS n FROM noted GROUP BY 1, 2) p
            JOIN open o ON o.id = p.order_id GROUP BY o.shop""",
            "SELECT shop, count(DISTINCT price * kind) AS prices, sum(price * kind) AS total, count(*) AS n FROM sold GROUP BY shop",
            "SELECT o.id, o.kind, v.total FROM open o LEFT JOIN v0 v ON v.order_id = o.id");

    private final List<String> ofOrders = new ArrayList<>(List.of("o.a <> 0"));
    private final List<String> ofNotes = new ArrayList<>();
    private String kind = "CASE WHEN o.b < 10 THEN 1 ELSE 2 END";
    private String carried = "1";
    private Random random = new Random(1);
    private Planner planner = new Planner();

    static IntStream seeds() {
        int first = Integer.getInteger("fuzz.first", 1);
        return IntStream.range(first, first + Integer.getInteger("shunt.fuzz.patches", 6));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyViewStaysEqualToPostgres(int seed) throws SQLException {
        random = new Random(new Random(seed).nextLong());
        List<Integer> views = IntStream.range(0, VIEWS.size())
                .filter(view -> view == 0 || random.nextBoolean())
                .boxed()
                .toList();
        try (Connection postgres = Postgres.shared().freshDatabase();
                PlannerRig rig = start(postgres, views, 300)) {
            rig.sized(RandomSizes.of(seed));
            rig.failOverBetweenRanges();
            for (int link = 1; link <= EDITS; link++) {
                do {
                    edit();
                } while (random.nextInt(4) == 0);
                String moment = "in edit %d, to %s %s %s %s".formatted(link, ofOrders, ofNotes, kind, carried);
                Plan plan = rig.begin(graph(views), random.nextInt(3) == 0 ? PlannerRig.RETAINING : PlannerRig.USUAL);
                reached(plan).forEach(way -> WAYS.merge(way, 1, Integer::sum));
                for (int epoch = random.nextInt(12); epoch > 0; epoch--) {
                    if (random.nextInt(15) == 0) {
                        rig.missedEpoch(writes(300, 3), 40);
                    } else {
                        rig.epoch(writes(300, 3), 40);
                    }
                }
                rig.fill();
                rig.verify("before the swap " + moment);
                rig.swap(plan);
                rig.epoch(List.of(), 0);
                rig.verify("after the swap " + moment);
                rig.epoch(writes(300, 30), 0);
                rig.verify("after more writes " + moment);
                if (random.nextBoolean()) {
                    rig.release();
                }
            }
        }
    }

    private static Stream<String> reached(Plan plan) {
        return plan.transition().stores().stream()
                .flatMap(store -> store instanceof Store.Derived derived
                        ? derived.inputs().stream().map(input -> wayOf(derived, input))
                        : Stream.empty())
                .filter(way -> !way.isEmpty())
                .distinct();
    }

    private static String wayOf(Store.Derived store, StoreInput input) {
        if (input.follows().isPresent()) {
            return store.forkOf().isPresent() ? "a second backfill of a fork" : "a second backfill";
        }
        if (store instanceof Store.Index index
                && index.mostListed().isPresent()
                && store.forkOf().isPresent()) {
            return "forked referrers";
        }
        boolean excludes = store instanceof Store.Index
                && input.flow().columns().size() == store.keyColumns().size()
                && store.partitionWidth() < store.keyColumns().size()
                && Exclusions.areFedBy(input.flow());
        return !excludes
                ? ""
                : store.forkOf().isPresent()
                        ? "forked exclusions"
                        : input.fill().isPresent() ? "new exclusions" : "live exclusions";
    }

    @AfterAll
    static void showWays() {
        System.out.println("Plans that had " + WAYS);
        if (!WAYS.isEmpty()) {
            assertThat(WAYS).containsKeys("new exclusions", "live exclusions");
        }
    }

    /** The random edits are these, so they take the way that this shows. */
    @Test
    void aPatchOfFewOrdersDoesNotScanTheirItems() throws SQLException {
        List<Integer> views = List.of(0, 1, 3, 4, 5);
        int items = 40_000;
        try (Connection postgres = Postgres.shared().freshDatabase();
                PlannerRig rig = start(postgres, views, items)) {
            for (Runnable edit : List.<Runnable>of(
                    () -> ofOrders.add("o.d <> 7"),
                    () -> ofOrders.add("s.b <> 3"),
                    () -> ofOrders.remove("o.d <> 7"))) {
                edit.run();
                Plan plan = rig.begin(graph(views), PlannerRig.USUAL);
                long before = rig.rowsTouched();
                rig.fill();
                assertThat(rig.rowsTouched() - before)
                        .as("scans of the items would take over 12 for each")
                        .isLessThan(5L * items / 2);
                rig.swap(plan);
                rig.epoch(List.of(), 0);
                rig.verify("after " + ofOrders + kind);
            }
        }
    }

    @ParameterizedTest(name = "level {0}")
    @CsvSource({"5,false", "6,true"})
    void aNewConditionKeepsOnlyTheKeysThatFailIt(int featureLevel, boolean excludes) throws SQLException {
        planner = new Planner(() -> featureLevel);
        List<Integer> views = List.of(0, 3, 4);
        int items = 4_000;
        try (Connection postgres = Postgres.shared().freshDatabase();
                PlannerRig rig = start(postgres, views, items)) {
            long before = rig.derivedRows();
            ofOrders.add("o.d <> 7");
            migrate(rig, views);
            assertThat(rig.derivedRows() - before < items / 20).isEqualTo(excludes);

            Plan again = rig.begin(graph(views), PlannerRig.USUAL);
            assertThat(again.transition()).isEqualTo(rig.live().dataflow());
            rig.cancel();

            ofOrders.remove("o.d <> 7");
            migrate(rig, views);
            assertThat(rig.derivedRows()).isEqualTo(before);
        }
    }

    @Test
    void demandReferrersAndCopiesOutlastAnIndexThatIsWidened() throws SQLException {
        List<Integer> views = List.of(7);
        int items = 4_000;
        try (Connection postgres = Postgres.shared().freshDatabase();
                PlannerRig rig = start(postgres, views, items)) {
            carried = "size";
            Plan plan = rig.begin(graph(views), PlannerRig.USUAL);
            rig.epoch(writes(items, 30), 0);
            long written = rig.fill().rowsWrittenByStore().values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            assertThat(reached(plan)).contains("forked referrers");
            assertThat(written)
                    .as("a ranking of all items, and an index of half")
                    .isLessThan(items * 17L / 10);
            rig.swap(plan);
            rig.epoch(writes(items, 300), 0);
            rig.verify("after more writes");
        }
    }

    @Test
    void exclusionsOutlastAWiderTypeOfTheirColumn() throws SQLException {
        List<Integer> views = List.of(0, 3);
        try (Connection postgres = Postgres.shared().freshDatabase();
                PlannerRig rig = start(postgres, views, 400)) {
            ofOrders.add("o.d < 90");
            migrate(rig, views);
            SourceFile narrow = graph(views).getFirst();

            Plan plan = rig.begin(
                    List.of(new SourceFile(narrow.path(), narrow.text().replace("d INT)", "d BIGINT)"))),
                    PlannerRig.USUAL);

            assertThat(plan.transition().fills()).isEmpty();
            rig.swap(plan);
            rig.mirror("ALTER TABLE orders ALTER d TYPE BIGINT; UPDATE orders SET d = d + 4294967296 WHERE id % 3 = 0");
            rig.verify("with values that the old type could not hold");
        }
    }

    private void migrate(PlannerRig rig, List<Integer> views) throws SQLException {
        Plan plan = rig.begin(graph(views), PlannerRig.USUAL);
        rig.fill();
        rig.swap(plan);
        rig.epoch(List.of(), 0);
        rig.verify("after " + ofOrders);
    }

    @Test
    void aBoundOfACaseThatMovesBehindALeftJoinIsFoundInTheOrders() throws SQLException {
        int items = 40_000;
        try (Connection postgres = Postgres.shared().freshDatabase();
                PlannerRig rig = start(postgres, List.of(3), items)) {
            kind = "CASE WHEN o.b < 11 THEN 1 ELSE 2 END";
            Plan plan = rig.begin(graph(List.of(3)), PlannerRig.USUAL);
            long before = rig.rowsTouched();
            rig.fill();
            assertThat(rig.rowsTouched() - before)
                    .as("a scan of the items would take over 2 for each")
                    .isLessThan(3L * items / 2);
            rig.swap(plan);
            rig.epoch(List.of(), 0);
            rig.verify("after the patch");
        }
    }

    private PlannerRig start(Connection postgres, List<Integer> views, int items) throws SQLException {
        Postgres.execute(postgres, TABLES);
        var rig = new PlannerRig(postgres, List.of(new SourceFile("tables.sql", TABLES)), planner);
        rig.epoch(writes(items, items), 0);
        Plan plan = rig.begin(graph(views), PlannerRig.USUAL);
        rig.fill();
        rig.swap(plan);
        return rig;
    }

    private void edit() {
        boolean notes = random.nextInt(5) == 0;
        List<String> conditions = notes ? ofNotes : ofOrders;
        switch (random.nextInt(7)) {
            case 2 -> carried = pick("price", "size", "age", "size + age");
            case 0 ->
                kind = "CASE WHEN o.%s < %d THEN 1 ELSE 2 END".formatted(pick("b", "b", "c"), random.nextInt(9, 13));
            case 1 -> conditions.removeIf(_ -> random.nextBoolean());
            default -> conditions.add(condition(!notes ? pick("o.a", "o.b", "o.c", "o.d", "s.a", "s.b") : "n.a"));
        }
    }

    private String condition(String column) {
        return pick("%s <> %d", "%s <> %d", "%s IS DISTINCT FROM %d", "%s > %d", "coalesce(%s, 0) <> %d")
                .formatted(column, random.nextInt(4));
    }

    private String pick(String... options) {
        return options[random.nextInt(options.length)];
    }

    private List<SourceFile> graph(List<Integer> views) {
        String staging = """
                CREATE MATERIALIZED VIEW open AS
                  SELECT o.id, o.shop, %s AS kind FROM orders o JOIN shops s ON s.id = o.shop WHERE %s;
                CREATE MATERIALIZED VIEW noted AS SELECT i.* FROM items i JOIN notes n ON n.id = i.id WHERE %s;
                CREATE MATERIALIZED VIEW sold AS SELECT i.*, o.shop, o.kind FROM items i JOIN open o ON o.id = i.order_id;
                """.formatted(kind, all(ofOrders), all(ofNotes));
        return List.of(new SourceFile(
                "graph.sql",
                TABLES
                        + staging
                        + views.stream()
                                .map(view -> "CREATE MATERIALIZED VIEW v%d AS %s;\n"
                                        .formatted(view, VIEWS.get(view).replace("CARRIED", carried)))
                                .collect(Collectors.joining())));
    }

    private static String all(List<String> conditions) {
        return conditions.isEmpty() ? "TRUE" : String.join(" AND ", conditions);
    }

    /** Replaces about so many rows of each table, and deletes one. An order has four items, and a shop a few orders. */
    private List<PlannerRig.Write> writes(int items, int count) {
        var writes = new ArrayList<PlannerRig.Write>();
        replace(writes, "shops", items / 12, count, 100, 100);
        replace(writes, "orders", items / 4, count, items / 12, 100, 100, 100, 100);
        replace(writes, "items", items, count, items / 4, 30, 9, 9);
        replace(writes, "notes", items, count, 100);
        return writes;
    }

    private void replace(List<PlannerRig.Write> writes, String table, int ids, int count, int... bounds) {
        List<Integer> keys = (count >= ids ? IntStream.range(0, ids) : random.ints(count, 0, ids))
                .distinct()
                .boxed()
                .toList();
        String list = keys.stream().map(String::valueOf).collect(Collectors.joining(", "));
        writes.add(new PlannerRig.Write(
                table, "DELETE FROM %s WHERE id IN (%s, %d)".formatted(table, list, random.nextInt(ids))));
        String rows = keys.stream()
                .map(id -> IntStream.of(bounds)
                        .mapToObj(bound -> random.nextInt(100) == 0 ? "NULL" : String.valueOf(random.nextInt(bound)))
                        .collect(Collectors.joining(", ", "(" + id + ", ", ")")))
                .collect(Collectors.joining(", "));
        writes.add(new PlannerRig.Write(table, "INSERT INTO %s VALUES %s".formatted(table, rows)));
    }
}
