package dev.shunt.cli.change;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi.Explanation;
import dev.shunt.admin.MigrationApi.PlanReply;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Impact;
import dev.shunt.change.Lineage.Origin;
import dev.shunt.change.PlanOptions;
import dev.shunt.cli.show.ErrorText;
import dev.shunt.cli.show.Palette;
import dev.shunt.cli.show.PlanMarkdown;
import dev.shunt.cli.show.PlanText;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Plans without a cluster, and what is said of them. */
class OfflinePlanTest {
    private static final String GRAPH = """
            CREATE TABLE t (id INT PRIMARY KEY, g INT, v INT);
            CREATE MATERIALIZED VIEW hub AS
            SELECT g, count(*) AS n, max(v) AS edge
            FROM t
            GROUP BY g;
            CREATE MATERIALIZED VIEW shows AS SELECT g, edge AS top FROM hub;
            CREATE MATERIALIZED VIEW filters AS SELECT g FROM hub WHERE edge > 0;
            CREATE MATERIALIZED VIEW counts AS SELECT count(*) AS n FROM filters;
            CREATE MATERIALIZED VIEW ignores AS SELECT g, n FROM hub;
            """;

    @Test
    void aChangeIsFollowedThroughColumnsAndThenThroughRows() {
        Impact impact = plan(GRAPH.replace("max(v)", "min(v)")).impact().orElseThrow();

        assertThat(impact.effects())
                .extracting(Impact.Effect::name)
                .containsExactly("hub", "shows", "filters", "counts");
        assertThat(impact.on("shows").columns().changed()).containsExactly("top");
        assertThat(impact.on("filters").otherRows()).isTrue();
        assertThat(impact.on("filters").through()).containsExactly(new Origin("hub", "edge"));
        assertThat(impact.on("counts").throughRowsOf()).containsExactly("filters");
        assertThat(impact.reach()).isEqualTo(5);
        assertThat(impact.untouched()).isEqualTo(1);
    }

    @Test
    void aWindowCallThatGoesLeavesTheOtherColumnsAsTheyWere() {
        String graph = """
                CREATE TABLE t (id INT PRIMARY KEY, g INT, v INT);
                CREATE MATERIALIZED VIEW steps AS
                SELECT id, lead(v) OVER w AS later, v + lag(v) OVER w AS pair, row_number() OVER w AS step, max(v) OVER w AS top
                FROM t WINDOW w AS (PARTITION BY g ORDER BY id);
                """;
        String edited = graph.replace("lead(v) OVER w AS later,", "").replace("max(v)", "min(v)");

        Impact.Effect effect =
                plan(files(graph), files(edited)).impact().orElseThrow().on("steps");

        assertThat(effect.otherRows()).isFalse();
        assertThat(effect.columns().dropped()).containsExactly("later");
        assertThat(effect.columns().changed()).containsExactly("top");
    }

    @Test
    void showingAPlanLooksAtEachTableOnlyAFewTimes() {
        int tables = 300;
        Explanation plan = plan(IntStream.range(0, tables)
                .mapToObj("CREATE TABLE a%d (id INT PRIMARY KEY);"::formatted)
                .collect(Collectors.joining("\n", GRAPH, "")));
        List<Impact.Effect> effects = plan.impact().orElseThrow().effects();
        var looks = new AtomicLong();
        var counted = new AbstractList<Impact.Effect>() {
            @Override
            public Impact.Effect get(int index) {
                looks.incrementAndGet();
                return effects.get(index);
            }

            @Override
            public int size() {
                return effects.size();
            }
        };
        var impact = new Impact(counted, 0, 0, Optional.empty());

        var _ = PlanText.of(new Explanation(plan.plan(), Optional.of(impact), plan.expectation()), Palette.PLAIN);

        assertThat(looks).hasValueLessThan(10L * tables);
    }

    @Test
    void aLargeGraphIsPlannedOnlyAroundTheEditAndStillSharesState() {
        List<SourceFile> old = manyViews();
        var desired = new ArrayList<>(old);
        desired.add(view("twin", "SELECT g, count(*) AS c FROM t WHERE v > 7 GROUP BY g"));
        desired.set(
                desired.indexOf(view("low", "SELECT g, min(v) AS m FROM t GROUP BY g")),
                view("low", "SELECT g, min(id) AS m FROM t GROUP BY g"));
        desired.remove(view("far999", "SELECT id + 999 AS id FROM other"));

        EditedPart part = EditedPart.of(old, desired);

        assertThat(part.leftOut()).isGreaterThan(400);
        assertThat(plan(part)).isEqualTo(plan(old, desired));
        assertThat(PlanText.of(plan(part), Palette.PLAIN)).contains("+ twin  metadata", "> below", "- far999");
    }

    @Test
    void aMistakeFarFromTheEditIsStillFound(@TempDir Path folder) throws IOException {
        for (SourceFile file : manyViews()) {
            Files.writeString(folder.resolve(file.path()), file.text());
        }
        IntSupplier exit =
                () -> new CommandLine(new PlanCommand()).execute(folder.toString(), "--from", folder.toString());
        assertThat(exit.getAsInt()).isZero();

        Files.writeString(folder.resolve("wrong.sql"), "CREATE VIEW wrong AS SELECT missing FROM other");

        assertThat(exit.getAsInt()).isOne();
    }

