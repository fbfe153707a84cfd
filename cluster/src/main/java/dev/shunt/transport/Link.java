package dev.shunt.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.shunt.topology.Peer;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's calls to one peer, over a connection that it keeps open, and its opinion of whether that peer is there.
 * All state belongs to one network thread. Time is counted in that thread's ticks, which do not catch up after a
 * pause, so a node that was itself stalled accuses nobody.
 */
final class Link implements Connection.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Link.class);
    private static final int TICK_MILLIS = 250;
    private static final int PING_AFTER_TICKS = 3;
    private static final int SILENT_AFTER_TICKS = 12;
    /** A peer that calls this node is probably back, so calls to it wait this long instead of failing at once. */
    private static final int HOPE_TICKS = 4;

    private final Peer peer;
    private final Hello hello;
    private final FoundingSource founding;
    private final Encryption encryption;
    private final Revocations revocations;
    private final EventLoop loop;
    private final Map<Long, CompletableFuture<Message>> awaitingReply = new HashMap<>();
    private final List<Waiting> awaitingConnection = new ArrayList<>();
    private final SendBudget.Account bytesAwaitingConnection = SendBudget.OF_THIS_HEAP.open(this::giveUpWaiting);
    private final AtomicLong broken = new AtomicLong();
    private final ByteCounter bytes = new ByteCounter();

    private volatile boolean silent;
    private volatile boolean refused;
    private volatile Optional<String> certificate = Optional.empty();
    private volatile Optional<Future<?>> ticking = Optional.empty();
    private State state = State.IDLE;
    private Channel channel;
    private Connection connection;
    private Founding theirs = Founding.UNKNOWN;
    private int ticksUnheard;
    private int ticksDialing;
    private int ticksOfHope;
    private boolean refusalReported;

    /** Since the last tick. */
    private boolean hasRedialled;

    private enum State {
        IDLE,
        DIALING,
        OPEN,
        CLOSED
    }

    private record Waiting(Message message, CompletableFuture<Void> written) {}

    Link(
            Peer peer,
            Hello hello,
            FoundingSource founding,
            Encryption encryption,
            Revocations revocations,
            EventLoop loop) {
        this.revocations = revocations;
        this.encryption = encryption;
        this.peer = peer;
        this.hello = hello;
        this.founding = founding;
        this.loop = loop;
    }

    void start() {
        ticking = Optional.of(loop.scheduleWithFixedDelay(this::tick, 0, TICK_MILLIS, MILLISECONDS));
    }

    boolean isSilent() {
        return silent;
    }

    /** The peer's, while the connection is open. */
    Optional<String> certificate() {
        return certificate;
    }

    boolean isRefused() {
        return refused;
    }

    long brokenConnections() {
        return broken.get();
    }

    Traffic traffic() {
        return bytes.total();
    }

    CompletableFuture<Message> call(Message request) {
        var reply = new CompletableFuture<Message>();
        submit(reply, () -> {
            awaitingReply.put(request.call(), reply);
            enqueue(request, new CompletableFuture<>());
        });
        return reply;
    }

    CompletableFuture<Void> send(Message message) {
        var written = new CompletableFuture<Void>();
        submit(written, () -> enqueue(message, written));
        return written;
    }

    void peerCalled(Channel accepted) {
        bytes.watch(accepted);
        loop.execute(() -> {
            ticksOfHope = HOPE_TICKS;
            dial();
        });
    }

    void close() {
        ticking.ifPresent(ticks -> ticks.cancel(false));
        loop.execute(() -> {
            hangUp();
            state = State.CLOSED;
            failAll(closedException());
        });
    }

    private void submit(CompletableFuture<?> result, Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException _) {
            result.completeExceptionally(closedException());
        }
    }

    private void enqueue(Message message, CompletableFuture<Void> written) {
        if (state == State.OPEN && !founding.own().admits(theirs)) {
            // Both were empty when they met, and this node has since learned its founding.
            hangUp();
        }
        if (state == State.OPEN) {
            connection.write(message, written);
            return;
        }
        awaitingConnection.add(new Waiting(message, written));
        boolean fits = bytesAwaitingConnection.hasRoomFor(message.body().length);
        bytesAwaitingConnection.add(fits ? message.body().length : 0);
        if (state == State.CLOSED) {
            failAll(closedException());
        } else if ((silent && ticksOfHope == 0) || !fits) {
            failAll(silence());
        }
    }

    private void giveUpWaiting() {
        submit(new CompletableFuture<Void>(), () -> {
            if (!awaitingConnection.isEmpty()) {
                failAll(silence());
            }
        });
    }

    private void tick() {
        hasRedialled = false;
        ticksOfHope = Math.max(0, ticksOfHope - 1);
        if (++ticksUnheard > SILENT_AFTER_TICKS && !silent) {
            silent = true;
            if (state == State.OPEN) {
                hangUp();
            }
        }
        if (silent && ticksOfHope == 0) {
            failAll(silence());
        }
        if (state == State.DIALING && ++ticksDialing > SILENT_AFTER_TICKS) {
            hangUp();
        }
        if (state == State.OPEN && ticksUnheard >= PING_AFTER_TICKS) {
            connection.write(Message.PING);
        }
        dial();
    }

    private void dial() {
        if (state != State.IDLE) {
            return;
        }
        state = State.DIALING;
        ticksDialing = 0;
        var attempt = new Connection(this);
        connection = attempt;
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                // The kernel would wait ever longer between attempts, and so be late to notice a healed network.
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 1_000)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel dialled) {
                        dialled.pipeline().addLast(attempt);
                        encryption.dialled().accept(dialled);
                        bytes.watch(dialled);
                    }
                })
                .connect(peer.address(), peer.transportPort());
        channel = connecting.channel();
        var _ = connecting.addListener(result -> {
            if (result.isSuccess()) {
                attempt.write(Message.control(Message.Kind.HELLO, hello.toBytes()));
            } else if (attempt == connection) {
                refused = result.cause() instanceof ConnectException
                        && !(result.cause() instanceof ConnectTimeoutException);
                hangUp();
            }
        });
    }

    @Override
    public void heard(Connection from) {
        if (from == connection && state == State.OPEN) {
            ticksUnheard = 0;
        }
    }

    @Override
    public void received(Connection from, Message message) {
        switch (message.kind()) {
            case HELLO ->
                revocations
                        .ofDialled(peer.id(), from.certificate())
                        .ifPresentOrElse(this::refused, () -> greeted(message.founding()));
            case REFUSAL ->
                refused(revocations
                        .ofDialled(peer.id(), from.certificate())
                        .orElseGet(() -> new String(message.body(), UTF_8)));
            case REPLY, FAILURE -> {
                CompletableFuture<Message> reply = awaitingReply.remove(message.call());
                if (reply != null) {
                    reply.complete(message);
                }
            }
            case PING, REQUEST, ONE_WAY -> {}
        }
    }

    @Override
    public void distrusted(Connection from, String reason) {
        if (from == connection && state == State.DIALING) {
            refused("TLS failed, so one of the two lacks this cluster's credentials (" + reason + ")");
        }
    }

    @Override
    public void closed(Connection from) {
        if (from == connection) {
            // A proxy accepts the connection, and closes it when it finds nobody behind it.
            refused = state == State.DIALING;
            hangUp();
            // That shows at once whether the peer's process has ended.
            if (!refused && !hasRedialled) {
                hasRedialled = true;
                dial();
            }
        }
    }

    private void greeted(Founding answer) {
        theirs = answer;
        founding.heard(peer.id(), answer);
        Founding own = founding.own();
        if (own.admits(answer)) {
            connection.write(Message.greeting(own));
            open();
        } else if (own instanceof Founding.Known && answer instanceof Founding.Known) {
            refused("the cluster was founded again , and one of the two has a folder from before that."
                    + " Start that node with an empty folder");
        } else {
            // One of the two is still finding out. Calls wait, as they do for a peer that is starting.
            // The peer is told all the same, as the nodes that it knows of may all have been replaced.
            Connection told = connection;
            var written = new CompletableFuture<Void>();
            told.write(Message.greeting(own), written);
            var _ = written.whenCompleteAsync((_, _) -> hangUp(told), loop);
        }
    }

    private void open() {
        certificate = connection.certificate();
        state = State.OPEN;
        silent = false;
        refused = false;
        refusalReported = false;
        ticksUnheard = 0;
        takeWaiting().forEach(each -> enqueue(each.message(), each.written()));
    }

    private void refused(String reason) {
        String text = "%s at %s:%d refused the connection: %s"
                .formatted(peer.id(), peer.address(), peer.transportPort(), reason);
        if (!refusalReported) {
            refusalReported = true;
            LOG.warn(text);
        }
        hangUp();
        failAll(new TransportException(text));
        if (reason.equals(Revocations.DRAINED)) {
            revocations.ownDrain().complete(null);
        }
    }

    private void hangUp(Connection which) {
        if (which == connection) {
            hangUp();
        }
    }

    private void hangUp() {
        certificate = Optional.empty();
        if (state != State.OPEN && state != State.DIALING) {
            return;
        }
        boolean wasOpen = state == State.OPEN;
        state = State.IDLE;
        connection = null;
        if (wasOpen) {
            broken.incrementAndGet();
            failAll(silent ? silence() : new TransportException("The connection to " + peer.id() + " broke"));
        }
        var _ = channel.close();
    }

    private void failAll(TransportException reason) {
        List<Waiting> dropped = takeWaiting();
        if (dropped.stream().anyMatch(each -> each.message().kind() == Message.Kind.ONE_WAY)) {
            broken.incrementAndGet();
        }
        dropped.forEach(each -> each.written().completeExceptionally(reason));
        awaitingReply.values().forEach(reply -> reply.completeExceptionally(reason));
        awaitingReply.clear();
    }

    private List<Waiting> takeWaiting() {
        List<Waiting> waiting = List.copyOf(awaitingConnection);
        awaitingConnection.clear();
        bytesAwaitingConnection.clear();
        return waiting;
    }

    private TransportException silence() {
        return new TransportException(peer.id() + " does not answer");
    }

    private static TransportException closedException() {
        return new TransportException("This node is shutting down");
    }
}
