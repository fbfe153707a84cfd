package dev.shunt.console.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection's requests and answers, one at a time. */
final class Exchanges extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(Exchanges.class);

    private final String client;
    private final Duration patience;
    private final Executor handlers;
    private final Function<Request, Response> handler;
    private final Predicate<Request> immediate;
    private Optional<Future<?>> deadline = Optional.empty();
    private boolean answering;

    Exchanges(
            String client,
            Duration patience,
            Executor handlers,
            Function<Request, Response> handler,
            Predicate<Request> immediate) {
        this.immediate = immediate;
        this.client = client;
        this.patience = patience;
        this.handlers = handlers;
        this.handler = handler;
    }

    String client() {
        return client;
    }

    boolean isAnswering() {
        return answering;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        awaitClient(context);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        stopWaiting();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
        // No browser sends a request before it has the last answer, and a queue of them would need a limit of its own.
        if (answering) {
            var _ = context.close();
            return;
        }
        answering = true;
        stopWaiting();
        var _ = answer(message).thenAcceptAsync(response -> send(context, response), context.executor());
    }

    /** A handler's failure, even an error, ends only its request. Left to its thread, it would stop the node. */
    private CompletableFuture<Response> answer(FullHttpRequest message) {
        if (message.decoderResult().isFailure()) {
            return CompletableFuture.completedFuture(
                    Response.text(Status.BAD_REQUEST, "That is not HTTP.").with(Map.of("connection", "close")));
        }
        Request request = read(message);
        try {
            return CompletableFuture.supplyAsync(
                            () -> handler.apply(request), immediate.test(request) ? Runnable::run : handlers)
                    .exceptionally(bug -> {
                        LOG.error("failed to answer {}", request, bug);
                        return Response.text(Status.INTERNAL_ERROR, "This failed. The node's log says why.");
                    });
        } catch (RejectedExecutionException _) {
            return CompletableFuture.completedFuture(
                    Response.text(Status.UNAVAILABLE, "This node is answering too many requests."));
        }
    }

    private Request read(FullHttpRequest message) {
        var headers = new HashMap<String, String>();
        for (Map.Entry<String, String> header : message.headers()) {
            headers.merge(header.getKey().toLowerCase(Locale.ROOT), header.getValue(), (a, b) -> a + ", " + b);
        }
        return new Request(
                message.method().name(),
                new QueryStringDecoder(message.uri()).rawPath(),
                headers,
                message.content().toString(StandardCharsets.UTF_8),
                client);
    }

    private void send(ChannelHandlerContext context, Response response) {
        if (!context.channel().isActive()) {
            return;
        }
        var message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status().code()),
                Unpooled.wrappedBuffer(response.bytes()));
        response.headers().forEach(message.headers()::set);
        HttpUtil.setContentLength(message, message.content().readableBytes());
        awaitClient(context);
        var _ = context.writeAndFlush(message).addListener(_ -> answering = false);
    }

    /** The deadline is for the whole request, so a client gains nothing by sending it a byte at a time. */
    private void awaitClient(ChannelHandlerContext context) {
        Runnable hangUp = () -> {
            var _ = context.close();
        };
        deadline = Optional.of(context.executor().schedule(hangUp, patience.toMillis(), TimeUnit.MILLISECONDS));
    }

    private void stopWaiting() {
        deadline.ifPresent(timer -> timer.cancel(false));
        deadline = Optional.empty();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("closing the connection from {}", client, cause);
        var _ = context.close();
    }
}
