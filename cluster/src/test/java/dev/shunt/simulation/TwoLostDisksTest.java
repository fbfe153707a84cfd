package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.simulation.disk.SimulatedDisk;
import dev.shunt.simulation.model.Definition;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The log is trimmed behind checkpoints that a shard's third replica lacks, and then the other two lose their disks. */
class TwoLostDisksTest {
    private static final ShardId SHARD = new ShardId(0);

    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "3, true", "1, false", "2, false", "3, false"})
    void noWriteIsLost(long seed, boolean thirdIsDown) {
        var rehearsal =
                new Rehearsal(seed, Setup.steady().withNodes(5).withShards(thirdIsDown ? 5 : 1), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        List<NodeId> home = cluster.state().placement().of(SHARD);
        NodeId third = home.getLast();
        if (thirdIsDown) {
            cluster.crash(third);
        } else {
            cluster.disk(third).delayOperations(ofSeconds(60));
        }
        long before = cluster.state().checkpoint().id().number();
        rehearsal.world.runUntil(
                "three checkpoints",
                Calm.PATIENCE,
                () -> cluster.state().checkpoint().id().number() >= before + 3);
        assertThat(cluster.disk(third).holds(SHARD, cluster.state().checkpoint().id()))
                .isFalse();

        home.forEach(cluster::crash);
        cluster.disk(third).delayOperations(Duration.ZERO);
        home.subList(0, 2).forEach(node -> cluster.disk(node).restore(new SimulatedDisk()));

        Calm.settle(cluster, completedFuture(null));
    }

    @ParameterizedTest
    @CsvSource({"1, 0, 1", "2, 1, 2", "3, 0, 2"})
    void norIfSparesFail(long seed, int firstFailing, int endOfFailing) {
        var rehearsal = new Rehearsal(seed, Setup.steady().withNodes(5).withShards(1), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        List<NodeId> home = cluster.state().placement().of(SHARD);
        List<NodeId> failing = cluster.nodes().stream()
                .filter(node -> !home.contains(node))
                .toList()
                .subList(firstFailing, endOfFailing);
        failing.forEach(node -> cluster.disk(node).refuseFilesOf(Set.of(SHARD)));
        cluster.crash(home.getLast());
        long before = cluster.state().checkpoint().id().number();
        for (int tenths = 0; tenths < 400 && cluster.state().checkpoint().id().number() < before + 3; tenths++) {
            rehearsal.world.runFor(Duration.ofMillis(100));
        }
        long recorded = cluster.state().checkpoint().id().number() - before;

        home.forEach(cluster::crash);
        failing.forEach(node -> cluster.disk(node).refuseFilesOf(Set.of()));
        home.subList(0, 2).forEach(node -> cluster.disk(node).restore(new SimulatedDisk()));
        Calm.settle(cluster, completedFuture(null));
        assertThat(recorded > 1).as("checkpoints went on").isEqualTo(failing.size() == 1);
    }
}
