package dev.shunt.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WrongClockTest {
    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(world, Setup.steady());

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void theCoordinatorsOwnClockDoesNotGetIntoTheLog(int days) {
        world.await("the graph", ofMinutes(1), cluster.operator.setUp(Definition.WITH_CHANGELOGS, cluster.rows));
        var coordinator = new NodeId(world.await("the status", ofMinutes(1), cluster.operator.status())
                .coordinator());

        cluster.member(coordinator).process().setWallClockWrongBy(Duration.ofDays(days));
        world.runFor(ofSeconds(20));

        assertThat(cluster.log.witness().publishedAtMillis())
                .isCloseTo(world.now().toMillis(), within(5_000L));
    }
}
