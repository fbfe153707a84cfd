package dev.shunt.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.ChangeClass;
import dev.shunt.dataflow.Store;
import dev.shunt.differential.model.Dice;
import dev.shunt.differential.model.Edit;
import dev.shunt.differential.model.RefitEdit;
import dev.shunt.differential.model.Schema;
import dev.shunt.differential.model.Write;
import dev.shunt.planner.Plan;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Chains of random edits to random graphs, each migrated to under writes with fills that move a row or two an epoch.
 * Some migrations are cancelled, and some meet a failover. For a long run, see {@link Seeds}.
 */
class RandomEditsTest {
    private static final int CHAIN_LENGTH = Integer.getInteger("fuzz.chain", 8);
    private static final int EPOCHS_UNDER_WRITES = 6;

    private final Statistics statistics = new Statistics();

    @Test
    void everyReadEqualsTheOldDefinitionOrTheNew() throws Exception {
        try {
            Seeds.run(20, (dice, oracle) -> runChain(dice, oracle, false));
        } finally {
            System.out.println(statistics);
        }
    }

    @Test
    void theSumOfAChangelogEqualsItsView() throws Exception {
        Seeds.run(6, (dice, oracle) -> runChain(dice, oracle, true));
    }

    @Test
    void viewsAreRightOverATableThatIsTestedOrCopied() throws Exception {
        Seeds.run(10, (dice, oracle) -> {
            Scenario scenario = Scenario.draw(dice, oracle, 5);
            try (var graph = new LocalGraph(dice, oracle, scenario.schema(), dice.percent(30))) {
                graph.epoch(scenario.load(), 0);
                for (int link = 1; link <= CHAIN_LENGTH; link++) {
                    Change change =
                            link % 3 == 0 ? Change.draw(dice, oracle, graph.schema()) : drawRefit(dice, oracle, graph);
                    try {
                        migrate(dice, graph, change, graph.begin(change.after(), false));
                    } catch (Mismatch mismatch) {
                        throw mismatch.after("Change %d of the chain: %s".formatted(link, change));
                    }
                }
            }
        });
    }

    /** PostgreSQL judges the edit on rows that fit. Others come while it is built. */
    private static Change drawRefit(Dice dice, Oracle oracle, LocalGraph graph) throws SQLException {
        Edit edit = dice.oneOf(RefitEdit.values());
        Optional<Schema> after = edit.apply(dice, graph.schema());
        if (after.isPresent()) {
            graph.epoch(RefitEdit.deleteMisfits(graph.schema(), after.get()), 0);
        }
        return after.isPresent() && oracle.accepts(after.get())
                ? new Change(List.of(edit), graph.schema(), after.get())
                : Change.draw(dice, oracle, graph.schema());
    }

    void runChain(Dice dice, Oracle oracle, boolean changelogs) throws SQLException {
        Scenario scenario = Scenario.draw(dice, oracle, 5);
        try (var graph = new LocalGraph(dice, oracle, scenario.schema(), changelogs)) {
            graph.epoch(scenario.load(), 0);
            graph.check("before any edit", dice);
            Optional<Change> back = Optional.empty();
            for (int link = 1; link <= CHAIN_LENGTH; link++) {
                Change change =
                        back.isPresent() && dice.percent(12) ? back.get() : Change.draw(dice, oracle, graph.schema());
                back = Optional.empty();
                String history = "Change %d of the chain: %s".formatted(link, change);
                try {
                    boolean fullRefresh = dice.percent(3);
                    graph.retain(link % 4 != 0);
                    if (link % 3 == 0) {
                        graph.release();
                    }
                    Plan plan = graph.begin(change.after(), fullRefresh);
                    history += plan.tables();
                    if (migrate(dice, graph, change, plan)) {
                        statistics.countSwap(dice, change, plan, fullRefresh);
                        back = change.reverted();
                    }
                } catch (Mismatch mismatch) {
                    throw mismatch.after(history);
                } catch (RuntimeException | AssertionError e) {
                    throw new AssertionError(String.join("\n", change.before().statements()) + "\n" + history, e);
                }
            }
            // Equal counts would mean that a chain leaves nothing behind.
            statistics.count("stores after the chains", graph.stores());
            statistics.count("stores if built anew", graph.storesIfBuiltAnew());
        }
    }

