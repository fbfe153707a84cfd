package dev.shunt.coordinator.migration;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.shunt.estimate.Speed;
import dev.shunt.health.Capacity;
import dev.shunt.health.ProcessorTimes.Cores;
import dev.shunt.testing.Shapes;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineSpeedTest {
    private static final int SHARDS = 160;
    private static final ClusterShape FORTY_NODES_IN_THREE_ZONES =
            new ClusterShape(Shapes.onHosts("abc".repeat(13) + "a").peers(), SHARDS);

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a machine for each node, 40, 40, 4, 4, 160",
        "a machine for each zone, 40, 3, 4, 4, 12",
        "containers with quotas on large machines, 40, 3, 64, 2, 80",
        "half the nodes have yet to measure, 20, 40, 4, 4, 80",
        "none has, 0, 40, 4, 4, 12",
        "more cores than shards, 40, 40, 16, 16, 160"
    })
    void theFirstGuessCountsTheCoresThatTheNodesHave(
            String name, int measured, int machines, int count, int quota, double cores) {
        Map<NodeId, Capacity> capacities = FORTY_NODES_IN_THREE_ZONES.staying().stream()
                .limit(measured)
                .collect(toMap(
                        node -> node,
                        node -> new Capacity(
                                new Cores("machine " + node.number() % machines, count, quota), 5_000, 0, 0, 0)));

        Speed speed = MachineSpeed.of(List.of(), FORTY_NODES_IN_THREE_ZONES, quota, capacities);

        double ofACore = Speed.learntFrom(List.of(), 1).stepsPerSecond();
        assertThat(speed.stepsPerSecond() * SHARDS).isCloseTo(cores * ofACore, withinPercentage(1));
    }
}
