package dev.shunt.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.PlanOptions;
import dev.shunt.planner.HardGraph.Edit;
import dev.shunt.planner.HardGraph.Place;
import dev.shunt.planner.form.PlanningLimit;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Planning costs what an edit touches. The plans themselves are in {@code reach.txt}. */
class ReachTest {
    @Test
    void anEditThatBuildsAStoreAtTheBottomOfAGraphDoesNotLayOutAllAboveIt() {
        var graph = new HardGraph(1, 8, 5);
        var planner = new Planner();
        Counted first = count(() -> planner.plan(GraphVersion.EMPTY, graph.sources(), PlannerRig.USUAL, 1));
        planner.prepareFor(first.plan.next());

        Counted edit = count(() -> planner.plan(
                first.plan.next(),
                graph.with(new Place(39, 0), Edit.RANKING).sources(),
                PlannerRig.USUAL,
                first.plan.nextFreeNumber()));

        assertThat(edit.plan.transition().fills()).isNotEmpty();
        assertThat(edit.steps).as("where all take %d", first.steps).isLessThan(first.steps / 8);
    }

    @Test
    void aRebuildLaysOutNoMoreThanItsEditReaches() {
        var graph = new HardGraph(1, 8, 5);
        var planner = new Planner();
        Counted first = count(() -> planner.plan(GraphVersion.EMPTY, graph.sources(), PlannerRig.USUAL, 1));

        Counted edit = count(() -> planner.plan(
                first.plan.next(),
                graph.with(new Place(39, 0), Edit.RANKING).sources(),
                PlannerRig.USUAL.allowingRebuild(),
                first.plan.nextFreeNumber()));

        assertThat(edit.steps).as("where all take %d", first.steps).isLessThan(first.steps / 4);
    }

    @Test
    void storesThatWereLoweredAheadAreTakenOnlyWhereTheyWouldComeOutAlike() {
        var graph = new HardGraph(2, 4, 4);
        var planner = new Planner();
        Plan last = planner.plan(GraphVersion.EMPTY, graph.sources(), PlannerRig.USUAL, 1);
        var dice = new Random(1);
        for (Edit edit : Edit.values()) {
            graph = graph.with(new Place(dice.nextInt(16), 0), edit);
            PlanOptions options = dice.nextBoolean() ? PlannerRig.USUAL : PlannerRig.RETAINING;
            Plan plain = new Planner().plan(last.next(), graph.sources(), options, last.nextFreeNumber());

            planner.prepareFor(last.next());
            last = planner.plan(last.next(), graph.sources(), options, last.nextFreeNumber());

            assertThat(last).as("%s", edit).isEqualTo(plain);
        }
    }

    private record Counted(Plan plan, long steps) {}

    private static Counted count(Supplier<Plan> planning) {
        var steps = new AtomicLong();
        Plan plan = PlanningLimit.call(_ -> steps.incrementAndGet(), _ -> false, planning);
        return new Counted(plan, steps.get());
    }
}
