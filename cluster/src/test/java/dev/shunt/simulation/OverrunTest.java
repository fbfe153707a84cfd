package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.engine.guard.WorkLimit;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** What becomes of a migration whose own work is too much for an epoch, and of one that merely waits for a long epoch. */
class OverrunTest {
    private final List<Step> steps = new ArrayList<>();
    private Rehearsal rehearsal;
    private SimulatedCluster cluster;
    private World world;
    private ToWorker.RunEpoch running;
    private boolean hasWrites;

    @Test
    void aPatchThatIsTooMuchForAnyEpochIsBuiltInBulk() {
        start(Setup.steady());
        stopTraffic();
        overwhelm(space -> cluster.state().journal().dataflow().stores().stream()
                .anyMatch(store -> store.id().number() == space
                        && store instanceof Store.Derived derived
                        && derived.forkOf().isPresent()));

        assertThat(rehearsal.migrate(Change.FORK.target()).phase()).isEqualTo(Phase.DONE);

        assertThat(steps).filteredOn(Step.Replan.class::isInstance).hasSize(1);
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    @Test
    void aPieceIsNotChargedToTheWritesBesideIt() {
        start(Setup.steady());
        var overruns = new AtomicInteger();
        overwhelm(
                space -> running.builds().advances() && hasWrites && isBuilt(space) && overruns.incrementAndGet() > 0);

        assertThat(rehearsal.migrate(Change.FORK.target()).phase()).isEqualTo(Phase.DONE);

        assertThat(overruns).hasPositiveValue();
        assertThat(steps).noneMatch(Step.Replan.class::isInstance);
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    @Test
    void aViewWhoseRebuildPassesTheLimitFailsAndSaysWhy() {
        start(Setup.steady());
        stopTraffic();
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE, SetAside.Cause.TOO_LARGE);
        int heavy = cluster.state()
                .journal()
                .live()
                .catalog()
                .relations()
                .get("by_customer")
                .stores()
                .findFirst()
                .orElseThrow()
                .number();

        world.watch(new Observer() {
            @Override
            public void writing(int space) {
                if (space == heavy) {
                    EpochGuard.countEntries(1L << 40, 0);
                } else if (running.builds().advances()) {
                    List<StoreId> built = cluster.state().journal().dataflow().stores().stream()
                            .map(Store::id)
                            .filter(store -> isBuilt(store.number()))
                            .toList();
                    throw StoreFailure.indivisible(built, "it changes too many of its rows");
                }
            }
        });
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1_000, List.of(1, 90, 2), 1))));
        world.runFor(Duration.ofSeconds(15));

        assertThat(rehearsal.await(cluster.operator.status()).setAside())
                .singleElement()
                .satisfies(group -> {
                    assertThat(group.failed()).isTrue();
                    assertThat(group.reason()).contains("cannot be built again");
                });
    }

    /** The audit fails the run if any view is set aside. */
    @Test
    void aLongEpochBlamesNoView() {
        start(Setup.steady());
        stopTraffic();
        MigrationReport begun =
                rehearsal.await(cluster.operator.begin(Change.GREEN.target())).orElseThrow();
        var delayed = new AtomicBoolean();
        world.watch(new Observer() {
            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.RunEpoch && !delayed.getAndSet(true)) {
                    receiver.delayTasks(Duration.ofSeconds(40));
                    world.after(Duration.ofSeconds(1), () -> receiver.delayTasks(Duration.ZERO));
                }
            }
        });

        MigrationReport ended = world.await("the migration", Duration.ofMinutes(3), cluster.operator.follow(begun));

        assertThat(ended.phase()).isEqualTo(Phase.DONE);
    }

    private void start(Setup setup) {
        rehearsal = new Rehearsal(1, setup, Definition.PLAIN);
        cluster = rehearsal.cluster;
        world = rehearsal.world;
        world.watch(new Observer() {
            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.RunEpoch order) {
                    running = order;
                    hasWrites = order.limit().ordinarySteps()
                            > WorkLimit.of(0, order.builds().changeRows() * 2, 0)
                                    .ordinarySteps();
                }
            }

            @Override
            public void committed(Commit commit) {
                if (commit.verdict().applied()) {
                    steps.add(commit.entry().step());
                }
            }
        });
    }

    private void stopTraffic() {
        cluster.traffic.stop();
        world.runFor(Duration.ofSeconds(5));
    }

    private boolean isBuilt(int space) {
        Journal journal = cluster.state().journal();
        var store = new StoreId(space);
        return journal.dataflow().storesById().containsKey(store)
                && !journal.live().dataflow().storesById().containsKey(store);
    }

    private void overwhelm(IntPredicate spaces) {
        world.watch(new Observer() {
            @Override
            public void writing(int space) {
                if (running != null && spaces.test(space)) {
                    EpochGuard.countEntries(1L << 40, 0);
                }
            }
        });
    }
}
