package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.StatusApi.NodeStatus;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.LoadFile;
import dev.shunt.simulation.disk.SimulatedDisk;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Disks are lost one at a time while the rows of an acknowledged load are only in its files. */
class CommittedFilesTest implements Observer {
    private final World world = new World(1);
    private final List<LoadFile> files = new ArrayList<>();
    private SimulatedCluster cluster;

    @Test
    void everyDiskCanBeReplacedInTurnIfStatusIsHeeded() {
        commitALoad(3);
        for (NodeId node : cluster.nodes()) {
            cluster.crash(node);
            cluster.disk(node).restore(new SimulatedDisk());
            world.runFor(ofSeconds(1));
            cluster.revive(node);
            awaitCaughtUp(node);
            assertThat(files).allMatch(file -> hasWhole(node, file));
        }
        finish();
    }

    @Test
    void aNodeThatCannotTakeItsFilesBackCountsAsBehind() {
        commitALoad(3);
        NodeId node = files.getFirst().holders().getLast();
        cluster.crash(node);
        cluster.disk(node).loadFiles().clear();
        cluster.disk(node).setFull(true);
        cluster.revive(node);
        world.runFor(ofSeconds(10));

        assertThat(statusOf(node).replicasBehind()).isPositive();
        cluster.disk(node).setFull(false);
        awaitCaughtUp(node);
        finish();
    }

    @Test
    void damagedCopiesAreFoundAndReplaced() {
        commitALoad(3);
        for (NodeId node : cluster.nodes()) {
            cluster.disk(node).damageLoadFiles();
            world.runUntil("whole copies", Calm.PATIENCE, () -> files.stream().allMatch(file -> hasWhole(node, file)));
        }
        finish();
    }

    @Test
    void otherNodesStandInForThoseThatAreGone() {
        commitALoad(7);
        LoadFile file = files.getFirst();
        for (NodeId node : file.holders()) {
            cluster.crash(node);
            cluster.disk(node).restore(new SimulatedDisk());
            world.runFor(ofSeconds(90));
            assertThat(cluster.nodes())
                    .filteredOn(other -> hasWhole(other, file))
                    .hasSize(3);
        }
        withholdCheckpoints(false);
        world.runUntil("the load in a checkpoint", Calm.PATIENCE, () -> !isNeeded(file));
        finish();
    }

    @Override
    public void committed(Commit commit) {
        if (commit.entry().step() instanceof Step.AcceptWrites writes) {
            writes.parts()
                    .forEach(part -> part.load()
                            .ifPresent(load -> files.addAll(load.files().toList())));
        }
    }

    private void commitALoad(int nodes) {
        cluster = new SimulatedCluster(world, Setup.steady().withNodes(nodes), true);
        await(cluster.operator.setUp(Definition.PLAIN, cluster.rows));
        cluster.traffic.stop();
        world.runFor(ofSeconds(20));
        withholdCheckpoints(true);
        world.watch(this);
        while (files.isEmpty()) {
            await(cluster.operator.writeSome(cluster.rows));
        }
    }

    private void withholdCheckpoints(boolean withhold) {
        cluster.nodes().forEach(node -> cluster.disk(node).setFailsSaves(withhold));
    }

    private void awaitCaughtUp(NodeId node) {
        for (int tries = 0; !statusOf(node).up() || statusOf(node).replicasBehind() > 0; tries++) {
            assertThat(tries).isLessThan(1_000);
            world.runFor(ofMillis(100));
        }
    }

    private NodeStatus statusOf(NodeId node) {
        return await(cluster.operator.status()).nodes().get(node.number());
    }

    private boolean hasWhole(NodeId node, LoadFile file) {
        assertThat(isNeeded(file)).isTrue();
        return file.matches(cluster.disk(node).loadFiles().getOrDefault(file.name(), new byte[0]));
    }

    private boolean isNeeded(LoadFile file) {
        return cluster.log.witness().loads().keptFiles().keeps(file.name());
    }

    private void finish() {
        withholdCheckpoints(false);
        Calm.settle(cluster, CompletableFuture.completedFuture(null));
    }

    private <T> T await(CompletableFuture<T> future) {
        return world.await("the operator's answer", Calm.PATIENCE, future);
    }
}
