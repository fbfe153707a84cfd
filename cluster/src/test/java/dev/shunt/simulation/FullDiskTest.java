package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.engine.build.DiskSpillFile;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.storage.StorageException;
import dev.shunt.topology.NodeId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a migration that meets a full disk, though it was expected to fit. */
class FullDiskTest {
    private static final String CANNOT_SAVE = "While appending to file: No space left on device";

    private final Rehearsal rehearsal = new Rehearsal(1, Setup.steady(), Definition.PLAIN);
    private final SimulatedCluster cluster = rehearsal.cluster;

    @ParameterizedTest
    @ValueSource(strings = {DiskSpillFile.DISK_FULL, CANNOT_SAVE})
    void oneThatFillsTheDiskAgainIsRolledBackAndSaysWhy(String error) {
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
        AtomicInteger left = failWhileItFills(DiskSpillFile.DISK_FULL, 1);

        assertThat(rehearsal.migrate(Change.FORK.target()).phase()).isEqualTo(Phase.DONE);
        assertThat(left).hasValue(0);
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
    private AtomicInteger failWhileItFills(String error, int times) {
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
                    reply.completeExceptionally(new StorageException(error));
                }
            }
        });
        return left;
    }
}
