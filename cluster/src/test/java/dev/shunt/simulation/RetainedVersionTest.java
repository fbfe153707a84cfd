package dev.shunt.simulation;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Budget;
import dev.shunt.change.PlanOptions;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.world.World;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The version before is to be kept for an hour, under writes. */
class RetainedVersionTest {
    private static final Definition REGROUPED = Definition.PLAIN.toggle(Feature.OTHER_KEY);
    private static final PlanOptions SLOWLY =
            new PlanOptions(false, false, true, Optional.of(Budget.UNLIMITED.withShare(1e-7)));

    private final World world = new World(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(world, Setup.steady().withSlowestTask(ofMillis(1)));

    RetainedVersionTest() {
        await(cluster.operator.setUp(Definition.PLAIN, cluster.rows));
        var retaining =
                new PlanOptions(false, false, true, Optional.empty(), ofHours(1).toMillis());
        await(cluster.operator.follow(
                await(cluster.operator.begin(REGROUPED, retaining)).orElseThrow()));
    }

    @Test
    void itIsFreedOnlyIfWritersWait() {

        assertThat(isRetainedLater()).isTrue();

        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch ? ofSeconds(4) : Duration.ZERO);

        assertThat(isRetainedLater()).isFalse();
    }

    @Test
    void itIsFreedWhileTheNextEditIsBuilt() {
        beginNextEdit(SLOWLY);

        assertThat(isRetainedLater()).isFalse();
        assertThat(cluster.state().journal().filling()).hasSize(1);
    }

    @Test
    void whatIsFreedDoesNotCountAsTheNextEditsDisk() {
        beginNextEdit(SLOWLY);
        assertThat(isRetainedLater()).isFalse();

        assertThat(cluster.state().journal().addedState().values())
                .singleElement()
                .satisfies(added -> assertThat(added.stores()).hasSize(1));
    }

    @Test
    void butNotForAHold() {
        beginNextEdit(SLOWLY.holding(true));

        assertThat(isRetainedLater()).isTrue();
    }

    private void beginNextEdit(PlanOptions options) {
        cluster.traffic.stop();
        world.runFor(ofSeconds(5));
        await(cluster.operator.editInAView(
                "lots", "SELECT id % 5 AS lot, count(*) AS n FROM orders GROUP BY 1", options));
    }

    private boolean isRetainedLater() {
        world.runFor(ofSeconds(20));
        return cluster.state().journal().live().retainsPrior();
    }

    private <T> T await(CompletableFuture<T> future) {
        return world.await("an answer", ofMinutes(10), future);
    }
}
