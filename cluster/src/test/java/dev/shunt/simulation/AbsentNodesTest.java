package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.ledger.Placement;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that return with their disks keep their replicas, and only a shard that needs one gets another meanwhile. */
class AbsentNodesTest {
    private final Rehearsal rehearsal =
            new Rehearsal(1, Setup.steady().withNodes(9).withShards(12), Definition.PLAIN);
    private final SimulatedCluster cluster = rehearsal.cluster;
    private final World world = rehearsal.world;
    private final Placement home = cluster.state().placement();
    private final List<NodeId> two = home.of(new ShardId(0)).subList(0, 2);

    /** Each replica that was ever placed away from its home. */
    private final Set<Replica> strays = new HashSet<>();

    private record Replica(ShardId shard, NodeId node) {}

    AbsentNodesTest() {
        world.watch(new Observer() {
            @Override
            public void committed(Commit commit) {
                for (ShardId shard : cluster.shape().shards()) {
                    commit.after().placement().of(shard).stream()
                            .filter(node -> !home.of(shard).contains(node))
                            .forEach(node -> strays.add(new Replica(shard, node)));
                }
            }
        });
    }

    @Test
    void aRestartInWavesPlacesNothingAnew() {
        restartInWaves(5);
        assertThat(strays).isEmpty();
    }

    @Test
    void aLongWaitForTheSecondWaveGivesOnlyLoneReplicasASecond() {
        List<NodeId> late = restartInWaves(100);
        assertThat(strays)
                .isNotEmpty()
                .extracting(Replica::shard)
                .containsExactlyInAnyOrderElementsOf(shardsWhoseHome(
                        nodes -> nodes.stream().filter(late::contains).count() == 2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoNodesThatAreAwayCostOneCopyOfEachShardThatTheyShare(boolean coordinatorChanges) {
        two.forEach(cluster::crash);
        world.runFor(ofSeconds(8));
        if (coordinatorChanges) {
            cluster.log.elect(cluster.log.voters().last());
        }
        long checkpoint = cluster.state().checkpoint().id().number();
        world.runFor(ofSeconds(12));
        assertThat(cluster.state().checkpoint().id().number()).isGreaterThan(checkpoint);

        Calm.settle(cluster, completedFuture(null));
        assertThat(cluster.state().placement()).isEqualTo(home);
        assertThat(strays)
                .extracting(Replica::shard)
                .containsExactlyInAnyOrderElementsOf(shardsWhoseHome(nodes -> nodes.containsAll(two)));
    }

    @Test
    void aShardThatIsPutTogetherFromItsSpareGetsAStandInAtOnce() {
        List<NodeId> replicas = homeOfFewVoters();
        cluster.crash(replicas.getFirst());
        long before = cluster.state().checkpoint().id().number();
        world.runUntil(
                "three checkpoints",
                Calm.PATIENCE,
                () -> cluster.state().checkpoint().id().number() >= before + 3);

        long generation = cluster.state().generation().number();
        cluster.nodes().forEach(cluster::crash);
        cluster.nodes().stream()
                .filter(node -> !replicas.subList(1, 3).contains(node))
                .forEach(cluster::revive);
        world.runUntil(
                "a generation",
                Calm.PATIENCE,
                () -> cluster.state().generation().number() > generation);
        long checkpoint = cluster.state().checkpoint().id().number();
        world.runFor(ofSeconds(7));

        assertThat(world.counts()).containsKey("disk: put a replica together");
        assertThat(cluster.state().checkpoint().id().number()).isGreaterThan(checkpoint);
        Calm.settle(cluster, completedFuture(null));
    }

    /** The node that both have yet to reach has more cut links than either of them. */
    @Test
    void twoThatReturnAndOpenOneLinkLateEndNoGeneration() {
        List<NodeId> others = cluster.nodes().stream()
                .filter(node -> !cluster.log.voters().contains(node))
                .toList();
        List<NodeId> away = others.subList(0, 2);
        away.forEach(cluster::pause);
        world.runFor(ofSeconds(10));
        long generation = cluster.state().generation().number();
        assertThat(cluster.state().generation().leaders()).contains(others.getLast());

        for (NodeId node : away) {
            cluster.network.cut(node, others.getLast());
            cluster.revive(node);
        }
        world.runFor(ofMillis(1_500));

        assertThat(cluster.state().generation().number()).isEqualTo(generation);
        Calm.settle(cluster, completedFuture(null));
    }

    @Test
    void nodesThatStayAwayAreReplaced() {
        two.forEach(cluster::crash);
        world.runFor(ofSeconds(80));
        assertThat(cluster.shape().shards())
                .allSatisfy(shard -> assertThat(cluster.state().placement().of(shard))
                        .hasSize(3)
                        .doesNotContainAnyElementsOf(two)
                        .allMatch(node -> cluster.disk(node)
                                .holds(shard, cluster.state().checkpoint().id())));
        Calm.settle(cluster, completedFuture(null));
    }

    /** The second wave is one shard's home and all that have no vote, and starts a node at a time. Returns its nodes. */
    private List<NodeId> restartInWaves(int secondsBetween) {
        Set<NodeId> voters = cluster.log.voters();
        List<NodeId> missing = homeOfFewVoters();
        List<NodeId> late = cluster.nodes().stream()
                .filter(node -> missing.contains(node) || !voters.contains(node))
                .toList();
        cluster.nodes().forEach(cluster::crash);
        cluster.nodes().stream().filter(node -> !late.contains(node)).forEach(cluster::revive);
        world.runFor(ofSeconds(secondsBetween));
        for (NodeId node : late) {
            cluster.revive(node);
            world.runFor(ofSeconds(2));
        }
        Calm.settle(cluster, completedFuture(null));
        assertThat(cluster.state().placement()).isEqualTo(home);
        return late;
    }

    private List<NodeId> homeOfFewVoters() {
        return home.replicas().stream()
                .filter(nodes ->
                        nodes.stream().filter(cluster.log.voters()::contains).count() <= 1)
                .findFirst()
                .orElseThrow();
    }

    private List<ShardId> shardsWhoseHome(Predicate<List<NodeId>> test) {
        return cluster.shape().shards().stream()
                .filter(shard -> test.test(home.of(shard)))
                .toList();
    }
}
