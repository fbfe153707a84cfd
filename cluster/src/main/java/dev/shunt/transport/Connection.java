package dev.shunt.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.handler.timeout.IdleStateEvent;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One socket: writes its {@link SendQueue} and puts frames together again. It is used only on its network thread. */
final class Connection extends LengthFieldBasedFrameDecoder {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    /** After this many buffers, other connections of the thread get their turn. */
    private static final int BUFFERS_PER_TURN = 4;

    private final Listener listener;
    private final SendQueue outbox = new SendQueue(this::giveUp);
    private final Map<Integer, Partial> partials = new HashMap<>();
    private final AtomicBoolean givenUp = new AtomicBoolean();
    private Channel channel;
    private boolean flushScheduled;
    private long lastWriteNanos = System.nanoTime();

    interface Listener {
        /** Some bytes came, which may be only part of a message. */
        void heard(Connection connection);

        void received(Connection connection, Message message);

        /** TLS failed, and the connection is about to be closed. */
        void distrusted(Connection connection, String reason);

        void closed(Connection connection);
    }

    /** A body grows as its pieces come, so that a header alone claims little. Few steps keep the copying small. */
    private static final class Partial {
        private static final int GROWTH = 16;

        final int size;
        byte[] body = Message.NO_BODY;
        int filled;

        Partial(int size) {
            if (size < 0 || size > Message.MAX_BODY_BYTES) {
                throw new TransportException("A message of %d bytes is too large".formatted(size));
            }
            this.size = size;
        }

        void add(ByteBuf piece) {
            int needed = filled + piece.readableBytes();
            if (needed > body.length) {
                body = Arrays.copyOf(body, Math.min(size, GROWTH * needed));
            }
            piece.readBytes(body, filled, needed - filled);
            filled = needed;
        }
    }

    Connection(Listener listener) {
        super(SendQueue.HEADER_BYTES + SendQueue.MAX_PIECE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
        this.listener = listener;
    }

    void write(Message message) {
        write(message, new CompletableFuture<>());
    }

    /** Breaks the connection if too much is waiting, as dropping one message would leave a hole in its lane. */
    void write(Message message, CompletableFuture<Void> written) {
        if (channel.isActive() && !outbox.hasRoomFor(message)) {
            giveUp();
        }
        if (!channel.isActive()) {
            written.completeExceptionally(broken());
            return;
        }
        outbox.add(message, written);
        lastWriteNanos = System.nanoTime();
        scheduleFlush();
    }

    /** Safe from any thread. */
    private void giveUp() {
        if (channel.isActive() && !givenUp.getAndSet(true)) {
            LOG.warn("Closing the connection to {}, which cannot keep up", channel.remoteAddress());
        }
        close();
    }

    long nanosSinceWrite() {
        return System.nanoTime() - lastWriteNanos;
    }

    Optional<String> certificate() {
        return Encryption.certificateOn(channel);
    }

    SocketAddress remoteAddress() {
        return channel.remoteAddress();
    }

    void close() {
        var _ = channel.close();
    }

    void execute(Runnable task) {
        channel.eventLoop().execute(task);
    }

    /** Waiting for the tasks that are already queued lets their messages share one system call. */
    private void scheduleFlush() {
        if (!flushScheduled && !outbox.isEmpty() && channel.isWritable()) {
            flushScheduled = true;
            execute(this::flush);
        }
    }

    private void flush() {
        for (int i = 0; i < BUFFERS_PER_TURN && !outbox.isEmpty() && channel.isWritable(); i++) {
            ByteBuf buffer = channel.alloc().ioBuffer(outbox.nextBatchBytes());
            List<CompletableFuture<Void>> ended = outbox.moveTo(buffer);
            var _ = channel.write(buffer).addListener(result -> settle(ended, result.isSuccess()));
        }
        channel.flush();
        flushScheduled = false;
        scheduleFlush();
    }

    private void settle(List<CompletableFuture<Void>> messages, boolean written) {
        for (CompletableFuture<Void> message : messages) {
            if (written) {
                message.complete(null);
            } else {
                message.completeExceptionally(broken());
            }
        }
    }

    private TransportException broken() {
        return new TransportException("The connection to " + channel.remoteAddress() + " broke");
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
    }

    @Override
    protected Object decode(ChannelHandlerContext context, ByteBuf input) throws Exception {
        var frame = (ByteBuf) super.decode(context, input);
        if (frame != null) {
            try {
                assemble(frame);
            } finally {
                frame.release();
            }
        }
        return null;
    }

    private void assemble(ByteBuf frame) {
        if (!channel.isActive()) {
            return;
        }
        Message.Kind kind = Message.Kind.of(frame.readByte());
        int lane = frame.readInt();
        long call = frame.readLong();
        int size = frame.readInt();
        Partial partial = partials.computeIfAbsent(lane, _ -> new Partial(size));
        partial.add(frame);
        if (partial.filled == partial.size) {
            partials.remove(lane);
            listener.received(this, new Message(kind, lane, call, partial.body));
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        listener.heard(this);
        super.channelReadComplete(context);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        scheduleFlush();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        listener.closed(this);
        outbox.failAll(broken());
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
        if (event instanceof IdleStateEvent) {
            close();
        } else if (event instanceof SslHandshakeCompletionEvent handshake) {
            reportIfTls(handshake.cause());
        }
        super.userEventTriggered(context, event);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing the connection to {}", channel.remoteAddress(), cause);
        reportIfTls(cause.getCause());
        close();
    }

    /** In TLS 1.3 a caller learns that its certificate was refused only after its own handshake has ended. */
    private void reportIfTls(Throwable failure) {
        if (failure instanceof SSLException && !(failure instanceof SslHandshakeTimeoutException)) {
            listener.distrusted(this, String.valueOf(failure.getMessage()));
        }
    }
}
