package dev.shunt.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.PlanOptions;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.differential.model.Dice;
import dev.shunt.differential.model.Schema;
import dev.shunt.differential.model.Write;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.planner.Rebase;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.sql.text.GraphText;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Random edits whose footprints do not overlap, carried out at once under writes, and swapped in or cancelled in any
 * order. Every version that comes of that must equal PostgreSQL, and be as good to plan from as any other.
 */
class RandomSideBySideTest {
    private static final int ROUNDS = 14;
    private static final int MOST_AT_ONCE = 4;

    private final Statistics statistics = new Statistics();

    private record Running(Change change, Rebase rebase, long plannedFrom) {
        boolean builds() {
            return rebase.plan().transition().stores().stream()
                    .anyMatch(store -> store instanceof Store.Derived derived
                            && derived.inputs().stream()
                                    .anyMatch(input -> input.fill().isPresent()));
        }
    }

    @Test
    void everyReadEqualsSomeSwappedVersion() throws Exception {
        Seeds.run(10, this::runTeam);
        System.out.println(statistics);
        assertThat(statistics.toString()).contains("swapped into a later version");
    }

    void runTeam(Dice dice, Oracle oracle) throws SQLException {
        Scenario scenario = Scenario.draw(dice, oracle, 7);
        try (var graph = new LocalGraph(dice, oracle, scenario.schema())) {
            graph.epoch(scenario.load(), 0);
            new Team(dice, oracle, graph).work();
        }
    }

    private final class Team {
        private final Dice dice;
        private final Oracle oracle;
        private final LocalGraph graph;
        private final List<Running> running = new ArrayList<>();
        private final StringBuilder history = new StringBuilder();

        Team(Dice dice, Oracle oracle, LocalGraph graph) {
            this.dice = dice;
            this.oracle = oracle;
            this.graph = graph;
        }

        void work() throws SQLException {
            try {
                for (int round = 0; round < ROUNDS; round++) {
                    for (int tries = 0; tries < 4 && running.size() < MOST_AT_ONCE; tries++) {
                        begin(Change.draw(dice, oracle, graph.schema()));
                    }
                    write();
                    if (!running.isEmpty()) {
                        end(dice.pick(running));
                    }
                    if (dice.percent(20)) {
                        graph.release(pinned());
                        graph.runBeside(transitions());
                    }
                    write();
                    graph.check("in round " + round, dice);
                }
            } catch (Mismatch mismatch) {
                throw mismatch.after(history.toString());
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError(String.join("\n", graph.schema().statements()) + "\n" + history, e);
            }
        }

        private void begin(Change change) {
            GraphVersion live = graph.live();
            Plan plan = graph.planOnly(
                    change.after(),
                    new PlanOptions(dice.percent(3), false, true, Optional.empty(), dice.between(0, 1)));
            List<DefinitionEdit> edits = new GraphText(live.sources())
                    .editsTo(new GraphText(plan.next().sources()));
            var footprint = PlanFootprint.of(
                    live, plan, edits.stream().map(DefinitionEdit::name).collect(Collectors.toSet()));
            if (plan.tables().isEmpty()
                    || running.stream()
                            .anyMatch(other -> footprint
                                    .overlapWith(other.rebase.footprint())
                                    .isPresent())) {
                statistics.count("had to wait", 1);
                return;
            }
            statistics.count(running.isEmpty() ? "began alone" : "began beside others", 1);
            history.append("\nBegin ").append(footprint.edited()).append(change);
            running.add(new Running(change, new Rebase(plan, footprint, edits), live.number()));
            graph.runBeside(transitions());
        }

        private void write() throws SQLException {
            graph.epoch(Write.drawBatch(dice, graph.schema()), dice.between(0, 2));
            if (dice.percent(15)) {
                graph.checkpoint();
            } else if (dice.percent(8)) {
                graph.failOver();
            }
        }

        private void end(Running one) throws SQLException {
            boolean cancel = dice.percent(15);
            history.append(cancel ? "\nCancel " : "\nSwap ")
                    .append(one.rebase.footprint().edited());
            if (!cancel && one.builds()) {
                for (int epoch = 0; !graph.epoch(List.of(), 50); epoch++) {
                    assertThat(epoch).as("epochs of filling").isLessThan(1000);
                }
                graph.checkpoint();
            }
            running.remove(one);
            if (!cancel) {
                swap(one);
            }
            graph.runBeside(transitions());
        }

        private void swap(Running one) throws SQLException {
            if (one.plannedFrom != graph.live().number()) {
                statistics.count("swapped into a later version", 1);
            }
            Schema merged = graph.schema().merging(one.change.before(), one.change.after());
            graph.swap(one.rebase.swappedInto(graph.live(), pinned()), merged);
            assertThat(graph.planAfresh(merged).tables())
                    .as("the plan for the graph that is live")
                    .isEmpty();
        }

        private List<Rebase> transitions() {
            return running.stream().filter(Running::builds).map(Running::rebase).toList();
        }

        private Set<StoreId> pinned() {
            return running.stream()
                    .flatMap(each -> each.rebase.footprint().readStores().stream())
                    .collect(Collectors.toSet());
        }
    }
}