    @Test
    void aRewordingReachesNothingBelowIt() {
        assertThat(PlanText.of(plan(GRAPH.replace("FROM t\n", "FROM t AS source\n")), Palette.PLAIN))
                .startsWith("""
                        ~ hub  metadata
                              CREATE MATERIALIZED VIEW hub AS
                              SELECT g, count(*) AS n, max(v) AS edge
                            - FROM t
                            + FROM t AS source
                              GROUP BY g
                            result:      the same rows and values
                        """)
                .endsWith("\n\nPlan: 1 changed (1 metadata only), 4 untouched.")
                .doesNotContain("indirectly", "\033");
    }

    @Test
    void larkspursFifthChangeReachesSixOfOneHundredAndEighty() throws IOException {
        List<Workload.Change> changes =
                Workload.read(Path.of("examples/larkspur"), 0, 1).changes();
        Explanation plan = plan(changes.get(3).graph(), changes.get(4).graph());

        assertThat(plan.impact().orElseThrow().effects()).hasSize(6);
        assertThat(plan.impact().orElseThrow().reach()).isEqualTo(180);
        assertThat(PlanText.of(plan, Palette.PLAIN))
                .containsPattern("> depot_dwell_grades +through depot_dwell_monthly.long_dwell_count")
                .endsWith("174 untouched.");
    }

    @Test
    void aSplitThatThePlannerSeesThroughChangesNoRows() throws IOException {
        List<Workload.Change> changes =
                Workload.read(Path.of("examples/larkspur"), 0, 1).changes();

        assertThat(PlanText.of(plan(changes.get(7).graph(), changes.get(8).graph()), Palette.PLAIN))
                .contains("- open_invoices")
                .doesNotContain("other rows", "indirectly");
    }

    @Test
    void aRenamedTableIsComparedWithWhatItWas() {
        Explanation plan =
                plan(GRAPH.replace("TABLE t ", "TABLE u /* renamed from t */ ").replace("FROM t", "FROM u"));

        assertThat(PlanText.of(plan, Palette.PLAIN))
                .contains("- CREATE TABLE t ")
                .doesNotContain("other rows", "> t");
    }

    @Test
    void markdownKeepsItsTableAndFencesWhole() {
        String markdown = PlanMarkdown.of(plan(GRAPH.replace("max(v) AS edge", "max(v) AS edge, '```' AS \"a|b\"")));

        assertThat(markdown).startsWith("<!-- shunt plan -->").contains("gains a\\|b", "````diff\n@@");
    }

    @Test
    void theJsonIsAlsoThatOfAPlainPlan() {
        Explanation plan = plan(GRAPH.replace("max(v)", "min(v)"));

        assertThat(Json.read(Json.write(plan), PlanReply.class)).isEqualTo(plan.plan());
        assertThat(Json.read(Json.write(plan), Explanation.class)).isEqualTo(plan);
    }

    @Test
    void theCaretStandsUnderTheWordAfterTabsAndWideCharacters() {
        List<SourceFile> files = files(GRAPH + "CREATE MATERIALIZED VIEW x AS\r\n\tSELECT '😀', egde FROM hub\r\n");
        String message =
                plan(files(GRAPH), files).plan().problem().orElseThrow().message();

        assertThat(ErrorText.of(message, Path.of("graph"), files, Palette.PLAIN))
                .isEqualTo("""
                graph/all.sql:11:14: column "egde" does not exist; did you mean "edge"?
                   11 | \tSELECT '😀', egde FROM hub
                      | \t            ^^^^""");
    }

    private static Explanation plan(String desired) {
        return plan(files(GRAPH), files(desired));
    }

    private static Explanation plan(List<SourceFile> old, List<SourceFile> desired) {
        return plan(new EditedPart(old, desired, 0));
    }

    private static Explanation plan(EditedPart part) {
        var planner = new OfflinePlanner(part.leftOut());
        assertThat(planner.assumeLive(part.old())).isEmpty();
        return planner.explain(new PlanRequest(part.desired(), new PlanOptions(false, false, false, Optional.empty())));
    }

    private static List<SourceFile> manyViews() {
        var graph = new ArrayList<>(files("CREATE TABLE t (id INT PRIMARY KEY, g INT, v INT)"));
        graph.add(new SourceFile("other.sql", "CREATE TABLE other (id INT PRIMARY KEY)"));
        IntStream.range(0, 1000)
                .forEach(each -> graph.add(view("far" + each, "SELECT id + " + each + " AS id FROM other")));
        graph.add(view("large", "SELECT g, count(*) AS n FROM t WHERE v > 7 GROUP BY g"));
        graph.add(view("low", "SELECT g, min(v) AS m FROM t GROUP BY g"));
        graph.add(view("below", "SELECT m, count(*) AS n FROM low GROUP BY m"));
        return graph;
    }

    private static SourceFile view(String name, String query) {
        return new SourceFile(name + ".sql", "CREATE MATERIALIZED VIEW " + name + " AS " + query);
    }

    private static List<SourceFile> files(String text) {
        return List.of(new SourceFile("all.sql", text));
    }
}
