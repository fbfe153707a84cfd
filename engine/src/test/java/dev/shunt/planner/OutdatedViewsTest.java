package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.TableChange;
import dev.shunt.codec.Codec;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Semantics;
import dev.shunt.query.QueryRunner;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.MemorySnapshot;
import dev.shunt.value.SqlException;
import dev.shunt.value.Zone;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What becomes of a version that 40f579d has planned. Its text lies beside it. */
class OutdatedViewsTest {
    private static final int FREE_NUMBER = 1_000;

    private GraphVersion old;

    @BeforeEach
    void load() throws IOException {
        old = version("40f579d");
    }

    @Test
    void viewsWithTheRightRowsAreNotStopped() {
        assertThat(outdatedIn(old).views()).contains("joined", "filtered", "guarded");
        assertThat(stopped()).doesNotContain("plain", "joined", "joined_sum", "filtered", "guarded");
    }

    @Test
    void norAreThoseWhoseSubqueriesAreNowGuarded() throws IOException {
        old = version("40f579d-subqueries");

        assertThat(outdatedIn(old).doubtful()).isEmpty();
    }

    @Test
    void evenIfTheKeyOfOneHasAnotherCheck() throws IOException {
        old = version("40f579d-keys");

        assertThat(outdatedIn(old).views()).containsExactly("keyed");
        assertThat(outdatedIn(old).doubtful()).isEmpty();
    }