    /** Returns false if the migration was cancelled. */
    private boolean migrate(Dice dice, LocalGraph graph, Change change, Plan plan) throws SQLException {
        boolean fills = hasFill(plan);
        if (plan.tables().stream().allMatch(table -> table.changeClass() == ChangeClass.METADATA)) {
            assertThat(fills).as("a plan that is all metadata has a fill").isFalse();
        }
        Set<String> ways = waysToFork(plan);
        ways.forEach(way -> statistics.count(way, 1));
        if (fills && !fill(dice, graph, ways)) {
            statistics.count("migrations cancelled", 1);
            graph.cancel();
            exercise(dice, graph, "after the migration was cancelled");
            return false;
        }
        if (change.edits().stream().anyMatch(RefitEdit.class::isInstance)) {
            graph.epoch(RefitEdit.deleteMisfits(change.before(), change.after()), 0);
            graph.checkpoint();
        }
        graph.holdAndSwap(plan, change.after());
        exercise(dice, graph, "after the swap");
        assertThat(graph.falseAlarms(1)).isEmpty();
        assertThat(graph.falseAlarms(0.5)).isEmpty();
        Plan again = graph.planAfresh(change.after());
        assertThat(again.tables()).as("the plan for the graph that is live").isEmpty();
        assertThat(hasFill(again))
                .as("the plan for the graph that is live has a fill")
                .isFalse();
        return true;
    }

    /** Returns false if the migration is to be cancelled. */
    private boolean fill(Dice dice, LocalGraph graph, Set<String> ways) throws SQLException {
        int cancelAt = dice.percent(8) ? dice.between(0, 2) : -1;
        boolean filled = false;
        for (int epoch = 0; !filled; epoch++) {
            assertThat(epoch).as("epochs of filling").isLessThan(1000);
            boolean writing = epoch < EPOCHS_UNDER_WRITES;
            filled = graph.epoch(
                    writing ? Write.drawBatch(dice, graph.schema()) : List.of(), writing ? dice.between(0, 2) : 50);
            if (writing && dice.percent(15)) {
                graph.checkpoint();
            }
            if (writing && dice.percent(5)) {
                failOver(graph);
                ways.forEach(way -> statistics.count(way + ", with a failover", 1));
                filled = false;
            }
            if (filled || epoch == 1 || dice.percent(20)) {
                graph.check("during the transition", dice);
            }
            if (epoch == cancelAt) {
                return false;
            }
        }
        // The coordinator swaps only once a checkpoint holds the fills' output, and writes go on meanwhile.
        graph.checkpoint();
        graph.epoch(Write.drawBatch(dice, graph.schema()), 0);
        return true;
    }

    private void exercise(Dice dice, LocalGraph graph, String moment) throws SQLException {
        graph.epoch(dice.percent(50) ? List.of() : Write.drawBatch(dice, graph.schema()), 0);
        if (dice.percent(10)) {
            failOver(graph);
        }
        graph.check(moment, dice);
        graph.epoch(dice.percent(10) ? Write.deleteAll(graph.schema()) : Write.drawDeletes(dice, graph.schema()), 0);
        graph.check(moment + " and some deletes", dice);
        graph.epoch(Write.drawLoad(dice, graph.schema()), 0);
        graph.check(moment + ", some deletes and some inserts", dice);
    }

    private void failOver(LocalGraph graph) {
        statistics.count("failovers", 1);
        graph.failOver();
    }

    /** The kinds of store that the plan computes again into forks. Such a fork retracts all the rows of one source, and takes another's. */
    private static Set<String> waysToFork(Plan plan) {
        return plan.transition().stores().stream()
                .filter(store -> store instanceof Store.Derived fork
                        && fork.forkOf().isPresent()
                        && plan.tables().stream()
                                .anyMatch(table -> table.reason().contains("computed again into a fork")
                                        && plan.work()
                                                .get(table.name())
                                                .stores()
                                                .contains(fork.id()))
                        && fork.inputs().stream()
                                        .filter(input -> input.fill().isPresent())
                                        .map(input -> input.flow().source())
                                        .distinct()
                                        .count()
                                > 1)
                .map(store -> "recomputed " + store.getClass().getSimpleName())
                .collect(Collectors.toSet());
    }

    private static boolean hasFill(Plan plan) {
        return plan.transition().stores().stream()
                .anyMatch(store -> store instanceof Store.Derived derived
                        && derived.inputs().stream()
                                .anyMatch(input -> input.fill().isPresent()));
    }
}
