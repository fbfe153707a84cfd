package dev.shunt.transport;

import dev.shunt.security.tls.Credentials;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The transport over TCP, with one connection from each node to each other. Requests to one endpoint of one node arrive
 * in order unless the connection broke between them, but may overtake those to another endpoint. A {@code byte[]} is not
 * copied and must not change afterwards. Futures complete on a network thread, so what is chained to them must not
 * block either.
 */
public final class NettyTransport implements Transport, AutoCloseable {
    /** A caller that has neither pinged nor read for this long has given up, and its replies can be freed. */
    private static final int ABANDONED_SECONDS = 15;

    /** A node that has just been drained learns so over its open connections, and lets its last statements end. */
    private static final int FAREWELL_SECONDS = 10;

    private final NodeId self;
    private final int port;
    private final String bindAddress;
    private final UUID clusterId;
    private final FoundingSource founding;
    private final Encryption encryption;
    private final Optional<String> ownCertificate;
    private final Revocations revocations = new Revocations();
    private final Services services;
    private final EventLoopGroup threads;
    private final EventLoop ownCalls;
    private final Map<NodeId, Link> links = new ConcurrentHashMap<>();
    private final Map<String, Function<Object, CompletableFuture<?>>> directHandlers = new ConcurrentHashMap<>();
    private final Map<NodeId, String> givenEndpoints;
    private final Map<NodeId, Peer> added = new HashMap<>();
    private final AtomicLong calls = new AtomicLong();
    private boolean started;

    /** In the clear, and open to anyone who can reach it and knows the id. {@code peers} includes this node. */
    public NettyTransport(NodeId self, List<Peer> peers, String bindAddress, UUID clusterId) {
        this(
                self,
                peers,
                bindAddress,
                clusterId,
                () -> new Founding.Known(new TreeSet<>(List.of(clusterId.toString()))),
                Optional.empty());
    }

