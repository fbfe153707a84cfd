package dev.shunt.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.RecoveryApi.Outage;
import dev.shunt.admin.RecoveryApi.Vouch;
import dev.shunt.log.raft.LogMessages;
import dev.shunt.log.trust.LogPosition;
import dev.shunt.log.trust.LogReport;
import dev.shunt.log.trust.Stalemate;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.protocol.ToWorker;
import dev.shunt.testing.Shapes;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.transport.TransportException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OutagesTest {
    private static final ClusterShape SHAPE = Shapes.onHosts("abc");

    /** What the survivors support. The third node is gone. */
    private final int[] levels = {2, 1};

    private final List<NodeId> vouchedFor = new ArrayList<>();

    @Test
    void aVouchIsRefusedUntilEverySurvivorHasBeenUpgraded() {
        var outages = new Outages(new Survivors(), () -> SHAPE);
        var vouch = new Vouch(List.of(0, 1));
        assertThat(outages.vouch(vouch).problem())
                .hasValueSatisfying(
                        problem -> assertThat(problem.message()).contains("Start node 1 with this release"));
        assertThat(vouchedFor).isEmpty();

        levels[1] = 2;
        assertThat(outages.vouch(vouch).problem()).isEmpty();
        assertThat(vouchedFor).hasSize(2);
    }

    @Test
    void aSoleVoterIsToldOfNoOthers() {
        ClusterShape alone = Shapes.onHosts("a");
        var damaged = new LogReport(1, new LogPosition(1, 5), VoterSet.of(alone.firstVoters()), false, false, false);

        Outage outage = Outages.describe(Stalemate.among(Map.of(new NodeId(0), damaged), alone.firstVoters())
                .orElseThrow());

        assertThat(outage.awaiting()).contains("the log on node 0 is damaged, and no other node keeps one");
        assertThat(outage.riskOfVouching().orElseThrow()).contains("Every write before the damage is kept");
    }

    private final class Survivors implements Transport {
        @Override
        public NodeId self() {
            return new NodeId(0);
        }

        @Override
        public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
            if (to.number() >= levels.length) {
                return CompletableFuture.failedFuture(new TransportException("gone"));
            } else if (endpoint.equals(LogMessages.VOUCH)) {
                vouchedFor.add(to);
                return completedFuture(null);
            }
            var restarted =
                    new LogReport(1, new LogPosition(1, 5), VoterSet.of(SHAPE.firstVoters()), true, false, false);
            return completedFuture(
                    endpoint.reply().cast(endpoint.equals(ToWorker.FEATURE_LEVEL) ? levels[to.number()] : restarted));
        }

        @Override
        public <Q> CompletableFuture<Void> send(NodeId to, Endpoint<Q, Void> endpoint, Q request) {
            return call(to, endpoint, request);
        }

        @Override
        public <Q, R> void serve(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {}

        @Override
        public Set<NodeId> silentPeers() {
            return Set.of();
        }

        @Override
        public long brokenConnections(NodeId peer) {
            return 0;
        }
    }
}
