package dev.shunt.worker;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.engine.build.ScanGrant;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.World;
import dev.shunt.topology.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ScanPaceTest {
    private static final ScanGrant FREE = ScanGrant.of(Integer.MAX_VALUE);

    private final World world = new World(1);
    private final Map<Integer, Long> granted = new HashMap<>();
    private boolean scanning = true;
    private int grants;
    private final ScanPace pace = new ScanPace(new NodeProcess(world, new NodeId(0), 1).newThread(), grant -> {
        grants++;
        grant.rowsByMigration().forEach((migration, rows) -> granted.merge(migration, rows, Long::sum));
        return scanning;
    });

    @Test
    void aShareHoldsBackOnlyTheScansOfItsOwnMigrationHoweverOftenEpochsCome() {
        for (int epoch = 0; epoch < 10; epoch++) {
            pace.follow(paced(400));
            world.runFor(ofSeconds(2));
        }

        assertThat(granted).containsOnlyKeys(0);
        assertThat(granted.get(0)).isBetween(20 * 400L - 10, 20 * 400L);
    }

    @Test
    void partsOfARowAddUp() {
        pace.follow(paced(0.5));
        world.runFor(ofSeconds(21));

        assertThat(granted).containsEntry(0, 10L);
    }

    @Test
    void nothingIsGrantedUnlessSomeScanIsHeldBack() {
        pace.follow(FREE);
        world.runFor(ofSeconds(1));
        assertThat(grants).isZero();

        pace.follow(paced(400));
        pace.follow(FREE);
        world.runFor(ofSeconds(1));
        assertThat(grants).isZero();

        pace.follow(paced(400));
        scanning = false;
        world.runFor(ofSeconds(1));
        assertThat(grants).isOne();
    }

    private static ScanGrant paced(double rate) {
        return new ScanGrant(Map.of(0, 0L, 10, 1_000_000L), Set.of(0), false, Optional.of(Map.of(0, rate)));
    }
}