    /** With credentials, it talks only to nodes that have theirs from the same authority, and only over TLS. */
    public NettyTransport(
            NodeId self,
            List<Peer> peers,
            String bindAddress,
            UUID clusterId,
            FoundingSource founding,
            Optional<Credentials> credentials) {
        this.encryption = credentials.map(Encryption::mutualTls).orElse(Encryption.NONE);
        this.ownCertificate =
                credentials.map(own -> Credentials.fingerprintOf(own.chain().getFirst()));
        this.self = self;
        this.bindAddress = bindAddress;
        this.clusterId = clusterId;
        this.founding = founding;
        port = peers.stream()
                .filter(peer -> peer.id().equals(self))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException(self + " is not among the peers"))
                .transportPort();
        services = new Services(self);
        threads = new MultiThreadIoEventLoopGroup(
                Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 4),
                new DefaultThreadFactory("transport", true),
                NioIoHandler.newFactory());
        ownCalls = threads.next();
        givenEndpoints = peers.stream().collect(Collectors.toUnmodifiableMap(Peer::id, Peer::endpoint));
        peers.forEach(this::addPeer);
    }

    /** Listens, and begins to connect to the peers. */
    public synchronized void start() {
        var strangers = new Strangers();
        ChannelFuture bound = new ServerBootstrap()
                .group(threads)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(strangers)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        var caller = new Caller(clusterId, founding, self, services, revocations, peer -> {
                            strangers.forget(channel);
                            peerCalled(peer, channel);
                        });
                        channel.pipeline()
                                .addLast(new IdleStateHandler(0, 0, ABANDONED_SECONDS), new Connection(caller));
                        encryption.accepted().accept(channel);
                    }
                })
                .bind(bindAddress, port)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new UncheckedIOException(
                    "Cannot listen on " + bindAddress + ":" + port, new IOException(bound.cause()));
        }
        dial();
    }

    /** Begins to connect to the peers, without listening. */
    public synchronized void dial() {
        started = true;
        links.values().forEach(Link::start);
    }

    /** Does nothing if the node is known already. After a vouch its number may have gone to another. */
    public synchronized void addPeer(Peer peer) {
        Peer before = added.put(peer.id(), peer);
        if (before != null && !endpointOf(before).equals(endpointOf(peer))) {
            removePeer(peer.id());
        }
        if (peer.id().equals(self) || links.containsKey(peer.id())) {
            return;
        }
        var link = new Link(
                peer, new Hello(clusterId, self, peer.id()), founding, encryption, revocations, threads.next());
        links.put(peer.id(), link);
        if (started) {
            link.start();
        }
    }

    /** Stops calling a node that has left for good. */
    public synchronized void removePeer(NodeId peer) {
        Link link = links.remove(peer);
        if (link != null) {
            link.close();
        }
    }

    /** Refuses the certificates of this shape's drained nodes from now on, and soon closes the connections that they have. */
    public void revokeCertificatesBy(ClusterShape shape) {
        revocations.follow(shape);
        var _ = ownCalls.schedule(revocations::closeRevokedCallers, FAREWELL_SECONDS, TimeUnit.SECONDS);
    }

    /** Completes if a peer refuses this node because it has been drained. */
    public CompletableFuture<Void> refusedAsDrained() {
        return revocations.ownDrain().copy();
    }

    @Override
    public Optional<String> certificateOf(NodeId node) {
        return node.equals(self)
                ? ownCertificate
                : Optional.ofNullable(links.get(node)).flatMap(Link::certificate);
    }

    @Override
    public synchronized void close() {
        if (!threads.isShuttingDown()) {
            links.values().forEach(Link::close);
            threads.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    @Override
    public NodeId self() {
        return self;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        Function<Object, CompletableFuture<?>> own = to.equals(self) ? directHandlers.get(endpoint.name()) : null;
        if (own != null) {
            return attempt(() -> own.apply(request).thenApply(endpoint.reply()::cast))
                    .exceptionally(error -> {
                        throw Failure.of(error).toException();
                    });
        }
        return attempt(() -> {
            Message message = message(Message.Kind.REQUEST, endpoint, request);
            CompletableFuture<Message> answer = to.equals(self) ? answerLocally(message) : link(to).call(message);
            return answer.thenApply(reply -> {
                if (reply.kind() == Message.Kind.FAILURE) {
                    throw reply.read(Failure.class).toException();
                }
                return reply.read(endpoint.reply());
            });
        });
    }

    @Override
    public <Q> CompletableFuture<Void> send(NodeId to, Endpoint<Q, Void> endpoint, Q request) {
        return attempt(() -> {
            Message message = message(Message.Kind.ONE_WAY, endpoint, request);
            if (!to.equals(self)) {
                return link(to).send(message);
            }
            return CompletableFuture.runAsync(
                    () -> {
                        var _ = services.answer(self, message);
                    },
                    ownCalls);
        });
    }

    @Override
    public <Q, R> void serve(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
        services.add(endpoint, handler);
        directHandlers.remove(endpoint.name());
    }

    @Override
    public <Q, R> void serveDirectly(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
        serve(endpoint, handler);
        directHandlers.put(
                endpoint.name(),
                request -> handler.handle(self, endpoint.request().cast(request)));
    }

    @Override
    public String endpointOf(Peer peer) {
        return givenEndpoints.getOrDefault(peer.id(), peer.endpoint());
    }

    @Override
    public Set<NodeId> silentPeers() {
        var silent = new TreeSet<NodeId>();
        links.forEach((peer, link) -> {
            if (link.isSilent()) {
                silent.add(peer);
            }
        });
        return silent;
    }

    @Override
    public boolean isRefusedBy(NodeId peer) {
        Link link = links.get(peer);
        return link != null && link.isRefused();
    }

    @Override
    public Traffic trafficWith(NodeId peer) {
        Link link = links.get(peer);
        return link == null ? Traffic.NONE : link.traffic();
    }

    @Override
    public long brokenConnections(NodeId peer) {
        Link link = links.get(peer);
        return link == null ? 0 : link.brokenConnections();
    }

    private <Q> Message message(Message.Kind kind, Endpoint<Q, ?> endpoint, Q request) {
        byte[] body = Message.bodyOf(request, endpoint.request());
        return new Message(kind, Message.laneOf(endpoint), calls.incrementAndGet(), body);
    }

    private CompletableFuture<Message> answerLocally(Message request) {
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(message -> services.answer(self, message), ownCalls);
    }

    private Link link(NodeId peer) {
        Link link = links.get(peer);
        if (link == null) {
            throw new TransportException(peer + " is not a known peer");
        }
        return link;
    }

    private void peerCalled(NodeId peer, SocketChannel channel) {
        Link link = links.get(peer);
        if (link != null) {
            link.peerCalled(channel);
        }
    }

    private static <T> CompletableFuture<T> attempt(Supplier<CompletableFuture<T>> call) {
        try {
            return call.get();
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
