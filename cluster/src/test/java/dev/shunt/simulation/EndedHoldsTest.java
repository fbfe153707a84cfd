package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.PlanOptions;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.VersionLayout;
import dev.shunt.simulation.client.Client;
import dev.shunt.simulation.client.Operator;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read asks for a frontier and then for its layout, and one of two holds may end at any time. */
class EndedHoldsTest {
    private final Rehearsal rehearsal = new Rehearsal(1);
    private final SimulatedCluster cluster = rehearsal.cluster;
    private final Operator operator = cluster.operator;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noLayoutLacksAHoldThatItsFrontierNames(boolean promoted) {
        long first = hold(Feature.OTHER_KEY);
        hold(Feature.COARSE_SPREAD);
        var name = ToCoordinator.FetchLayout.of(cluster.state().published());
        assertThat(name.held()).hasSize(2);
        rehearsal.await(promoted ? operator.promote(first) : operator.cancel(first));
        NodeId leader = cluster.log.leader().orElseThrow();

        Throwable failure = rehearsal.await(cluster.network
                .at(leader)
                .call(leader, ToCoordinator.LAYOUT, new ToCoordinator.UpdateLayout(VersionLayout.NONE.stamp(), name))
                .handle((_, thrown) -> thrown));

        assertThat(failure).isNotNull();
        assertThat(Futures.cause(failure)).hasMessageContaining("was held is no longer");
    }

    @Test
    void noFrontierNamesAHoldThatHasEndedThoughNoEpochHasComeSince() {
        hold(Feature.OTHER_KEY);
        long second = hold(Feature.COARSE_SPREAD);
        cluster.traffic.stop();
        cluster.world.runFor(Duration.ofSeconds(7));
        NodeId leader = cluster.log.leader().orElseThrow();
        cluster.network.delay(rehearsal.shardLeaderOtherThan(leader), Duration.ofMillis(400));
        rehearsal.cancelNow();
        cluster.world.runUntil(
                "the hold end",
                Calm.PATIENCE,
                () -> cluster.state().journal().running(second).isEmpty());

        Client.Reading read = rehearsal.await(cluster.member(leader).client().read(false, Duration.ZERO, _ -> true));

        assertThat(read.publication().held()).hasSize(1).doesNotContain(second);
    }

    private long hold(Feature feature) {
        var options = new PlanOptions(false, false, false, Optional.empty()).holding(true);
        return rehearsal
                .await(operator.begin(Definition.PLAIN.toggle(feature), options)
                        .thenCompose(begun -> operator.follow(begun.orElseThrow())))
                .id();
    }
}
