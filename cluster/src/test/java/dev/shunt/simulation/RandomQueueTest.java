package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Budget;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Store;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.planner.Downstream;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Edits, holds, restarts and views that are set aside come in any order. Every view must return with nobody's help, and every
 * migration end once the holds are promoted. The audits see to it that none is rolled back.
 */
class RandomQueueTest {
    private static final List<String> VIEWS = List.of("by_customer", "by_region", "spread");
    private static final List<Feature> BY_CUSTOMER =
            List.of(Feature.DOUBLED_COUNT, Feature.LARGEST_AMOUNT, Feature.HIGHER_FLOOR, Feature.OTHER_KEY);

    private SimulatedCluster cluster;
    private World world;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("queue.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingWaitsForEver(long seed) {
        var rehearsal = new Rehearsal(seed);
        cluster = rehearsal.cluster;
        world = rehearsal.world;
        cluster.traffic.stop();
        world.runFor(ofSeconds(5));
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE);
        var random = new Random(seed);
        var edits = new ArrayList<>(
                List.of(world.pick(BY_CUSTOMER), Feature.COARSE_SPREAD, Feature.WEIGHTS, Feature.NOTES));
        Collections.shuffle(edits, random);

        for (int turn = 0; turn < 14; turn++) {
            int choice = random.nextInt(10);
            if (choice < 4 && !edits.isEmpty()) {
                var share = Optional.of(Budget.UNLIMITED.withShare(1e-5)).filter(_ -> random.nextBoolean());
                var options = new PlanOptions(false, random.nextInt(4) == 0, true, share);
                rehearsal.await(cluster.operator.edit(
                        edits.removeLast(), options.holding(!options.allowRebuild() && random.nextInt(3) == 0)));
            } else if (choice < 6) {
                setAside(world.pick(VIEWS));
            } else if (choice < 7) {
                rehearsal.await(cluster.operator.applyUnchanged());
            } else if (choice < 8) {
                journal().running().stream()
                        .filter(RunningMigration::canBeRequeued)
                        .findFirst()
                        .ifPresent(running ->
                                log(new Step.Requeue(running.migration().id(), "it changes too many of its rows", 0)));
            } else if (choice < 9) {
                rehearsal.await(cluster.operator.writeSome(cluster.rows));
            } else if (random.nextInt(3) == 0) {
                cluster.log.leader().ifPresent(rehearsal::crashAWhile);
                world.runFor(ofSeconds(9));
            }
            world.runFor(ofMillis(world.pick(List.of(10, 10, 100, 600, 12_000))));
        }

        world.runUntil(
                "the views' return",
                ofMinutes(10),
                () -> cluster.log.witness().setAside().all().isEmpty());
        while (!journal().running().isEmpty() || !journal().queue().entries().isEmpty()) {
            world.runUntil(
                    "a hold, or the end of all",
                    ofMinutes(10),
                    () -> hold().isPresent()
                            || (journal().running().isEmpty()
                                    && journal().queue().entries().isEmpty()));
            hold().ifPresent(hold -> assertThat(
                            rehearsal.await(cluster.operator.promote(hold)).phase())
                    .isEqualTo(Phase.DONE));
        }
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    private Optional<Long> hold() {
        return journal().running().stream()
                .filter(running -> running.phase() == Phase.HELD)
                .map(running -> running.migration().id())
                .findFirst();
    }

    /** As the coordinator does it, which first has the migrations that build on the view begin again. */
    private void setAside(String view) {
        var stores = journal()
                .live()
                .catalog()
                .relations()
                .get(view)
                .stores()
                .filter(store -> journal().live().dataflow().storesById().get(store) instanceof Store.Derived)
                .toList();
        var all = Downstream.of(stores, List.of(journal().dataflow()));
        List<RunningMigration> building = journal().running().stream()
                .filter(running -> all.stream().anyMatch(running.migration().footprint()::owns))
                .toList();
        if (building.stream().allMatch(RunningMigration::canBeRequeued)
                && cluster.log.witness().setAside().all().stream()
                        .allMatch(group -> Collections.disjoint(group.stores(), all))) {
            building.forEach(
                    running -> log(new Step.Requeue(running.migration().id(), "it changes too many of its rows", 0)));
            log(new Step.SetAsideStores(stores, SetAside.Cause.HEAVY_WRITE, "of a write", 0));
        }
    }

    private void log(Step step) {
        cluster.log.replay(new Entry(cluster.log.term(), step));
    }

    private Journal journal() {
        return cluster.state().journal();
    }
}
