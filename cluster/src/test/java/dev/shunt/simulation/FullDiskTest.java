package dev.shunt.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Budget;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.PlanOptions;
import dev.shunt.database.SetAside;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.storage.ReserveReachedException;
import dev.shunt.storage.state.StateResources;
import dev.shunt.topology.NodeId;
import dev.shunt.work.WorkFailure;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** What becomes of a migration that meets a full disk, though it was expected to fit. */
class FullDiskTest {
    private static final WorkFailure CANNOT_SAVE =
            new WorkFailure.DiskError("2.runs", new IOException("No space left on device"));
    private static final WorkFailure CANNOT_SPILL = new WorkFailure.DiskError("1.runs", new ReserveReachedException());

    static final List<WorkFailure> SHORTAGES = List.of(CANNOT_SPILL, CANNOT_SAVE);

    private final Rehearsal rehearsal = new Rehearsal(1, Setup.steady(), Definition.PLAIN);
    private final SimulatedCluster cluster = rehearsal.cluster;

    @ParameterizedTest
    @FieldSource("SHORTAGES")
    void oneThatFillsTheDiskAgainIsRolledBackAndSaysWhy(WorkFailure error) {
        long generation = cluster.state().generation().number();
        failWhileItFills(error, Integer.MAX_VALUE);
        whenItBegins(() ->
                cluster.audits.migrations().cancelling(rehearsal.migration().id()));

        MigrationReport ended = rehearsal.migrate(Change.FORK.target());

        assertThat(ended.phase()).isEqualTo(Phase.ROLLED_BACK);
        assertThat(ended.detail()).contains("too full");
        rehearsal.finish();
        assertThat(cluster.state().generation().number()).isLessThan(generation + 5);
    }

    @Test
    void oneThatMeetsItOnceGoesOn() {
        AtomicInteger left = failWhileItFills(CANNOT_SPILL, 1);

        assertThat(rehearsal.migrate(Change.FORK.target()).phase()).isEqualTo(Phase.DONE);
        assertThat(left).hasValue(0);
    }

    @Test
    void soDoesOneThatMeetsItForAFewSeconds() {
        AtomicInteger left = failWhileItFills(CANNOT_SPILL, 1000);
        whenItBegins(() -> rehearsal.world.after(ofSeconds(5), () -> left.set(0)));

        assertThat(rehearsal.migrate(Change.FORK.target()).phase()).isEqualTo(Phase.DONE);
        rehearsal.finish();
    }

    @Test
    void oneThatHasSavedMuchOutlastsADiskThatIsFullForAFewSeconds() {
        long id = beginAndSaveMuch();

        cluster.disk(cluster.nodes().getLast()).setFull(true);
        rehearsal.world.runFor(ofSeconds(5));
        cluster.disk(cluster.nodes().getLast()).setFull(false);
        rehearsal.world.runFor(ofSeconds(20));

        assertThat(cluster.state().journal().running(id)).isPresent();
    }

    @Test
    void butIsRolledBackIfTheDiskStaysFull() {
        cluster.audits.migrations().cancelling(beginAndSaveMuch());

        cluster.disk(cluster.nodes().getLast()).setFull(true);
        rehearsal.world.runFor(ofSeconds(15));

        assertThat(cluster.state().journal().history().reports().getLast().detail())
                .contains("too full");
    }

    @Test
    void andBeforeItHasTakenTheRoomOfWriters() {
        cluster.audits.migrations().cancelling(beginAndSaveMuch());

        cluster.disk(cluster.nodes().getLast()).reportFree(StateResources.LEAST_FREE_DISK_BYTES + (64 << 20));
        rehearsal.world.runFor(ofSeconds(15));

        assertThat(cluster.state().journal().history().reports().getLast().detail())
                .contains("too full");
    }

