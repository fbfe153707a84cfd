package dev.shunt.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.value.RowCodec;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

    @Test
    void aScanThatItsNodeDeclinesIsAskedForShardByShard() {
        var asked = new ArrayList<List<ShardId>>();
        var transport = new Unanswered() {
            @Override
            public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
                List<ShardId> shards = ((ToWorker.OpenScan) request).shards();
                asked.add(shards);
                byte[] row =
                        RowCodec.encode(new Object[] {(long) shards.getFirst().number()});
                return CompletableFuture.completedFuture(endpoint.reply()
                        .cast(
                                shards.size() > 1
                                        ? ToWorker.Page.DECLINED
                                        : new ToWorker.Page(row, 1, 1, Optional.empty(), false)));
            }
        };
        List<ShardId> both = List.of(new ShardId(3), new ShardId(5));
        var request = new ToWorker.OpenScan(null, both, null, null, Optional.empty(), true, 1);

        try (var scan =
                new RemoteScan(transport, List.of(new RemoteScan.Request(SLOW, request)), 1, _ -> false, _ -> {})) {
            assertThat(scan.next()).containsExactly(3L);
            assertThat(scan.next()).containsExactly(5L);
            assertThat(scan.next()).isNull();
        }
        assertThat(asked).containsExactly(both, both.subList(0, 1), both.subList(1, 2));
    }

    private static class Unanswered implements Transport {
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
