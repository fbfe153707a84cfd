package dev.shunt.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.PlanOptions;
import dev.shunt.differential.model.Dice;
import dev.shunt.differential.model.Write;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Rebuild;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Chains of random edits with rebuilds allowed. Half of the rebuilds are rolled back, and the chain goes on from there. */
class RandomRebuildsTest {
    private static final int CHAIN_LENGTH = 6;
    private static final int EPOCHS_UNDER_WRITES = 4;

    private final AtomicInteger finished = new AtomicInteger();
    private final AtomicInteger restored = new AtomicInteger();
    private final AtomicInteger withImages = new AtomicInteger();

    @Test
    void frozenViewsStandStillAndAllOthersStayFresh() throws Exception {
        Seeds.run(12, this::runChain);

        System.out.printf("%s rebuilds finished, %s rolled back, %s with images%n", finished, restored, withImages);
        assertThat(List.of(finished, restored, withImages)).allMatch(count -> count.get() > 0);
    }

    void runChain(Dice dice, Oracle oracle) throws SQLException {
        Scenario scenario = Scenario.draw(dice, oracle, 5);
        try (var graph = new LocalGraph(dice, oracle, scenario.schema())) {
            graph.epoch(scenario.load(), 0);
            for (int link = 1; link <= CHAIN_LENGTH; link++) {
                Change change = Change.draw(dice, oracle, graph.schema());
                try {
                    migrate(dice, oracle, graph, change);
                } catch (Mismatch mismatch) {
                    throw mismatch.after("Change %d of the chain: %s".formatted(link, change));
                }
            }
        }
    }

    private void migrate(Dice dice, Oracle oracle, LocalGraph graph, Change change) throws SQLException {
        // Failovers here never go back beyond the freeze. The simulation covers those that do.
        graph.checkpoint();
        Map<String, Answer> atFreeze = oracle.answers();
        Plan plan = graph.begin(
                change.after(), new PlanOptions(dice.percent(40), true, true, Optional.empty(), dice.between(0, 1)));
        Optional<Rebuild> rebuild = plan.rebuild();
        rebuild.filter(each -> !each.images().isEmpty()).ifPresent(_ -> withImages.incrementAndGet());
        if (rebuild.isPresent() && dice.percent(50)) {
            for (int epochs = dice.between(0, 3); epochs > 0; epochs--) {
                step(dice, graph, rebuild, atFreeze);
            }
            graph.turnBack(rebuild.get());
            fill(dice, graph, rebuild, atFreeze);
            graph.swap(rebuild.get().restoration(), graph.schema());
            restored.incrementAndGet();
        } else {
            fill(dice, graph, rebuild, atFreeze);
            graph.swap(plan, change.after());
            rebuild.ifPresent(_ -> finished.incrementAndGet());
        }
        graph.epoch(Write.drawBatch(dice, graph.schema()), 0);
        graph.check("after the swap", dice);
        graph.epoch(Write.drawDeletes(dice, graph.schema()), 0);
        graph.epoch(Write.drawLoad(dice, graph.schema()), 0);
        graph.check("after the swap and more writes", dice);
    }

    private static void fill(Dice dice, LocalGraph graph, Optional<Rebuild> rebuild, Map<String, Answer> atFreeze)
            throws SQLException {
        for (int epoch = 0; epoch < EPOCHS_UNDER_WRITES; epoch++) {
            step(dice, graph, rebuild, atFreeze);
        }
        for (int epoch = 0; !graph.epoch(List.of(), 50); epoch++) {
            assertThat(epoch).as("epochs of filling").isLessThan(1000);
        }
        graph.checkpoint();
    }

    private static void step(Dice dice, LocalGraph graph, Optional<Rebuild> rebuild, Map<String, Answer> atFreeze)
            throws SQLException {
        graph.epoch(Write.drawBatch(dice, graph.schema()), dice.between(0, 2));
        if (dice.percent(20)) {
            graph.checkpoint();
        } else if (dice.percent(20)) {
            graph.failOver();
        }
        if (rebuild.isPresent()) {
            graph.checkFrozen("during the rebuild of " + rebuild.get().views(), rebuild.get(), atFreeze);
        }
    }
}
