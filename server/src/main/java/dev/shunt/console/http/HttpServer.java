package dev.shunt.console.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/** It has a thread of its own for the sockets, so that no client can hold up the traffic between nodes. */
public final class HttpServer implements AutoCloseable {
    /** {@code patience} is how long a client may take to read one answer and to send the whole of its next request. */
    public record Limits(int connections, int connectionsPerClient, int bodyBytes, Duration patience) {
        public static final Limits USUAL = new Limits(128, 64, 256 << 10, Duration.ofSeconds(30));
    }

    private final EventLoopGroup sockets =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
    private final ExecutorService handlers;
    private final Optional<SSLContext> tls;
    private final Limits limits;
    private final Function<Request, Response> handler;
    private final Predicate<Request> immediate;

    /** The open connections, oldest first. Only the sockets' thread uses it. */
    private final Map<SocketChannel, Exchanges> open = new LinkedHashMap<>();

    /** The handler may block, but not for {@code immediate} requests, which are answered however busy the others keep it. */
    public HttpServer(
            Optional<SSLContext> tls,
            Limits limits,
            Function<Request, Response> handler,
            Predicate<Request> immediate) {
        this.immediate = immediate;
        this.tls = tls;
        this.limits = limits;
        this.handler = handler;
        // A handler outlives a client that hangs up, so the limit on connections alone would not bound them.
        handlers = new ThreadPoolExecutor(
                0,
                limits.connections,
                1,
                TimeUnit.MINUTES,
                new SynchronousQueue<>(),
                Thread.ofPlatform().name("http-handler-", 0).daemon().factory());
    }

    public void listen(InetSocketAddress address) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(sockets)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
        }
    }

    private void accept(SocketChannel channel) {
        String client = channel.remoteAddress().getAddress().getHostAddress();
        makeRoomFor(client);
        var exchanges = new Exchanges(client, limits.patience, handlers, handler, immediate);
        open.put(channel, exchanges);
        var _ = channel.closeFuture().addListener(_ -> open.remove(channel));
        channel.pipeline().addLast(new ReadWhileWritable());
        tls.ifPresent(context -> {
            SSLEngine engine = context.createSSLEngine();
            engine.setUseClientMode(false);
            channel.pipeline().addLast(new SslHandler(engine));
        });
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(),
                        new HttpServerKeepAliveHandler(),
                        new HttpObjectAggregator(limits.bodyBytes, true),
                        exchanges);
    }

    /** Nobody is turned away, or silent sockets could fail a health check. The client with most loses its oldest idle one. */
    private void makeRoomFor(String client) {
        Map<String, Long> counts =
                open.values().stream().collect(Collectors.groupingBy(Exchanges::client, Collectors.counting()));
        boolean hasTooMany = counts.getOrDefault(client, 0L) >= limits.connectionsPerClient;
        if (!hasTooMany && open.size() < limits.connections) {
            return;
        }
        String greediest = hasTooMany ? client : Collections.max(counts.keySet(), Comparator.comparing(counts::get));
        SocketChannel oldest = open.keySet().stream()
                .filter(channel -> open.get(channel).client().equals(greediest))
                .min(Comparator.comparing(channel -> open.get(channel).isAnswering()))
                .orElseThrow();
        open.remove(oldest);
        var _ = oldest.close();
    }

    @Override
    public void close() {
        sockets.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        handlers.shutdownNow();
    }
}
