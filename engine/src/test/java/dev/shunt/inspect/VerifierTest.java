package dev.shunt.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.inspect.Inspection.Example;
import dev.shunt.inspect.Inspection.Finding;
import dev.shunt.inspect.Inspection.Request;
import dev.shunt.inspect.Inspection.RowCounts;
import dev.shunt.inspect.Inspection.Verdict;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.SetAsidePlanning;
import dev.shunt.planner.wiring.Stores;
import dev.shunt.query.QueryRunner;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.query.spill.Spill;
import dev.shunt.query.spill.SpillSpace;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.GraphReader;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.MemorySnapshot;
import dev.shunt.value.RowCursor;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VerifierTest {
    private static final int SALES = 6_000;
    private static final String TABLES = """
            CREATE TABLE sales (id INT PRIMARY KEY, shop INT, amount INT, weight DOUBLE PRECISION);
            CREATE TABLE shops (shop INT PRIMARY KEY, town TEXT);
            """;

    @TempDir
    Path folder;

    private final EngineRig rig = EngineRig.inMemory(2, 4, 1);
    private GraphVersion live;
    private ViewDefinition view;

    @AfterEach
    void close() {
        rig.close();
    }

    /** The allowance is far too small for any of these without the disk. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, town, amount FROM sales LEFT JOIN shops ON sales.shop = shops.shop / 2",
                "SELECT shop, sum(amount), avg(weight) FROM sales GROUP BY shop",
                "SELECT town, count(DISTINCT amount) FROM sales JOIN shops USING (shop) GROUP BY town",
                "SELECT id, amount, rank() OVER (PARTITION BY shop ORDER BY amount) FROM sales",
                "SELECT amount FROM sales EXCEPT ALL SELECT shop FROM shops"
            })
    void passesASoundViewAndCatchesAChangeThatTheEngineMissedUntilItIsRebuilt(String query) {
        assertIsCaughtUntilRebuilt(query, () -> List.of(sale(7, 1_000_000, 8), sale(SALES + 1, 2_000_000, 8)));
    }

    /** Such a view reads the sales themselves, so only its copy of the towns can fall behind. */
    @Test
    void soItDoesWithALookup() {
        assertIsCaughtUntilRebuilt(
                "SELECT id, town, amount FROM sales LEFT JOIN shops USING (shop)",
                () -> List.of(EngineRig.upsert(live.catalog().tables().get("shops"), 9L, "elsewhere")));
    }

    private void assertIsCaughtUntilRebuilt(String query, Supplier<List<RowChange>> missed) {
        define(query);
        assertThat(verify(1).verdict()).isEqualTo(Verdict.SAME);

        writeUnseen(missed.get());

        assertThat(verify(1).verdict()).isEqualTo(Verdict.DIFFERENT);

        rebuild();
        assertThat(verify(1).verdict()).isEqualTo(Verdict.SAME);
    }

    @Test
    void namesTheRowsThatDiffer() {
        define("SELECT shop, sum(amount) FROM sales GROUP BY shop");
        writeUnseen(List.of(sale(7, 10, 7)));

        RowCounts rows = verify(1).rows();

        assertThat(rows.compared()).isEqualTo(SALES / 2);
        assertThat(rows.examples())
                .containsExactly(
                        new Example(1, List.of(Optional.of("7"), Optional.of("3014"))),
                        new Example(-1, List.of(Optional.of("7"), Optional.of("3017"))));
    }

    @Test
    void aSampleReadsItsShareAndSeesWidespreadDamage() {
        define("SELECT shop, sum(amount) FROM sales GROUP BY shop");
        assertThat(verify(0.1))
                .returns(Verdict.SAME, Finding::verdict)
                .matches(finding -> Math.abs(finding.rows().compared() - 300) < 75);

        writeUnseen(
                IntStream.range(0, SALES / 10).mapToObj(id -> sale(id, -1, id)).toList());

        assertThat(verify(0.1).rows().onlyInFirst()).isBetween(30L, 100L);
    }

    @Test
    void aViewWhoseOrderLeavesAChoiceIsNotCalledWrong() {
        define("SELECT id, row_number() OVER (PARTITION BY id % 100 ORDER BY id % 3) FROM sales");

        assertThat(verify(1))
                .returns(Verdict.UNDECIDED, Finding::verdict)
                .matches(finding -> finding.note().contains("ties"));
    }

    @Test
    void aSampleWithoutARowDoesNotPassForTheView() {
        define("SELECT shop, sum(amount) FROM sales WHERE shop < 9 GROUP BY shop");
        writeUnseen(List.of(sale(7, 10, 7)));

        assertThat(verify(1e-6)).returns(Verdict.DIFFERENT, Finding::verdict);
    }

    @Test
    void aViewThatShowsOneOfSomeEqualValuesIsNotCalledWrong() {
        define("""
                SELECT shop, jsonb_build_object('least', min(span), 'most', max(span)) AS ends
                FROM (SELECT shop, CASE WHEN amount % 7 < 3 THEN INTERVAL '1 day' ELSE INTERVAL '24 hours' END AS span FROM sales) s
                GROUP BY shop""");

        assertThat(verify(1))
                .returns(Verdict.UNDECIDED, Finding::verdict)
                .matches(finding -> finding.note().contains("equal values"));
    }

    @Test
    void butItIsIfNoneOfThoseLookDifferent() {
        assertIsCaughtUntilRebuilt(
                "SELECT shop, max(round(amount, amount % 7))::text AS top FROM sales GROUP BY shop",
                () -> List.of(sale(7, 1_000_000, 8)));
    }

    private void define(String query) {
        List<SourceFile> sources =
                List.of(new SourceFile("graph.sql", TABLES + "CREATE MATERIALIZED VIEW v AS " + query));
        Plan plan = new Planner()
                .plan(GraphVersion.EMPTY, sources, new PlanOptions(false, false, false, Optional.empty()), 1);
        live = plan.next();
        view = new GraphReader().read(sources).views().getFirst();
        rig.fill(plan.transition(), 1_000);
        rig.write(
                live.dataflow(),
                IntStream.range(0, SALES)
                        .mapToObj(id -> sale(id, id, id % (SALES / 2)))
                        .toList());
        rig.write(
                live.dataflow(),
                LongStream.range(0, SALES / 3)
                        .mapToObj(shop ->
                                EngineRig.upsert(live.catalog().tables().get("shops"), shop, "town " + shop % 500))
                        .toList());
    }

    @Test
    void itsQueriesLetNoFilterNarrowAScan() {
        var table = new MemorySnapshot()
                .put(
                        new GraphReader()
                                .read(List.of(new SourceFile("graph.sql", TABLES))).tables().stream()
                                        .filter(each -> each.name().equals("shops"))
                                        .findFirst()
                                        .orElseThrow(),
                        List.of(new Object[] {1L, "Ulm"}, new Object[] {2L, "Bonn"}));
        var query = (BoundStatement.Query)
                StatementBinder.bind("SELECT town FROM shops WHERE shop = 2", table.catalog(), List.of());

        RowCursor rows = QueryRunner.spillingTo(new SpillSpace(folder)).run(query.rows(), List.of(), table);

        assertThat(MemorySnapshot.text(rows)).containsExactly(List.of("Bonn"));
        assertThat(table.prefixesAsked()).containsExactly(List.of());
    }

    private void rebuild() {
        PlanOptions options = new PlanOptions(false, false, false, Optional.empty()).rebuilding(List.of("v"));
        Plan plan =
                new SetAsidePlanning(new Planner(), live, List.of()).plan(live.sources(), options, 1_000, List.of());
        live = plan.next();
        rig.fill(plan.transition(), 1_000);
        rig.write(live.dataflow(), List.of());
    }

    private RowChange sale(long id, long amount, long shop) {
        return EngineRig.upsert(live.catalog().tables().get("sales"), id, shop, amount, id / 7.0);
    }

    /** Plants damage: the tables change, while every other store keeps its rows and is fed nothing. */
    private void writeUnseen(List<RowChange> changes) {
        rig.write(
                new Dataflow(live.dataflow().stores().stream()
                        .map(VerifierTest::starved)
                        .toList()),
                changes);
        rig.write(live.dataflow(), List.of());
    }

    private static Store starved(Store store) {
        if (!(store instanceof Store.Derived derived)) {
            return store;
        }
        return Stores.like(
                derived,
                store.id(),
                derived.inputs().stream()
                        .map(input -> new StoreInput(
                                new Flow(
                                        input.flow().source(),
                                        Expression.FALSE,
                                        input.flow().columns(),
                                        input.flow().copies()),
                                input.accumulators(),
                                input.fill()))
                        .toList(),
                derived.forkOf());
    }

    private Finding verify(double share) {
        var space = new SpillSpace(folder);
        var memory = new MemoryAllowance(300 << 10);
        try (Snapshot snapshot = rig.snapshot(live.catalog())) {
            return new Verifier(new QueryRunner(memory, Optional.of(new Spill(space, 40))), snapshot)
                    .verify(view, new Request("v", share, 1, 10));
        } finally {
            assertThat(List.of(space.heldBytes(), memory.usedBytes())).containsOnly(0L);
            assertThat(folder).isEmptyDirectory();
        }
    }
}