    @Test
    void norAreThoseWithASubqueryOverCharsOfOneLength() throws IOException {
        old = version("40f579d-chars");

        assertThat(outdatedIn(old).doubtful()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "An upgrade withholds a right view whose subquery aggregates a formula that can now fail",
            withExceptions = AssertionError.class)
    void norIsOneThatJoinsTextsInASubquery() throws IOException {
        assertThat(outdatedIn(version("40f579d-padding")).doubtful()).doesNotContain("joined_texts");
    }

    @Test
    void oneWithASubqueryOverCharsOfSeveralLengthsIsStopped() throws IOException {
        old = version("40f579d-padding");

        assertThat(stopped()).contains("mixed");
    }

    @Test
    void viewsThatMayHaveWrongRowsAreStopped() {
        assertThat(stopped()).contains("other_schema", "ordered", "by_age", "by_distance", "two_names", "escaped");
        assertThat(outdatedIn(old).doubtful()).contains("stateless");
    }

    @Test
    void soIsOneWhoseFailuresBesideTheTimeWereNotChecked() throws IOException {
        old = version("40f579d-unchecked");

        assertThat(stopped()).contains("overdue", "overdue_names").doesNotContain("rated", "rated_late");
        assertThat(outdatedIn(old).views()).contains("rated");
    }

    @Test
    void soIsTheReaderOfOneWhoseFailuresWereNotChecked() throws IOException {
        old = version("40f579d-unchecked");

        assertThat(stopped()).contains("kinds", "by_kind");
    }

    @Test
    void oneWithNoStoreOfItsOwnIsKnownInEachVersionUntilItIsPlannedAgain() {
        Plan again = new Planner().plan(old, old.sources(), OutdatedViews.OPTIONS, FREE_NUMBER);

        assertThat(withheldIn(addingAView().next())).contains("stateless");
        assertThat(withheldIn(again.next())).isEmpty();
    }

    @Test
    void soItIsIfAColumnOfItIsRenamed() {
        List<SourceFile> sources = old.sources().stream()
                .map(file -> new SourceFile(file.path(), file.text().replace("AS name", "AS title")))
                .toList();
        GraphVersion next =
                new Planner().plan(old, sources, PlannerRig.USUAL, FREE_NUMBER).next();

        assertThat(outdatedIn(next).doubtful()).contains("stateless");
        assertThat(withheldIn(next)).contains("stateless");
    }

    @Test
    void soIsANewReaderOfItWhichLacksTheSameCheck() {
        var sources = new ArrayList<>(old.sources());
        sources.add(new SourceFile("more.sql", "CREATE MATERIALIZED VIEW named AS SELECT count(name) FROM stateless;"));
        GraphVersion next =
                new Planner().plan(old, sources, PlannerRig.USUAL, FREE_NUMBER).next();

        assertThat(outdatedIn(next).doubtful()).contains("named");
        assertThat(withheldIn(next))
                .containsExactlyInAnyOrderElementsOf(outdatedIn(next).doubtful());
    }

    @ParameterizedTest
    @ValueSource(strings = {"40f579d", "40f579d-unchecked", "40f579d-no-clock", "1c158207", "1c158207-checks"})
    void exactlyTheDoubtfulViewsAreWithheldAndNoneOnceReplaced(String name) throws IOException {
        old = version(name);
        Plan again = new Planner().plan(old, old.sources(), OutdatedViews.OPTIONS, FREE_NUMBER);

        assertThat(withheldIn(old))
                .containsExactlyInAnyOrderElementsOf(outdatedIn(old).doubtful());
        assertThat(withheldIn(again.next())).isEmpty();
    }

    @Test
    void aPatchOfCharsIsSuspectThoughTheLiveVersionIsTheFirst() {
        String graph = """
                CREATE TABLE parcels (id INT PRIMARY KEY, size INT, code CHAR(3));
                CREATE MATERIALIZED VIEW counts AS SELECT %s, count(*) FROM parcels WHERE id > %d GROUP BY 1;""";
        for (String key : List.of("code", "size")) {
            var planner = new Planner();
            List<SourceFile> first = List.of(new SourceFile("a.sql", graph.formatted(key, 1)));
            GraphVersion live =
                    planner.plan(GraphVersion.EMPTY, first, PlannerRig.USUAL, 1).next();
            List<SourceFile> second = List.of(new SourceFile("a.sql", graph.formatted(key, 2)));

            assertThat(OutdatedViews.perhapsPatchedWrongly(live)).isEmpty();
            assertThat(OutdatedViews.perhapsPatchesWrongly(planner.plan(live, second, PlannerRig.USUAL, FREE_NUMBER)))
                    .isEqualTo(key.equals("code"));
        }
    }

    /** By a coordinator that has found the old version. */
    private Set<String> withheldIn(GraphVersion later) {
        return outdatedIn(old).formsIn(old).stream()
                .flatMap(view -> view.withheldIn(later).stream())
                .collect(Collectors.toSet());
    }

    @Test
    void nothingIsOutdatedOnceItHasBeenPlannedAgain() {
        Plan plan = new Planner().plan(old, old.sources(), OutdatedViews.OPTIONS, FREE_NUMBER);

        assertThat(outdatedIn(plan.next())).isEqualTo(OutdatedViews.NONE);
    }

    @Test
    void untilThenAnotherEditLeavesTheRightOnesAlone() {
        Plan plan = addingAView();

        assertThat(plan.tables()).extracting(TableChange::name).doesNotContain("joined", "filtered", "guarded");
        assertThat(PlanFootprint.of(old, plan, Set.of("counted")).changed()).doesNotContain("joined", "joined_sum");
    }

    @Test
    void aVersionCanBeEditedThoughItLacksTheClockThatItNowNeeds() throws IOException {
        old = version("40f579d-no-clock");

        assertThat(stopped()).containsExactly("by_age", "listed");
        assertThat(outdatedIn(addingAView().next())).isEqualTo(OutdatedViews.NONE);
    }

    @Test
    void aPlanOfAnEarlierBuildOfThisLevelHidesNoFailure() throws IOException {
        GraphVersion upgraded = upgradedFrom1c158207();

        assertThatThrownBy(() -> readBesideABadRow(upgraded, "hides", "t")).isInstanceOf(SqlException.class);
    }

    @Test
    void norDoesItInventOne() throws IOException {
        assertThat(readBesideABadRow(upgradedFrom1c158207(), "invents", "u")).containsExactly(List.of("1", "1"));
    }

    @Test
    void aViewWhoseGuardsKeptRowsFromACheckIsStoppedAndNoOther() throws IOException {
        old = version("1c158207-checks");

        assertThat(stopped()).containsExactlyInAnyOrder("lacks", "reader");
        assertThat(outdatedIn(old).doubtful()).containsExactly("lacks", "reader");
    }

    @Test
    void itsViewsAreRightOnceTheyHaveBeenDroppedAndCreatedAgain() throws IOException {
        old = version("1c158207");
        String tables = old.sources().getFirst().text().replaceAll("CREATE MATERIALIZED VIEW.*", "");
        var planner = new Planner();
        Plan dropped = planner.plan(old, List.of(new SourceFile("graph.sql", tables)), PlannerRig.USUAL, FREE_NUMBER);
        GraphVersion again = planner.plan(dropped.next(), old.sources(), PlannerRig.USUAL, dropped.nextFreeNumber())
                .next();

        assertThatThrownBy(() -> readBesideABadRow(again, "hides", "t")).isInstanceOf(SqlException.class);
        assertThat(readBesideABadRow(again, "invents", "u")).containsExactly(List.of("1", "1"));
    }

    /** A coordinator plans the live text again only if the ledger has other semantics than its own. That build recorded these. */
    private static GraphVersion upgradedFrom1c158207() throws IOException {
        GraphVersion planned = version("1c158207");
        return Semantics.ofThisProcess().equals(new Semantics(2, Zone.hashesOfRules()))
                ? planned
                : new Planner()
                        .plan(planned, planned.sources(), OutdatedViews.OPTIONS, FREE_NUMBER)
                        .next();
    }

    private static List<List<String>> readBesideABadRow(GraphVersion version, String view, String table) {
        var tables = version.catalog().tables();
        try (EngineRig engine = EngineRig.inMemory(1, 2, 1)) {
            engine.fill(version.dataflow(), 10_000);
            engine.write(
                    version.dataflow(),
                    List.of(
                            EngineRig.upsert(tables.get("t"), 1L, 1L, "1"),
                            EngineRig.upsert(tables.get("u"), 1L, 1L, "1"),
                            EngineRig.upsert(tables.get(table), 50L, 2L, "x")));
            try (Snapshot snapshot = engine.snapshot(version.catalog())) {
                var query = (BoundStatement.Query)
                        StatementBinder.bind("SELECT * FROM " + view, version.catalog(), List.of());
                return MemorySnapshot.text(new QueryRunner().run(query.rows(), List.of(), snapshot));
            }
        }
    }

    private Plan addingAView() {
        var sources = new ArrayList<>(old.sources());
        sources.add(new SourceFile("more.sql", "CREATE MATERIALIZED VIEW counted AS SELECT max(id) FROM events;"));
        return new Planner().plan(old, sources, PlannerRig.USUAL, FREE_NUMBER);
    }

    private static GraphVersion version(String name) throws IOException {
        return Codec.decodeCompressed(
                Files.readAllBytes(Path.of("engine/src/test/resources/versions", name + ".version")),
                GraphVersion.class);
    }

    private static OutdatedViews outdatedIn(GraphVersion version) {
        return OutdatedViews.of(version, new Planner(), 2 * FREE_NUMBER);
    }

    private List<String> stopped() {
        return Downstream.views(Downstream.of(outdatedIn(old).stores(), List.of(old.dataflow())), old.catalog());
    }
}
