package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.simulation.model.Definition;
import dev.shunt.topology.NodeId;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** With any one node dead, frozen or cut off, writes are acknowledged and still appear within ten seconds. */
class OneNodeDownTest {
    enum Outage {
        CRASHED,
        WITHOUT_POWER,
        FROZEN,
        CUT_OFF,
        DEAF,
        MUTE,
        CUT_FROM_ONE_PEER
    }

    static Stream<Arguments> outages() {
        return Stream.of(Outage.values())
                .flatMap(outage -> Stream.of(3, 5)
                        .flatMap(nodes -> Stream.of(true, false).map(leads -> Arguments.of(outage, nodes, leads))));
    }

    @ParameterizedTest(name = "{0}, of {1} nodes, the coordinator: {2}")
    @MethodSource("outages")
    @SuppressWarnings("EnumOrdinal") // It only gives each outage a seed of its own.
    void writesAndAMigrationGoOn(Outage outage, int nodes, boolean coordinator) {
        var rehearsal = new Rehearsal(outage.ordinal(), Setup.steady().withNodes(nodes), Definition.PLAIN);
        SimulatedCluster cluster = rehearsal.cluster;
        MigrationReport begun =
                rehearsal.await(cluster.operator.begin(Change.FORK.target())).orElseThrow();
        NodeId leader = cluster.log.leader().orElseThrow();
        NodeId victim = coordinator ? leader : rehearsal.shardLeaderOtherThan(leader);

        begin(outage, rehearsal, victim);
        for (int round = 0; round < 3; round++) {
            rehearsal.world.runFor(ofMillis(100));
            long committed = cluster.log.witness().committed().position();
            rehearsal.world.runFor(Rehearsal.FRESHNESS);
            assertThat(cluster.state().published().point().position()).isGreaterThan(committed);
        }

        assertThat(cluster.state().journal().history().reports().getLast())
                .returns(begun.id(), MigrationReport::id)
                .returns(Phase.DONE, MigrationReport::phase);
        rehearsal.finish();
    }

    @Test
    void onTwoHostsTheClusterGoesOnWithOne() {
        var rehearsal = new Rehearsal(1, Setup.steady().withNodes(3, 2), Definition.PLAIN);
        NodeId aloneOnItsHost = new NodeId(1);
        rehearsal.cluster.crash(aloneOnItsHost);
        assertThat(rehearsal.migrate(Change.FORK.target()).phase()).isEqualTo(Phase.DONE);
        rehearsal.cluster.revive(aloneOnItsHost);
        rehearsal.finish();
    }

    private static void begin(Outage outage, Rehearsal rehearsal, NodeId victim) {
        SimulatedCluster cluster = rehearsal.cluster;
        Consumer<NodeId> inward = other -> cluster.network.cut(other, victim);
        Consumer<NodeId> outward = other -> cluster.network.cut(victim, other);
        switch (outage) {
            case CRASHED -> cluster.crash(victim);
            case WITHOUT_POWER -> cluster.cutPower(victim);
            case FROZEN -> cluster.pause(victim);
            case CUT_OFF -> cluster.nodes().forEach(inward.andThen(outward));
            case DEAF -> cluster.nodes().forEach(inward);
            case MUTE -> cluster.nodes().forEach(outward);
            case CUT_FROM_ONE_PEER -> inward.andThen(outward).accept(rehearsal.shardLeaderOtherThan(victim));
        }
    }
}
