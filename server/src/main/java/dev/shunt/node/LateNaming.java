package dev.shunt.node;

import dev.shunt.loop.EventLoop;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Founding;
import dev.shunt.transport.FoundingSource;
import dev.shunt.transport.NettyTransport;
import dev.shunt.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Names a cluster that an earlier release founded, once no node of that release can take part any more. Every node saves a
 * token, and the name is all of them. So by the time that one node refuses unnamed folders, no other has one.
 */
final class LateNaming {
    private static final int LEVEL = 2;
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(10);

    private final FoundingDiscovery discovery;
    private final Transport transport;
    private final Supplier<ClusterShape> shape;
    private final EventLoop loop;

    /** {@code loop} may block. */
    LateNaming(FoundingDiscovery discovery, Transport transport, Supplier<ClusterShape> shape, EventLoop loop) {
        this.discovery = discovery;
        this.transport = transport;
        this.shape = shape;
        this.loop = loop;
    }

    void start() {
        transport.serve(
                ToWorker.FOUNDING,
                (_, _) -> CompletableFuture.completedFuture(discovery.own().text()));
        loop.schedule(INTERVAL, this::review);
    }

    /**
     * The name that the cluster has taken since this folder was last in it, if it ever was. It only calls the peers, and
     * is for before anything in the folder is opened.
     */
    static Optional<Founding.Known> missedBy(NodeSettings settings, Founding saved) {
        if (!saved.lacksName() || settings.peers().size() < 3) {
            return Optional.empty();
        }
        Map<NodeId, Founding> heard = new ConcurrentHashMap<>();
        var listener = new FoundingSource() {
            @Override
            public Founding own() {
                return Founding.UNKNOWN;
            }

            @Override
            public void heard(NodeId peer, Founding theirs) {
                heard.put(peer, theirs);
            }
        };
        try (var transport = new NettyTransport(
                settings.self(),
                settings.peers(),
                settings.listenAddress(),
                settings.clusterId(),
                listener,
                settings.credentials())) {
            transport.dial();
            int others = settings.peers().size() - 1;
            long deadline = System.nanoTime() + PATIENCE.toNanos();
            while (FoundingDiscovery.nameWithout(saved, heard.values(), others).isEmpty()
                    && System.nanoTime() - deadline < 0) {
                long against = settings.peers().stream()
                        .filter(peer -> heard.containsKey(peer.id())
                                ? saved.admits(heard.get(peer.id()))
                                : transport.isRefusedBy(peer.id()))
                        .count();
                if (2 * against >= others) {
                    break;
                }
                LockSupport.parkNanos(POLL.toNanos());
            }
            return FoundingDiscovery.nameWithout(saved, heard.values(), others);
        }
    }

    private void review() {
        if (discovery.own() instanceof Founding.Known known && !known.lacksName()) {
            return;
        }
        ClusterShape now = shape.get();
        if (now.featureLevel() >= LEVEL && discovery.own().lacksName()) {
            discovery.drawLateToken();
            List<CompletableFuture<Founding>> answers = now.nodes().stream()
                    .map(node -> transport
                            .call(node, ToWorker.FOUNDING, null)
                            .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                            .handle((text, _) -> text == null ? Founding.UNKNOWN : Founding.parse(text)))
                    .toList();
            discovery.nameAfter(answers.stream().map(CompletableFuture::join).toList());
        }
        loop.schedule(INTERVAL, this::review);
    }
}
