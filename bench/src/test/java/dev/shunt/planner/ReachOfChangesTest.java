package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReachOfChangesTest {
    /** Any precaution has all views designed, and this one does nothing else. */
    private static final Precautions DESIGNING_ALL = new Precautions(Set.of(), Set.of("no such view"), Set.of());

    @ParameterizedTest
    @ValueSource(strings = {"larkspur", "parcels", "bramble"})
    void designingOnlyWhatAChangeReachesBuildsAndKeepsNoMore(String name) throws IOException {
        Workload workload = Workload.read(Path.of("examples", name), 0, 1);
        var planner = new Planner();
        Plan last = planner.plan(GraphVersion.EMPTY, workload.graph(), PlannerRig.RETAINING, 1);
        for (Workload.Change change : workload.changes()) {
            Plan plan = planner.plan(last.next(), change.graph(), PlannerRig.RETAINING, last.nextFreeNumber());
            Plan whole = planner.taking(DESIGNING_ALL)
                    .plan(last.next(), change.graph(), PlannerRig.RETAINING, last.nextFreeNumber());

            assertThat(plan.tables()).as(change.name()).isEqualTo(whole.tables());
            assertThat(plan.transition()).as(change.name()).isEqualTo(whole.transition());
            assertThat(plan.next().released().dataflow().storesById())
                    .containsOnlyKeys(
                            whole.next().released().dataflow().storesById().keySet());
            assertThat(PlanFootprint.of(last.next(), plan, Set.of()).changed())
                    .as(change.name())
                    .isSubsetOf(PlanFootprint.of(last.next(), whole, Set.of()).changed());
            last = plan;
        }
    }

    @Test
    void anEditThatOnlyReadsDifferentlyLowersNoStoreAgain() throws IOException {
        Workload workload = Workload.read(Path.of("examples", "larkspur"), 0, 1);
        var planner = new Planner();
        Plan first = planner.plan(GraphVersion.EMPTY, workload.graph(), PlannerRig.RETAINING, 1);
        var edited = workload.changes().get(2).graph();

        Plan plan = planner.plan(first.next(), edited, PlannerRig.RETAINING, first.nextFreeNumber());
        Plan whole =
                planner.taking(DESIGNING_ALL).plan(first.next(), edited, PlannerRig.RETAINING, first.nextFreeNumber());

        assertThat(plan.next().dataflow().stores())
                .zipSatisfy(
                        first.next().dataflow().stores(),
                        (store, live) -> assertThat(store).isSameAs(live));
        assertThat(plan.tables())
                .isNotEmpty()
                .allSatisfy(
                        table -> assertThat(plan.next().catalog().relations().get(table.name()))
                                .isEqualTo(whole.next().catalog().relations().get(table.name())));
    }
}
