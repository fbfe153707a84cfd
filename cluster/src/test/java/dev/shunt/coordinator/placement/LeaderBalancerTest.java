package dev.shunt.coordinator.placement;

import static java.util.Collections.frequency;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.health.Capacity;
import dev.shunt.health.ProcessorTimes.Cores;
import dev.shunt.ledger.Placement;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaderBalancerTest {
    private static final ClusterShape SHAPE = PlacementPolicyTest.shape(40, 3, 160);
    private static final List<List<NodeId>> REPLICAS = PlacementPolicyTest.place(
                    SHAPE, Placement.NONE, new TreeSet<>(SHAPE.nodes()))
            .replicas();
    private static final List<NodeId> EVEN = PlacementPolicy.leaders(REPLICAS);
    private static final NodeId COORDINATOR = REPLICAS.getFirst().getLast();
    private static final NodeId SLOW = REPLICAS.getFirst().getFirst();

    private final LeaderBalancer balancer = new LeaderBalancer(COORDINATOR, Duration.ZERO);
    private final Random noise = new Random(1);
    private double utilization = 0.6;
    private int second;

    @Test
    void likeMachinesKeepTheirShardsThoughTheirFiguresAreNoisy() {
        assertThat(movesIn(200, _ -> noise.nextDouble(0.8, 1.2))).isZero();
    }

    @Test
    void aSlowMachineIsRelievedOnceAndGetsItsShardsBackOnceItIsWell() {
        assertThat(movesIn(200, node -> noise.nextDouble(0.9, 1.1) * (node.equals(SLOW) ? 0.5 : 1)))
                .isOne();
        assertThat(frequency(leaders(), SLOW)).isLessThanOrEqualTo(1);
        assertThat(frequency(leaders(), COORDINATOR)).isLessThanOrEqualTo(4);
        assertThat(SHAPE.nodes()).allMatch(node -> frequency(leaders(), node) <= 5);
        assertThat(IntStream.range(0, EVEN.size()))
                .allMatch(shard -> REPLICAS.get(shard).contains(leaders().get(shard)));

        assertThat(movesIn(200, _ -> noise.nextDouble(0.95, 1.05))).isOne();
        assertThat(leaders()).isEqualTo(EVEN);
    }

    @Test
    void aSlowCopysetKeepsOnlyTheShardsThatNoOtherNodeHas() {
        var speeds = new NodeSpeeds(REPLICAS.getFirst().stream().collect(Collectors.toMap(node -> node, _ -> 0.4)));

        assertThat(speeds.leaders(REPLICAS))
                .filteredOn(REPLICAS.getFirst()::contains)
                .hasSameSizeAs(REPLICAS.stream()
                        .filter(REPLICAS.getFirst()::containsAll)
                        .toList());
        assertThat(SHAPE.nodes()).allMatch(node -> frequency(leaders(), node) <= 5);
    }

    @Test
    void aVeryFastMachineGetsNoMoreThanAFailoverCouldGiveIt() {
        NodeId fast = SHAPE.nodes().getLast();
        movesIn(20, node -> node.equals(fast) ? 8 : node.equals(SLOW) ? 0.2 : 1);

        assertThat(frequency(leaders(), SLOW)).isZero();
        assertThat(frequency(leaders(), fast)).isEqualTo(6);
    }

    @Test
    void aNeighbourThatPausesForHalfAMinuteCostsNoSecondMove() {
        assertThat(movesIn(200, node -> node.equals(SLOW) && second % 80 < 40 ? 0.5 : 1))
                .isOne();
    }

    @Test
    void burstsMoveNothing() {
        assertThat(movesIn(300, node -> node.equals(SLOW) && second % 5 < 4 ? 0.4 : 1))
                .isZero();
    }

    @Test
    void aNeighbourThatWandersMovesLeadersAtMostTwiceAMinute() {
        assertThat(movesIn(300, node -> node.number() == second / 15 ? 0.4 : 1)).isBetween(1, 10);
    }

    @Test
    void anIdleClusterMovesNothing() {
        utilization = 0.05;

        assertThat(movesIn(60, node -> node.equals(SLOW) ? 0.4 : 1)).isZero();
    }

    @Test
    void aSlowMachineDoesNotWaitForEveryReplicaToBeReady() {
        List<List<NodeId>> ready =
                REPLICAS.stream().map(nodes -> nodes.subList(0, 2)).toList();
        assertThat(balancer.canRelieve(EVEN, ready)).isFalse();

        movesIn(20, node -> node.equals(SLOW) ? 0.4 : 1);

        assertThat(balancer.canRelieve(EVEN, ready)).isTrue();
        assertThat(balancer.canRelieve(balancer.leaders(ready), ready)).isFalse();
    }

    private int movesIn(int seconds, ToDoubleFunction<NodeId> speed) {
        int moves = 0;
        for (int end = second + seconds; second < end; second++) {
            var capacities = new TreeMap<NodeId, Capacity>();
            for (NodeId node : SHAPE.nodes()) {
                var cores = new Cores(node.toString(), 4, 4);
                capacities.put(node, new Capacity(cores, speed.applyAsDouble(node), 0, utilization, utilization));
            }
            List<NodeId> before = leaders();
            balancer.review(capacities, REPLICAS, Duration.ofSeconds(second));
            moves += leaders().equals(before) ? 0 : 1;
        }
        return moves;
    }

    private List<NodeId> leaders() {
        return balancer.leaders(REPLICAS);
    }
}
