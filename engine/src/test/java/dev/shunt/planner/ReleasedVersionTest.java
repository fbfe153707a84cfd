package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.TableChange;
import dev.shunt.codec.Codec;
import dev.shunt.dataflow.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The file is a {@link GraphVersion} as 0.5 planned and encoded it, with its SQL. It has a window and a ranking over a UNION ALL,
 * a UNION with a formula, and a percentile, all of which would be stored otherwise today.
 */
class ReleasedVersionTest {
    private static final int FREE_NUMBER = 1000;

    private final GraphVersion live;

    ReleasedVersionTest() throws IOException {
        live = Codec.decode(
                Files.readAllBytes(Path.of("engine/src/test/resources/released/f18330ba.version")), GraphVersion.class);
    }

    @Test
    void newFormulasOverItsStoresAreNoWork() {
        Plan plan = plan(text().replace("AS place", "AS turn")
                + "CREATE VIEW long AS SELECT line, so_far > 2 AS n FROM running;"
                + "CREATE VIEW later AS SELECT line, day > DATE '2026-01-01' AS late FROM days;");

        assertThat(plan.tables()).extracting(TableChange::name).containsExactlyInAnyOrder("busiest", "long", "later");
        assertThat(plan.work()).isEmpty();
    }

    @Test
    void aFilterIsPatchedThroughItsRankings() {
        Plan plan = plan(text().replace("seconds > 0", "seconds > 1"));

        assertThat(plan.next().dataflow().stores().stream()
                        .filter(store -> !live.dataflow().storesById().containsKey(store.id())))
                .hasSize(2)
                .allMatch(store ->
                        plan.transition().storesById().get(store.id()).forkOf().isPresent());
    }

    @Test
    void aNewWindowAboveLeavesThemAsTheyAre() {
        Plan plan = plan(text()
                + "CREATE VIEW gaps AS SELECT lag(at) OVER (PARTITION BY day ORDER BY so_far) AS gap FROM running;");

        assertThat(plan.next().dataflow().stores())
                .hasSize(live.dataflow().stores().size() + 1);
    }

    @Test
    void aFullRefreshMakesItsPercentileAnAccumulator() {
        Plan plan = new Planner().plan(live, live.sources(), PlannerRig.FULL_REFRESH, FREE_NUMBER);

        assertThat(plan.next().dataflow().stores())
                .anyMatch(store -> store instanceof Store.Groups groups
                        && groups.accumulators().getLast().percentile().isPresent());
    }

    private String text() {
        return live.sources().getFirst().text();
    }

    private Plan plan(String text) {
        return new Planner().plan(live, List.of(new SourceFile("graph.sql", text)), PlannerRig.USUAL, FREE_NUMBER);
    }
}
