package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.codec.Codec;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import dev.shunt.query.QueryRunner;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.testing.EngineRig;
import dev.shunt.testing.MemorySnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What becomes of the joins that 2bf98133 has crossed. The text of its versions lies beside them. */
class CrossedJoinsTest {
    private static final int FREE_NUMBER = 1_000;

    @Test
    void viewsWithACrossedJoinAreStoppedAndThoseOfOtherGroupsAreNot() throws IOException {
        assertThat(stoppedViews(version("2bf98133-crossed")))
                .contains("read_directly", "stored", "below", "checked")
                .doesNotContain("heavy", "right_read", "right_stored");
    }

    @Test
    void aStoreIsStoppedThoughItsJoinWasMendedAfterItWasFilled() throws IOException {
        assertThat(stoppedViews(version("2bf98133-reworded")))
                .contains("stored", "below", "checked")
                .doesNotContain("inbound", "outbound", "read_directly", "right_read");
    }

    @ParameterizedTest
    @ValueSource(strings = {"40f579d", "40f579d-subqueries", "40f579d-keys", "40f579d-chars", "1c158207"})
    void nothingIsStoppedWhereNoJoinIsCrossed(String name) throws IOException {
        assertThat(stoppedViews(version(name))).isEmpty();
    }

    @Test
    void theViewsAreRightOnceTheyHaveBeenBuiltAgain() throws IOException {
        GraphVersion old = version("2bf98133-crossed");
        List<StoreId> stopped = stopped(old);
        Plan plan = new SetAsidePlanning(new Planner(), old, List.of(stopped))
                .plan(old.sources(), PlannerRig.USUAL, FREE_NUMBER, stopped);

        try (EngineRig engine = EngineRig.inMemory(1, 2, 1)) {
            load(engine, old);
            assertThat(read("read_directly", engine, old)).isEqualTo("[[1, 200], [2, 10]]");
            assertThat(read("stored", engine, old)).isEqualTo("[[3800]]");

            engine.fill(plan.transition(), 10_000);
            engine.write(plan.next().dataflow(), List.of());

            assertThat(read("read_directly", engine, plan.next())).isEqualTo("[[1, 10], [2, 200], [3, 3000]]");
            assertThat(read("below", engine, plan.next())).isEqualTo("[[76000, 1]]");
            assertThat(read("checked", engine, plan.next())).isEqualTo("[[2], [null], [null]]");
        }
    }

    @Test
    @ExpectedToFail(
            value = "A patch that removed a crossed join kept its rows, and the version has no trace of the join",
            withExceptions = AssertionError.class)
    void aViewIsRightOrStoppedThoughAnEditHasRemovedItsJoin() throws IOException {
        GraphVersion first = plan("2bf98133-unjoined-1").next();
        Plan last = plan("2bf98133-unjoined-3");

        try (EngineRig engine = EngineRig.inMemory(1, 2, 1)) {
            Catalog.Writable trips = first.catalog().tables().get("trips");
            Catalog.Writable lanes = first.catalog().tables().get("lanes");
            engine.write(
                    first.dataflow(),
                    List.of(
                            EngineRig.upsert(trips, 1L, 1L, 3L, 10L),
                            EngineRig.upsert(lanes, 1L, 3L, 1L, 4_000L),
                            EngineRig.upsert(lanes, 2L, 1L, 3L, 300L)));
            for (Plan edit : List.of(plan("2bf98133-unjoined-2"), last)) {
                engine.fill(edit.transition(), 10_000);
                engine.write(edit.next().dataflow(), List.of());
            }

            if (!stoppedViews(last.next()).contains("tolls")) {
                assertThat(read("tolls", engine, last.next())).isEqualTo("[[1, 4000, 4003], [3, 300, 301]]");
            }
        }
    }

    @Test
    void aMigrationThatBringsOneIsKnown() throws IOException {
        GraphVersion next = version("2bf98133-crossed");
        var plan = new Plan(List.of(), Dataflow.EMPTY, next, FREE_NUMBER, Map.of());

        assertThat(CrossedJoins.areAddedBy(plan, GraphVersion.EMPTY, new Planner(), FREE_NUMBER))
                .isTrue();
    }

    @Test
    void oneThatJoinsNewGroupsRightlyIsNotTakenForIt() throws IOException {
        GraphVersion live = version("2bf98133-crossed");
        var sources = new ArrayList<>(live.sources());
        sources.add(new SourceFile("more.sql", """
                CREATE MATERIALIZED VIEW more AS SELECT sum(t.kg * g.n) FROM trips t
                JOIN (SELECT origin, kg, count(*) AS n FROM trips GROUP BY origin, kg) g USING (origin, kg);"""));
        Plan plan = new Planner().plan(live, sources, PlannerRig.USUAL, FREE_NUMBER);

        assertThat(CrossedJoins.areAddedBy(plan, live, new Planner(), 2 * FREE_NUMBER))
                .isFalse();
    }

    private static void load(EngineRig engine, GraphVersion version) {
        Catalog.Writable trips = version.catalog().tables().get("trips");
        engine.write(
                version.dataflow(),
                List.of(
                        EngineRig.upsert(trips, 1L, 1L, 2L, 10L),
                        EngineRig.upsert(trips, 2L, 2L, 1L, 200L),
                        EngineRig.upsert(trips, 3L, 1L, 3L, 3_000L),
                        EngineRig.upsert(version.catalog().tables().get("lanes"), 2L, 1L, 380L)));
    }

    private static String read(String view, EngineRig engine, GraphVersion version) {
        try (Snapshot snapshot = engine.snapshot(version.catalog())) {
            var query = (BoundStatement.Query)
                    StatementBinder.bind("SELECT * FROM " + view + " ORDER BY 1", version.catalog(), List.of());
            return MemorySnapshot.text(new QueryRunner().run(query.rows(), List.of(), snapshot))
                    .toString();
        }
    }

    private static GraphVersion version(String name) throws IOException {
        return Codec.decodeCompressed(
                Files.readAllBytes(Path.of("engine/src/test/resources/versions", name + ".version")),
                GraphVersion.class);
    }

    private static Plan plan(String name) throws IOException {
        return Codec.decodeCompressed(
                Files.readAllBytes(Path.of("engine/src/test/resources/versions", name + ".plan")), Plan.class);
    }

    private static List<StoreId> stopped(GraphVersion version) {
        return List.copyOf(Downstream.of(
                CrossedJoins.storesToStop(version, new Planner(), FREE_NUMBER), List.of(version.dataflow())));
    }

    private static List<String> stoppedViews(GraphVersion version) {
        return Downstream.views(stopped(version), version.catalog());
    }
}