    @Test
    void writersAreNotStoppedForReservedRoomThatABackfillHasTakenButNotSavedYet() {
        cluster.traffic.stop();
        rehearsal.world.runFor(ofSeconds(5));
        rehearsal.enlargeSamples(_ -> true, 1e6);
        var slowly = new PlanOptions(false, false, true, Optional.of(Budget.UNLIMITED.withShare(1e-7)));
        assertThat(rehearsal.await(cluster.operator.begin(Change.GREEN.target(), slowly)))
                .isPresent();
        long reserved = rehearsal.migration().reservedDiskBytes();
        cluster.disk(cluster.nodes().getLast()).reportFree(StateResources.LEAST_FREE_DISK_BYTES + reserved / 2);
        rehearsal.world.runFor(ofSeconds(1));
        long committed = cluster.log.witness().committed().position();
        var _ = rehearsal.write(List.of(new Put("orders", 1_000, List.of(1, 90, 2), 1)));
        rehearsal.world.runFor(ofSeconds(1));
        assertThat(cluster.log.witness().committed().position()).isEqualTo(committed);

        cluster.nodes().forEach(node -> cluster.disk(node).reportBackfills(reserved / 4));
        var _ = rehearsal.write(List.of(new Put("orders", 1_001, List.of(1, 90, 2), 1)));
        rehearsal.world.runFor(ofSeconds(2));

        assertThat(cluster.log.witness().committed().position()).isGreaterThan(committed);
    }

    @Test
    void filesThatNoCheckpointHoldsYetAreReasonEnoughToRollBack() {
        cluster.traffic.stop();
        rehearsal.world.runFor(ofSeconds(5));
        var slowly = new PlanOptions(false, false, true, Optional.of(Budget.UNLIMITED.withShare(1e-7)));
        assertThat(rehearsal.await(cluster.operator.begin(Change.GREEN.target(), slowly)))
                .isPresent();
        cluster.audits.migrations().cancelling(rehearsal.migration().id());

        cluster.disk(cluster.nodes().getFirst()).reportBackfills(1L << 30);
        cluster.disk(cluster.nodes().getLast()).reportFree(StateResources.LEAST_FREE_DISK_BYTES + (64 << 20));
        rehearsal.world.runFor(ofSeconds(15));

        assertThat(cluster.state().journal().history().reports().getLast().detail())
                .contains("too full");
    }

