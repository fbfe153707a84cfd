package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PlanFootprintTest {
    private static final String GRAPH = """
            CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, v INT);
            CREATE MATERIALIZED VIEW by_a AS SELECT a, count(*) AS n FROM t GROUP BY a;
            CREATE MATERIALIZED VIEW by_b AS SELECT b, sum(v) AS s FROM t GROUP BY b;
            CREATE MATERIALIZED VIEW big_a AS SELECT a FROM by_a WHERE n > 10;
            CREATE MATERIALIZED VIEW big_b AS SELECT b FROM by_b WHERE s > 20;
            CREATE MATERIALIZED VIEW summary AS SELECT a FROM big_a UNION ALL SELECT b FROM big_b;
            """;

    private final Planner planner = new Planner();
    private GraphVersion live = GraphVersion.EMPTY;
    private int freeNumber = 1;

    @Test
    void editsOfViewsWithACommonTableAndACommonDescendantDoNotOverlap() {
        makeLive(GRAPH);

        assertThat(overlap(GRAPH.replace("AS n", "AS n, max(v) AS m"), GRAPH.replace("AS s ", "AS s, b > 0 AS d ")))
                .isEmpty();
    }

    @Test
    void aChangeOfWhatTheOtherReadsOverlapsAtAnyDepth() {
        makeLive(GRAPH);
        String newColumn = GRAPH.replace("v INT)", "v INT, w INT)");
        String newReader = GRAPH + "CREATE MATERIALIZED VIEW last AS TABLE summary;";

        assertThat(overlap(newReader, newColumn)).contains("it changes t, which this one reads");
        assertThat(overlap(newColumn, newReader)).contains("it reads t, which this one changes");
    }

    @Test
    void aNewTimeZoneOverlapsAViewThatItHasNotSeen() {
        String graph = GRAPH + """
                CREATE TABLE one (at TIMESTAMPTZ PRIMARY KEY);
                CREATE TABLE other (at TIMESTAMPTZ PRIMARY KEY);
                CREATE MATERIALIZED VIEW days AS SELECT at::date FROM one;
                """;
        makeLive(graph);

        assertThat(overlap(
                        graph + "CREATE MATERIALIZED VIEW other_days AS SELECT at::date FROM other;",
                        graph + "SET TIME ZONE 'Asia/Tokyo';"))
                .contains("it changes time zone, which this one reads");
    }

    @Test
    void unrelatedViewsOverlapIfTheyShareAStoreThatOneChanges() {
        String twins = GRAPH + "CREATE MATERIALIZED VIEW twin AS SELECT a, count(*) AS c FROM t GROUP BY a;";
        makeLive(twins);

        assertThat(overlap(twins.replace("AS n", "AS n, max(v) AS m"), twins.replace("AS c ", "AS renamed ")))
                .contains("one changes stored state that the other uses");
    }

    @Test
    void aViewThatOnlyFollowsAnEditOverlapsOnlyWhatAltersItsOwnInputs() {
        makeLive(GRAPH);
        String reachingSummary = GRAPH.replace("n > 10", "n > 11");

        assertThat(overlap(reachingSummary, GRAPH.replace("AS s ", "AS s, b > 0 AS d ")))
                .isEmpty();
        assertThat(overlap(reachingSummary, GRAPH.replace("s > 20", "s > 21"))).contains("both change summary");
    }

    /** Neither plan lists the reader, and each is right by itself. Both together would give it other rows. */
    @Test
    void twoEditsThatEachLeaveACommonReaderTheSameOverlap() {
        String graph = """
                CREATE TABLE t (id INT PRIMARY KEY, v INT);
                CREATE MATERIALIZED VIEW x AS SELECT id FROM t WHERE v > 5;
                CREATE MATERIALIZED VIEW y AS SELECT id, v FROM t WHERE 5 < v;
                CREATE MATERIALIZED VIEW reader AS SELECT count(*) FROM x JOIN y USING (id);
                """;
        makeLive(graph);
        String one = graph.replace(" WHERE v > 5", "");
        String other = graph.replace(" WHERE 5 < v", "");

        assertThat(plan(one).plan().tables()).extracting(TableChange::name).containsExactly("x");
        assertThat(plan(other).plan().tables()).extracting(TableChange::name).containsExactly("y");
        assertThat(overlap(one, other)).contains("both change an input of reader");
    }

    @Test
    void freeingWhatWasRetainedIsNoOverlapAndSparesWhatTheOtherUses() {
        String graph = GRAPH.replaceAll(".*summary.*", "");
        String regrouped = graph.replace(
                "SELECT a, count(*) AS n FROM t GROUP BY a", "SELECT v AS a, count(*) AS n FROM t GROUP BY v");
        makeLive(graph);
        makeLive(regrouped);
        Rebase backfill = plan(regrouped.replace("AS s ", "AS s, max(v) AS m "));
        Rebase revert = plan(graph);
        assertThat(revert.footprint().overlapWith(backfill.footprint())).isEmpty();

        live = backfill.swappedInto(live, revert.footprint().readStores());
        live = revert.swappedInto(live, Set.of()).released();

        assertThat(live.dataflow().stores())
                .filteredOn(Store.Groups.class::isInstance)
                .hasSize(2);
        assertThat(plan(graph.replace("AS s ", "AS s, max(v) AS m ") + " ")
                        .plan()
                        .tables())
                .isEmpty();
    }

    @Test
    void aRebuildDoesNotDependOnATableForFreeingWhatWasRetainedOfIt() {
        String graph = """
                CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT);
                CREATE TABLE u (id INT PRIMARY KEY, c INT, d INT);
                CREATE MATERIALIZED VIEW of_t AS SELECT count(*) FROM t GROUP BY a;
                CREATE MATERIALIZED VIEW of_u AS SELECT count(*) FROM u GROUP BY c;
                """;
        String regrouped = graph.replace("BY c", "BY d");
        makeLive(graph);
        makeLive(regrouped);

        Rebase rebuild = plan(regrouped.replace("BY a", "BY b"), true);

        assertThat(rebuild.plan().rebuild()).isPresent();
        assertThat(rebuild.footprint().dependsOnAny(storesOf("t"))).isTrue();
        assertThat(rebuild.footprint().dependsOnAny(storesOf("u"))).isFalse();
        // A revert would use what the rebuild frees.
        assertThat(rebuild.footprint().overlapWith(plan(graph).footprint())).isPresent();
    }

    private List<StoreId> storesOf(String table) {
        return live.catalog().relations().get(table).stores().toList();
    }

    private Optional<String> overlap(String one, String other) {
        return plan(one).footprint().overlapWith(plan(other).footprint());
    }

    private void makeLive(String sql) {
        live = plan(sql).plan().next();
    }

    private Rebase plan(String sql) {
        return plan(sql, false);
    }

    private Rebase plan(String sql, boolean allowRebuild) {
        List<SourceFile> files = List.of(new SourceFile("graph.sql", sql));
        Plan plan =
                planner.plan(live, files, new PlanOptions(false, allowRebuild, false, Optional.empty(), 1), freeNumber);
        freeNumber = plan.nextFreeNumber();
        List<DefinitionEdit> edits = new GraphText(live.sources()).editsTo(new GraphText(files));
        return new Rebase(
                plan,
                PlanFootprint.of(
                        live, plan, edits.stream().map(DefinitionEdit::name).collect(Collectors.toSet())),
                edits);
    }
}
