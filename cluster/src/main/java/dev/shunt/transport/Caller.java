package dev.shunt.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunt.topology.NodeId;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The answering end of a connection that a peer opened. The peer sends a {@link Hello}, and is told this node's {@link
 * Founding}. Unless that is another cluster's, it sends its own.
 */
final class Caller implements Connection.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Caller.class);
    private static final long NANOS_BETWEEN_WARNINGS = TimeUnit.MINUTES.toNanos(1);
    private static final AtomicLong NEXT_WARNING_NANOS = new AtomicLong(System.nanoTime());

    /**
     * Answering bytes rather than pings shows a peer that it is heard even while its pings wait behind other data. This
     * is under the interval between pings, so that each is answered.
     */
    private static final long ANSWER_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private final UUID cluster;
    private final FoundingSource founding;
    private final NodeId self;
    private final Services services;
    private final Revocations revocations;
    private final Consumer<NodeId> onArrival;
    private Optional<NodeId> peer = Optional.empty();
    private Optional<Founding> theirs = Optional.empty();

    Caller(
            UUID cluster,
            FoundingSource founding,
            NodeId self,
            Services services,
            Revocations revocations,
            Consumer<NodeId> onArrival) {
        this.revocations = revocations;
        this.cluster = cluster;
        this.founding = founding;
        this.self = self;
        this.services = services;
        this.onArrival = onArrival;
    }

    @Override
    public void heard(Connection connection) {
        if (peer.isPresent() && connection.nanosSinceWrite() > ANSWER_AFTER_NANOS) {
            connection.write(Message.PING);
        }
    }

    @Override
    public void received(Connection connection, Message message) {
        if (peer.isEmpty()) {
            greet(connection, message);
        } else if (message.kind() == Message.Kind.HELLO) {
            theirs = Optional.of(message.founding());
            founding.heard(peer.get(), theirs.get());
            if (isAdmitted()) {
                onArrival.accept(peer.get());
            }
        } else if (!isAdmitted()) {
            theirs.ifPresent(its -> founding.heard(peer.get(), its));
            // Also when this node has learned its founding since the greeting. The peer will dial again.
            connection.close();
        } else if (message.kind() == Message.Kind.ONE_WAY) {
            var _ = services.answer(peer.get(), message);
        } else if (message.kind() == Message.Kind.REQUEST) {
            var _ = services.answer(peer.get(), message)
                    .thenAccept(answer -> connection.execute(() -> connection.write(answer)));
        }
    }

    /** A stranger can try many times a second, so few of its attempts are logged. */
    @Override
    public void distrusted(Connection connection, String reason) {
        long now = System.nanoTime();
        long due = NEXT_WARNING_NANOS.get();
        if (peer.isEmpty() && now - due >= 0 && NEXT_WARNING_NANOS.compareAndSet(due, now + NANOS_BETWEEN_WARNINGS)) {
            LOG.warn("refused {}, which lacks this cluster's credentials ({})", connection.remoteAddress(), reason);
        }
    }

    @Override
    public void closed(Connection connection) {
        revocations.forget(connection);
    }

    private void greet(Connection connection, Message message) {
        Optional<String> unreadable =
                Hello.refusal(message.kind() == Message.Kind.HELLO ? message.body() : Message.NO_BODY);
        if (unreadable.isPresent()) {
            refuse(connection, unreadable.get());
            return;
        }
        Hello hello = Hello.read(message.body());
        Optional<String> revoked = revocations.ofCaller(hello.from(), connection.certificate());
        if (!hello.cluster().equals(cluster)) {
            refuse(connection, "it belongs to another cluster");
        } else if (!hello.to().equals(self)) {
            refuse(connection, "it is " + self);
        } else if (revoked.isPresent()) {
            refuse(connection, revoked.get());
        } else {
            peer = Optional.of(hello.from());
            revocations.watch(connection);
            connection.write(Message.greeting(founding.own()));
        }
    }

    private boolean isAdmitted() {
        return theirs.filter(founding.own()::admits).isPresent();
    }

    private static void refuse(Connection connection, String reason) {
        var written = new CompletableFuture<Void>();
        var _ = written.whenComplete((_, _) -> connection.close());
        connection.write(Message.control(Message.Kind.REFUSAL, reason.getBytes(UTF_8)), written);
    }
}