    @Test
    void aViewWhoseRebuildFillsTheDiskFailsAndSaysWhyUntilThereIsRoom() {
        cluster.traffic.stop();
        rehearsal.world.runFor(ofSeconds(5));
        cluster.audits.migrations().expectSetAside(SetAside.Cause.HEAVY_WRITE, SetAside.Cause.TOO_LARGE);
        AtomicInteger left = failWhileItFills(CANNOT_SPILL, 1000);
        long first = cluster.state().journal().lastMigration() + 1;
        LongStream.range(first, first + 20).forEach(cluster.audits.migrations()::cancelling);
        List<StoreId> stores = cluster.state()
                .journal()
                .live()
                .catalog()
                .relations()
                .get("by_customer")
                .stores()
                .toList();

        cluster.log.replay(new Entry(
                cluster.log.term(), new Step.SetAsideStores(stores, SetAside.Cause.HEAVY_WRITE, "of a write", 0)));
        rehearsal.world.runFor(ofSeconds(60));

        assertThat(rehearsal.await(cluster.operator.status()).setAside())
                .singleElement()
                .satisfies(group -> {
                    assertThat(group.failed()).isTrue();
                    assertThat(group.reason()).contains("too full");
                });
        assertThat(cluster.state().journal().lastMigration()).isEqualTo(first);

        left.set(0);
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1_000, List.of(1, 90, 2), 1))));
        rehearsal.world.runUntil(
                "its return",
                Calm.PATIENCE,
                () -> cluster.log.witness().setAside().all().isEmpty());
    }

    @Test
    void theWayBackFromARebuildGoesOnOnceThereIsRoom() {
        long generation = cluster.state().generation().number();
        AtomicInteger left = failARebuildBothWays();
        assertThat(cluster.state().generation().number()).isLessThan(generation + 10);

        left.set(0);

        rehearsal.world.runUntil(
                "its end",
                Calm.PATIENCE,
                () -> cluster.state().journal().running().isEmpty());
    }

    @Test
    void untilThenItDoesNotFillTheDiskAgain() {
        AtomicInteger left = failARebuildBothWays();
        int before = left.get();

        rehearsal.world.runFor(ofSeconds(30));

        assertThat(before - left.get()).as("further tries").isLessThan(2);
    }

    @Test
    void itIsTriedEverMoreSeldomButAtOnceWhenRoomIsMade() {
        NodeId node = cluster.nodes().getLast();
        AtomicInteger left = failARebuildBothWays();
        int before = left.get();
        rehearsal.world.runFor(ofMinutes(6));
        assertThat(before - left.get()).as("further tries").isLessThan(5);
        cluster.disk(node).setFull(true);
        rehearsal.world.runFor(ofSeconds(5));

        left.set(0);
        cluster.disk(node).setFull(false);
        rehearsal.world.runFor(ofSeconds(20));

        assertThat(cluster.state().journal().running()).isEmpty();
    }

    private AtomicInteger failARebuildBothWays() {
        cluster.traffic.stop();
        cluster.operator.allowRebuilds();
        AtomicInteger left = failWhileItFills(CANNOT_SPILL, 1000);
        cluster.audits.migrations().cancelling(cluster.state().journal().lastMigration() + 1);
        var _ = cluster.operator.begin(Change.REBUILD.target());
        rehearsal.world.runFor(ofSeconds(60));
        return left;
    }

    /** It is too slow to end, and some checkpoint holds a gigabyte for it on every node. */
    private long beginAndSaveMuch() {
        cluster.traffic.stop();
        rehearsal.world.watch(new Observer() {
            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                var _ = reply.thenAccept(answer -> {
                    if (answer instanceof ToWorker.Saved saved) {
                        saved.migrationBytes().values().forEach(bytes -> bytes.replaceAll((_, _) -> 1L << 30));
                    }
                });
            }
        });
        var slowly = new PlanOptions(false, false, true, Optional.of(Budget.UNLIMITED.withShare(1e-7)));
        rehearsal.world.runFor(ofSeconds(5));
        long id = rehearsal
                .await(cluster.operator.begin(Change.GREEN.target(), slowly))
                .orElseThrow()
                .id();
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1_000, List.of(1, 90, 2), 1))));
        rehearsal.world.runUntil(
                "a checkpoint",
                Calm.PATIENCE,
                () -> cluster.state()
                                .journal()
                                .running(id)
                                .orElseThrow()
                                .progress()
                                .diskBytes()
                        >= 1L << 30);
        return id;
    }

    @Test
    void oneIsNotGivenUpForADiskThatIsFullWithoutIt() {
        NodeId node = cluster.nodes().getLast();
        AtomicInteger left = failWhileItFills(CANNOT_SAVE, 4);
        whenItBegins(() -> cluster.disk(node).setFull(true));

        assertThat(rehearsal.migrate(Change.FORK.target()).phase()).isEqualTo(Phase.DONE);
        assertThat(left).hasValue(0);
        cluster.disk(node).setFull(false);
        rehearsal.world.runFor(ofSeconds(1));
        rehearsal.finish();
    }

    private void whenItBegins(Runnable action) {
        rehearsal.world.watch(new Observer() {
            @Override
            public void committed(Commit commit) {
                if (commit.entry().step() instanceof Step.BeginMigration) {
                    action.run();
                }
            }
        });
    }

    /** Ends so many generations, and gives how many are left. */
    private AtomicInteger failWhileItFills(WorkFailure error, int times) {
        var left = new AtomicInteger(times);
        rehearsal.world.watch(new Observer() {
            private long failedGeneration;

            @Override
            public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
                if (request instanceof ToWorker.RunEpoch order
                        && order.builds().advances()
                        && !cluster.state().journal().filling().isEmpty()
                        && order.epoch().generation() > failedGeneration
                        && left.get() > 0) {
                    failedGeneration = order.epoch().generation();
                    left.decrementAndGet();
                    reply.completeExceptionally(error);
                }
            }
        });
        return left;
    }
}
