package dev.shunt.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.coordinator.term.Limits;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.disk.SimulatedReplicas;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.model.Feature;
import dev.shunt.simulation.model.Put;
import dev.shunt.simulation.world.Observer;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay puts several epochs into one, on fewer nodes. It must come no nearer to an epoch's limit than they did. */
class LongReplayTest implements Observer {
    private final Rehearsal rehearsal = new Rehearsal(
            1,
            Setup.steady()
                    .withShards(6)
                    .withSlowestTask(ofMillis(2))
                    .with(new SimulatedReplicas.Hardware(ofMillis(5), ofMillis(300), 100_000))
                    .with(new Limits(10_000_000, 100_000, 1_000)),
            Definition.PLAIN.toggle(Feature.NOTES));
    private final SimulatedCluster cluster = rehearsal.cluster;

    /** Of a node's rows to its limit. */
    private DoubleSummaryStatistics shares = new DoubleSummaryStatistics();

    @ParameterizedTest(name = "the coordinator: {0}")
    @ValueSource(booleans = {true, false})
    void itsLimitGrowsWithIt(boolean ofTheCoordinator) {
        NodeId coordinator = cluster.log.leader().orElseThrow();
        NodeId lost = ofTheCoordinator ? coordinator : rehearsal.shardLeaderOtherThan(coordinator);
        cluster.traffic.stop();
        cluster.network.chargeFor(
                request -> request instanceof ToWorker.AwaitCheckpoint ? ofSeconds(1) : Duration.ZERO);
        cluster.network.chargeWork(epoch -> ofMillis(10 * rowsOf(epoch)));
        keepWriting(0);
        rehearsal.world.runFor(ofSeconds(8));
        rehearsal.world.watch(this);
        rehearsal.world.runFor(ofSeconds(6));
        rehearsal.world.runUntil(
                "much to replay",
                ofSeconds(10),
                () -> cluster.state().published().point().position()
                        > cluster.state().checkpoint().point().position() + 10);
        double usual = shares.getMax();
        long generation = cluster.state().generation().number();

        cluster.crash(lost);
        rehearsal.world.runUntil(
                "a failover", ofSeconds(10), () -> cluster.state().generation().number() > generation);
        shares = new DoubleSummaryStatistics();
        rehearsal.world.runUntil("the replay", ofSeconds(10), () -> shares.getCount() >= 2);

        assertThat(shares.getMax()).isPositive().isLessThanOrEqualTo(usual);
    }

    @Override
    public <Q> void sending(NodeId from, NodeId to, Endpoint<Q, ?> endpoint, Q request) {
        if (request instanceof ToWorker.RunEpoch epoch) {
            shares.accept((double) rowsOf(epoch) / epoch.limit().excessSteps());
        }
    }

    private void keepWriting(int first) {
        List<Put> puts = IntStream.range(first, first + 30)
                .mapToObj(id -> new Put("notes", id % 300, List.of(id % 5), 1))
                .toList();
        var _ = rehearsal.write(puts).whenComplete((_, _) -> keepWriting(first + puts.size()));
    }

    private static long rowsOf(ToWorker.RunEpoch epoch) {
        return epoch.writes().stream().mapToLong(Portion::rows).sum();
    }
}
