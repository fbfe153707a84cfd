package dev.shunt.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.StatusApi;
import dev.shunt.database.CommitPoint;
import dev.shunt.gateway.EventDrivenGateway.Pinned;
import dev.shunt.protocol.ToCoordinator.FindFrontier;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.model.Put;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LagAfterElectionTest {
    @Test
    void aNewCoordinatorCountsTheTimeThatAWriteHasWaitedBeforeIt() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        cluster.world.runFor(ofSeconds(7));
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1, List.of(1, 50), 1))));
        List<NodeId> nodes = cluster.nodes();
        nodes.forEach(cluster::crash);
        assertThat(cluster.state().published().point())
                .isLessThan(cluster.log.witness().committed());
        cluster.world.runFor(ofSeconds(60));

        nodes.forEach(cluster::revive);
        StatusApi.Status status = rehearsal.await(cluster.operator.status());

        assertThat(status.publishedPoint()).isLessThan(status.committedPoint());
        assertThat(status.lagSeconds()).isBetween(60.0, 90.0);
    }

    @Test
    void theFirstReadAfterAnOutageHasTheWritesFromBeforeIt() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        cluster.world.runFor(ofSeconds(7));
        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch ? ofSeconds(1) : Duration.ZERO);
        rehearsal.await(CompletableFuture.allOf(IntStream.range(0, 100)
                .mapToObj(id -> rehearsal.write(List.of(new Put("orders", id, List.of(1, 50), 1))))
                .toArray(CompletableFuture[]::new)));
        CommitPoint acknowledged = cluster.log.witness().committed();
        cluster.nodes().forEach(cluster::crash);
        cluster.world.runFor(ofSeconds(60));
        cluster.nodes().forEach(cluster::revive);

        Pinned first = rehearsal.await(
                cluster.member(new NodeId(0)).client().gateway().pin(new FindFrontier(CommitPoint.START, false)));

        assertThat(first.frontier().publication().point())
                .as("the first read's point")
                .isGreaterThanOrEqualTo(acknowledged);
    }

    @Test
    void whileAWriteIsOverdueOnlyTheFirstReadWaitsAndAllSaySo() {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        cluster.traffic.stop();
        cluster.world.runFor(ofSeconds(7));
        cluster.network.chargeFor(request -> request instanceof ToWorker.RunEpoch ? ofSeconds(20) : Duration.ZERO);
        rehearsal.await(rehearsal.write(List.of(new Put("orders", 1, List.of(1, 50), 1))));
        assertThat(read(rehearsal).secondsLate()).isEmpty();

        cluster.world.runFor(ofSeconds(10));
        assertThat(read(rehearsal).secondsLate()).contains(13L);
        assertThat(read(rehearsal).secondsLate()).contains(13L);

        cluster.network.chargeFor(_ -> Duration.ZERO);
        cluster.world.runFor(ofSeconds(30));
        assertThat(read(rehearsal).secondsLate()).isEmpty();
    }

    private static Frontier read(Rehearsal rehearsal) {
        return rehearsal
                .await(rehearsal
                        .cluster
                        .member(new NodeId(0))
                        .client()
                        .gateway()
                        .pin(FindFrontier.latest(CommitPoint.START, false)))
                .frontier();
    }
}
