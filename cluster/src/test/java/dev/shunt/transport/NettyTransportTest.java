package dev.shunt.transport;

import static dev.shunt.testing.Eventually.eventually;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.testing.Switchboard;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NettyTransportTest {
    private static final UUID CLUSTER = new UUID(1, 1);
    private static final NodeId A = new NodeId(0);
    private static final NodeId B = new NodeId(1);
    private static final Endpoint<Integer, NodeId> WHO = new Endpoint<>("who", Integer.class, NodeId.class);
    private static final Endpoint<byte[], byte[]> ECHO = new Endpoint<>("echo", byte[].class, byte[].class);
    private static final Endpoint<Integer, Void> NOTE = new Endpoint<>("note", Integer.class, Void.class);

    private final List<Peer> peers = Switchboard.freePeers(2);
    private final Switchboard switchboard = new Switchboard(peers);
    private final List<NettyTransport> started = new ArrayList<>();

    @AfterEach
    void stop() throws IOException {
        started.forEach(NettyTransport::close);
        switchboard.close();
    }

    @Test
    void aCallWaitsForAPeerThatIsStillStarting() {
        CompletableFuture<NodeId> early = start(A).call(B, WHO, 0);
        start(B);
        assertThat(early.join()).isEqualTo(A);
    }

    @Test
    void bothEndsCountTheBytesOfCallsThatGoEitherWay() {
        NettyTransport a = start(A);
        NettyTransport b = start(B);
        a.serve(ECHO, (_, _) -> completedFuture(new byte[4_000_000]));
        b.serve(ECHO, (_, _) -> completedFuture(new byte[2_000_000]));
        // What comes in one read with the greeting is not yet known to be that peer's.
        a.call(B, WHO, 0).join();
        b.call(A, WHO, 0).join();

        a.call(B, ECHO, new byte[1_000_000]).join();
        b.call(A, ECHO, new byte[8_000_000]).join();

        assertThat(List.of(a.trafficWith(B).sent(), b.trafficWith(A).received()))
                .allSatisfy(bytes -> assertThat(bytes).isBetween(5_000_000L, 5_100_000L));
        assertThat(List.of(b.trafficWith(A).sent(), a.trafficWith(B).received()))
                .allSatisfy(bytes -> assertThat(bytes).isBetween(10_000_000L, 10_100_000L));
    }

    @Test
    void nodesOfDifferentFoundingsRefuseEachOther() {
        var earlier = new AtomicReference<>(Founding.parse("known a b"));
        NettyTransport a = start(A, () -> Founding.parse("known c d"));
        NettyTransport b = start(B, earlier::get);
        eventually(() -> assertThatThrownBy(a.call(B, WHO, 0)::join).hasMessageContaining("founded again"));
        eventually(() -> assertThatThrownBy(b.call(A, WHO, 0)::join).hasMessageContaining("founded again"));
        earlier.set(Founding.UNKNOWN);
        assertThatThrownBy(b.call(A, WHO, 0)::join).hasCauseInstanceOf(TransportException.class);
        earlier.set(Founding.parse("known d e"));
        eventually(() -> assertThat(b.call(A, WHO, 0)).succeedsWithin(Duration.ofSeconds(5)));
    }

    @Test
    void twoEmptyNodesStopTalkingWhenOneLearnsItsFounding() {
        var learned = new AtomicReference<>(Founding.UNKNOWN);
        NettyTransport a = start(A, learned::get);
        NettyTransport b = start(B, () -> Founding.UNKNOWN);
        eventually(() -> assertThat(a.call(B, WHO, 0)).succeedsWithin(Duration.ofSeconds(5)));
        eventually(() -> assertThat(b.call(A, WHO, 0)).succeedsWithin(Duration.ofSeconds(5)));
        learned.set(Founding.parse("known a b"));
        assertThatThrownBy(a.call(B, WHO, 0)::join).hasCauseInstanceOf(TransportException.class);
        assertThatThrownBy(b.call(A, WHO, 0)::join).hasCauseInstanceOf(TransportException.class);
    }

    /** An idle connection would otherwise last 15 s. */
    @Test
    void connectionsThatDoNotGreetAreBoundedAndKeepNoPeerOut() throws IOException {
        start(B);
        var sockets = new ArrayList<Socket>();
        try {
            while (sockets.size() < Strangers.MOST + 20) {
                sockets.add(new Socket(Switchboard.BIND_ADDRESS, peers.get(1).transportPort()));
            }
            sockets.getFirst().setSoTimeout(10_000);
            assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
            NettyTransport a = start(A);
            eventually(() -> assertThat(a.call(B, WHO, 0)).succeedsWithin(Duration.ofSeconds(5)));
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void callsToItselfRunOnAnotherThread() {
        NettyTransport a = start(A);
        var thread = new CompletableFuture<Thread>();
        a.serve(
                NOTE,
                (_, _) ->
                        completedFuture(thread.complete(Thread.currentThread())).thenAccept(_ -> {}));

        a.call(A, NOTE, 1).join();
        assertThat(thread.join()).isNotSameAs(Thread.currentThread());
    }

    @Test
    void keepsTheOrderOfAnEndpoint() {
        NettyTransport a = start(A);
        var seen = new ConcurrentLinkedQueue<Integer>();
        start(B).serve(NOTE, (_, number) -> completedFuture(seen.add(number)).thenAccept(_ -> {}));
        List<Integer> numbers = IntStream.range(0, 20_000).boxed().toList();

        numbers.forEach(number -> {
            var _ = a.send(B, NOTE, number);
        });
        eventually(() -> assertThat(seen).hasSameSizeAs(numbers));
        assertThat(List.copyOf(seen)).isEqualTo(numbers);
    }

    @Test
    void aSmallCallOvertakesALargeOne() {
        NettyTransport a = start(A);
        NettyTransport b = start(B);
        var arrivals = new ConcurrentLinkedQueue<String>();
        b.serve(ECHO, (_, bytes) -> completedFuture(arrivals.add("large")).thenApply(_ -> bytes));
        b.serve(NOTE, (_, _) -> completedFuture(arrivals.add("small")).thenAccept(_ -> {}));
        byte[] large = new byte[64 << 20];
        new Random(1).nextBytes(large);
        a.call(B, WHO, 0).join();

        switchboard.cut(A, B);
        CompletableFuture<byte[]> echoed = a.call(B, ECHO, large);
        var _ = a.call(B, NOTE, 0);
        switchboard.heal();

        assertThat(Arrays.equals(echoed.join(), large)).isTrue();
        assertThat(arrivals).containsExactly("small", "large");
    }

    @Test
    void failuresReachTheCaller() {
        NettyTransport a = start(A);
        NettyTransport b = start(B);
        assertThatThrownBy(a.call(B, NOTE, 0)::join).hasMessageContaining("node-1 does not serve");

        b.serve(NOTE, (_, _) -> {
            throw new SqlException(SqlState.DISK_FULL, "full");
        });
        assertThatThrownBy(a.call(B, NOTE, 0)::join)
                .cause()
                .hasMessage("full")
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.DISK_FULL));
    }

    @Test
    void refusesAnotherCluster() {
        start(B, new UUID(2, 2));
        assertThatThrownBy(start(A).call(B, WHO, 0)::join).hasMessageContaining("another cluster");
    }

    @Test
    void aPeerThatHearsNothingIsSilentUntilTheLinkHeals() {
        NettyTransport a = start(A);
        start(B);
        a.call(B, WHO, 0).join();
        assertThat(a.silentPeers()).isEmpty();

        switchboard.cut(A, B);
        assertThatThrownBy(a.call(B, WHO, 0)::join).hasMessageContaining("node-1 does not answer");
        assertThat(a.silentPeers()).containsExactly(B);
        assertThat(a.brokenConnections(B)).isEqualTo(1);

        switchboard.heal();
        eventually(() -> assertThat(a.silentPeers()).isEmpty());
        assertThat(a.call(B, WHO, 0).join()).isEqualTo(A);
    }

    @Test
    void aStalledNodeDoesNotAccuseItsPeer() {
        NettyTransport a = start(A);
        NettyTransport b = start(B);
        a.call(B, WHO, 0).join();
        b.serve(NOTE, (_, _) -> new CompletableFuture<Void>().completeOnTimeout(null, 200, TimeUnit.MILLISECONDS));

        // What is chained to a reply runs on the thread that watches the peer.
        a.call(B, NOTE, 0)
                .thenRun(() -> new CompletableFuture<Void>()
                        .completeOnTimeout(null, 4, TimeUnit.SECONDS)
                        .join())
                .join();

        assertThat(a.call(B, WHO, 0).join()).isEqualTo(A);
        assertThat(a.brokenConnections(B)).isZero();
    }

    @Test
    void tooMuchQueuedDataBreaksTheConnection() {
        NettyTransport a = start(A);
        start(B);
        a.call(B, WHO, 0).join();
        switchboard.cut(A, B);
        byte[] large = new byte[64 << 20];

        CompletableFuture<byte[]> first = a.call(B, ECHO, large);
        for (long queued = 0; queued < Runtime.getRuntime().maxMemory(); queued += large.length) {
            var _ = a.call(B, ECHO, large);
        }
        assertThatThrownBy(first::join).hasMessageContaining("broke");
    }

    @Test
    void reachesAPeerThatWasAddedLater() {
        var a = new NettyTransport(A, peers.subList(0, 1), Switchboard.BIND_ADDRESS, CLUSTER);
        started.add(a);
        a.start();
        start(B);
        assertThatThrownBy(a.call(B, WHO, 0)::join).hasMessageContaining("not a known peer");

        a.addPeer(peers.get(1));
        assertThat(a.call(B, WHO, 0).join()).isEqualTo(A);
    }

    private NettyTransport start(NodeId node) {
        return start(node, CLUSTER);
    }

    private NettyTransport start(NodeId node, UUID cluster) {
        return start(new NettyTransport(node, peers, Switchboard.BIND_ADDRESS, cluster));
    }

    @Test
    void anEmptyNodeHearsTheFoundingOfOneThatItDoesNotKnow() {
        Founding theirs = Founding.parse("known a b");
        var learned = new CompletableFuture<Founding>();
        FoundingSource empty = new FoundingSource() {
            @Override
            public Founding own() {
                return learned.getNow(Founding.UNKNOWN);
            }

            @Override
            public void heard(NodeId peer, Founding heard) {
                learned.complete(heard);
            }
        };
        start(new NettyTransport(A, peers.subList(0, 1), Switchboard.BIND_ADDRESS, CLUSTER, empty, Optional.empty()));
        NettyTransport b = start(B, () -> theirs);

        assertThat(learned).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(theirs);
        eventually(() -> assertThat(b.call(A, WHO, null)).succeedsWithin(Duration.ofSeconds(30)));
    }

    private NettyTransport start(NodeId node, FoundingSource founding) {
        return start(new NettyTransport(node, peers, Switchboard.BIND_ADDRESS, CLUSTER, founding, Optional.empty()));
    }

    private NettyTransport start(NettyTransport transport) {
        started.add(transport);
        transport.serve(WHO, (from, _) -> completedFuture(from));
        transport.start();
        return transport;
    }
}
