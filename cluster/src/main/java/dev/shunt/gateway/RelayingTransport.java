package dev.shunt.gateway;

import dev.shunt.load.LoadFiles;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Traffic;
import dev.shunt.transport.Transport;
import dev.shunt.value.Since;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends a gateway's scans, files and requests to the coordinator through a third node while their own is silent, so that both ends of a cut link go on serving.
 * Their handlers do not ask who calls.
 */
public final class RelayingTransport implements Transport {
    private static final int LEVEL = 5;

    @Since(LEVEL)
    private static final Endpoint<Relayed, byte[]> RELAY = new Endpoint<>("relay", Relayed.class, byte[].class);

    private static final Map<String, Endpoint<?, ?>> RELAYED = Stream.concat(
                    Stream.concat(LoadFiles.endpoints().stream(), endpointsOfTheCoordinator()),
                    Stream.<Endpoint<?, ?>>of(
                            ToWorker.OPEN_SCAN,
                            ToWorker.NEXT_PAGE,
                            ToWorker.CLOSE_SCAN,
                            ToWorker.CANCEL_SCAN,
                            ToWorker.FIND_KEYS,
                            ToWorker.CHANGELOG_HEAD,
                            ToWorker.OPEN_CHANGELOG,
                            ToWorker.COPY_RUNS))
            .collect(Collectors.toUnmodifiableMap(Endpoint::name, endpoint -> endpoint));

    record Relayed(NodeId to, String endpoint, byte[] request) {}

    private final Transport direct;
    private final Supplier<ClusterShape> shape;

    /** Each failure turns to the next third node, whose links may be better. */
    private final AtomicInteger turn = new AtomicInteger();

    /** Begins to relay for the other nodes. */
    public RelayingTransport(Transport direct, Supplier<ClusterShape> shape) {
        this.direct = direct;
        this.shape = shape;
        direct.serve(RELAY, (_, relayed) -> passOn(relayed, RELAYED.get(relayed.endpoint)));
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        return relay(to, endpoint, request).orElseGet(() -> direct.call(to, endpoint, request));
    }

    @Override
    public <Q> CompletableFuture<Void> send(NodeId to, Endpoint<Q, Void> endpoint, Q request) {
        return relay(to, endpoint, request).orElseGet(() -> direct.send(to, endpoint, request));
    }

    private <Q, R> Optional<CompletableFuture<R>> relay(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        Set<NodeId> silent = RELAYED.containsKey(endpoint.name()) ? direct.silentPeers() : Set.of();
        if (!silent.contains(to)) {
            return Optional.empty();
        }
        List<NodeId> thirds = shape.get().nodes().stream()
                .filter(node -> !node.equals(self()) && !silent.contains(node))
                .toList();
        if (thirds.isEmpty()) {
            return Optional.empty();
        }
        int chosen = turn.get();
        var relayed = new Relayed(to, endpoint.name(), Endpoint.encode(request, endpoint.request()));
        return Optional.of(direct.call(thirds.get(Math.floorMod(chosen, thirds.size())), RELAY, relayed)
                .whenComplete((_, failure) -> turn.compareAndSet(chosen, failure == null ? chosen : chosen + 1))
                .thenApply(reply -> Endpoint.decode(reply, endpoint.reply())));
    }

    private static Stream<Endpoint<?, ?>> endpointsOfTheCoordinator() {
        return Arrays.stream(ToCoordinator.class.getFields())
                .filter(field -> field.getType() == Endpoint.class)
                .map(field -> {
                    try {
                        return (Endpoint<?, ?>) field.get(null);
                    } catch (IllegalAccessException e) {
                        throw new LinkageError("An interface's constants are public", e);
                    }
                });
    }

    private <Q, R> CompletableFuture<byte[]> passOn(Relayed relayed, Endpoint<Q, R> endpoint) {
        return direct.call(relayed.to, endpoint, Endpoint.decode(relayed.request, endpoint.request()))
                .thenApply(reply -> Endpoint.encode(reply, endpoint.reply()));
    }

    @Override
    public NodeId self() {
        return direct.self();
    }

    @Override
    public <Q, R> void serve(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
        direct.serve(endpoint, handler);
    }

    @Override
    public <Q, R> void serveDirectly(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
        direct.serveDirectly(endpoint, handler);
    }

    @Override
    public Set<NodeId> silentPeers() {
        return direct.silentPeers();
    }

    @Override
    public String endpointOf(Peer peer) {
        return direct.endpointOf(peer);
    }

    @Override
    public boolean isRefusedBy(NodeId peer) {
        return direct.isRefusedBy(peer);
    }

    @Override
    public Traffic trafficWith(NodeId peer) {
        return direct.trafficWith(peer);
    }

    @Override
    public long brokenConnections(NodeId peer) {
        return direct.brokenConnections(peer);
    }
}
