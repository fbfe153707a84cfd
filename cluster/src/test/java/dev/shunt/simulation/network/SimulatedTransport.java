package dev.shunt.simulation.network;

import static java.time.Duration.ofSeconds;

import dev.shunt.codec.Codec;
import dev.shunt.loop.EventLoop;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.World;
import dev.shunt.storage.DiskShortage;
import dev.shunt.storage.StorageException;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Traffic;
import dev.shunt.transport.Transport;
import dev.shunt.transport.TransportException;
import dev.shunt.value.SqlException;
import dev.shunt.work.WorkFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * Keeps the interface's promise that every call ends and that every loss shows as a broken connection, and no other.
 * It is worse than TCP: a request may come twice, long after its call has failed, or to a later run of its node.
 */
public final class SimulatedTransport implements Transport {
    private static final Duration LATEST_COPY = ofSeconds(4);

    private final World world;
    private final Network network;
    private final SimulatedWork work;
    private final NodeProcess process;
    private final boolean encoding;
    private final EventLoop thread;
    private final SortedMap<NodeId, Connection> connections = new TreeMap<>();
    private final Map<String, Handler<?, ?>> handlers = new HashMap<>();

    SimulatedTransport(World world, Network network, NodeProcess process, boolean encoding) {
        this.world = world;
        this.network = network;
        work = new SimulatedWork(world);
        this.process = process;
        this.encoding = encoding;
        thread = process.newThread();
    }

    @Override
    public NodeId self() {
        return process.node();
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        var result = new CompletableFuture<R>();
        Connection connection = linkTo(to);
        connection.expect(result, endpoint.name());
        transmit(to, endpoint, request, (reply, failure) -> {
            if (!isLost(to)) {
                network.carry(
                        to, self(), reply, () -> thread.execute(() -> settle(connection, result, reply, failure)));
            }
        });
        return result;
    }

    @Override
    public <Q> CompletableFuture<Void> send(NodeId to, Endpoint<Q, Void> endpoint, Q request) {
        transmit(to, endpoint, request, (_, _) -> {});
        return linkTo(to).isSilent()
                ? CompletableFuture.failedFuture(new TransportException(to + " does not answer"))
                : CompletableFuture.completedFuture(null);
    }

    @Override
    public <Q, R> void serve(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
        handlers.put(endpoint.name(), handler);
    }

    @Override
    public Set<NodeId> silentPeers() {
        var silent = new TreeSet<>(connections.keySet());
        silent.removeIf(peer -> !linkTo(peer).isSilent());
        return silent;
    }

    @Override
    public boolean isRefusedBy(NodeId peer) {
        return !network.at(peer).process().isAlive();
    }

    @Override
    public Traffic trafficWith(NodeId peer) {
        return network.traffic(self(), peer);
    }

    @Override
    public long brokenConnections(NodeId peer) {
        return linkTo(peer).breaks();
    }

    /** The calls that have not ended, with the names of their endpoints. */
    public Map<CompletableFuture<?>, String> openCalls() {
        var calls = new LinkedHashMap<CompletableFuture<?>, String>();
        connections.values().forEach(connection -> calls.putAll(connection.awaitingReply()));
        return calls;
    }

    /** Gives a request to its handler, as if it had just come in. */
    @SuppressWarnings("unchecked") // An endpoint's name stands for its types.
    public <Q, R> void receive(NodeId from, Endpoint<Q, R> endpoint, Q request, BiConsumer<R, Throwable> answer) {
        Duration computing =
                request instanceof ToWorker.RunEpoch epoch ? work.begin(network.workOf(self(), epoch)) : Duration.ZERO;
        thread.schedule(network.delayOf(endpoint).plus(computing), () -> {
            CompletableFuture<R> reply = ((Handler<Q, R>) handlers.get(endpoint.name())).handle(from, request);
            world.tell(observer -> observer.handling(process, request, reply));
            Duration cost = network.costOf(request);
            Executor later = task -> thread.schedule(cost, task);
            thread.await(
                    cost.isZero() ? reply : reply.thenApplyAsync(result -> result, later),
                    result -> answer.accept(copy(endpoint.reply(), result), null),
                    failure -> answer.accept(null, asSent(endpoint, failure)));
        });
    }

    public SimulatedWork work() {
        return work;
    }

    void meet(Set<NodeId> nodes) {
        nodes.forEach(node -> connections.computeIfAbsent(node, _ -> new Connection(world, thread)));
    }

    NodeProcess process() {
        return process;
    }

    Connection linkTo(NodeId peer) {
        return connections.get(peer);
    }

    /** A process that stands still accuses nobody. */
    void noticePeers() {
        connections.forEach(
                (peer, connection) -> connection.notice(!process.isRunning() || network.mayCall(self(), peer)));
    }

    private <Q, R> void transmit(NodeId to, Endpoint<Q, R> endpoint, Q request, BiConsumer<R, Throwable> answer) {
        if (process.isAlive()) {
            world.tell(observer -> observer.sending(self(), to, endpoint, request));
        }
        if (linkTo(to).isSilent()) {
            linkTo(to).reset();
            return;
        }
        if (!process.isAlive() || network.dropsCalls(self(), to) || isLost(to)) {
            return;
        }
        Q sent = copy(endpoint.request(), request);
        network.carry(self(), to, sent, () -> network.at(to).receive(self(), endpoint, sent, answer));
        if (world.chance(network.weather().doubling())) {
            world.count("network: doubled");
            world.after(
                    world.upTo(world.chance(0.5) ? LATEST_COPY : Duration.ZERO),
                    () -> network.carry(
                            self(), to, sent, () -> network.at(to).receive(self(), endpoint, sent, (_, _) -> {})));
        }
    }

    private boolean isLost(NodeId peer) {
        if (peer.equals(self()) || !world.chance(network.weather().loss())) {
            return false;
        }
        world.count("network: lost", self(), peer);
        linkTo(peer).reset();
        return true;
    }

    private static <R> void settle(Connection connection, CompletableFuture<R> call, R reply, Throwable failure) {
        if (!connection.settle(call)) {
            return;
        }
        if (failure == null) {
            call.complete(reply);
        } else {
            call.completeExceptionally(failure);
        }
    }

    /** The cluster would shrug off a bug in a handler as one more failed call, so it is caught here. */
    private Throwable asSent(Endpoint<?, ?> endpoint, Throwable failure) {
        boolean expected = failure instanceof SqlException
                || failure instanceof StorageException
                || failure instanceof WorkFailure.DiskError
                || failure instanceof IOException
                || (failure instanceof TransportException && endpoint.name().startsWith("relay"))
                || failure instanceof CancellationException;
        if (!expected) {
            throw new AssertionError(self() + " failed to handle " + endpoint.name(), failure);
        }
        String reason = failure.getMessage().replaceAll("\\[.*]", "").replaceAll("\\d+", "N");
        world.count("refused " + endpoint.name() + ": " + reason, self());
        return failure instanceof SqlException
                ? failure
                : new TransportException(failure.toString(), DiskShortage.of(failure));
    }

    private <T> T copy(Class<T> type, T message) {
        boolean real = encoding && message != null && type.getPackage() == ToWorker.class.getPackage();
        return real ? Codec.decode(Codec.encode(message), type) : message;
    }
}
