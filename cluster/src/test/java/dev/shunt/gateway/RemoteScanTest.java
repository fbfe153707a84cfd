package dev.shunt.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RemoteScanTest {
    private static final NodeId SLOW = new NodeId(1);

    @Test
    @Timeout(30)
    void aReadThatWaitsForASlowNodeFailsOnceItsShardsHaveMoved() {
        var looks = new AtomicInteger();
        try (var scan = new RemoteScan(
                new Unanswered(),
                List.of(new RemoteScan.Request(SLOW, null)),
                1,
                node -> node.equals(SLOW) && looks.incrementAndGet() == 3,
                _ -> {})) {
            assertThatThrownBy(scan::next)
                    .isInstanceOfSatisfying(
                            SqlException.class,
                            error -> assertThat(error.state()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
            assertThat(looks).hasValue(3);
        }
    }

    private static final class Unanswered implements Transport {
        @Override
        public NodeId self() {
            return new NodeId(0);
        }

        @Override
        public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
            return new CompletableFuture<>();
        }

        @Override
        public <Q> CompletableFuture<Void> send(NodeId to, Endpoint<Q, Void> endpoint, Q request) {
            return new CompletableFuture<>();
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
