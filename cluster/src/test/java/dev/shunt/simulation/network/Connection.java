package dev.shunt.simulation.network;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import dev.shunt.loop.EventLoop;
import dev.shunt.simulation.world.World;
import dev.shunt.transport.TransportException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One process's calls to a peer, and its opinion of whether that peer is there. */
final class Connection {
    private static final Duration SILENT_AFTER = ofSeconds(3);
    private static final Duration REDIAL = ofMillis(500);

    private final World world;
    private final EventLoop thread;
    private final Map<CompletableFuture<?>, String> awaitingReply = new LinkedHashMap<>();
    private long breaks;
    private long changes;
    private boolean answering = true;
    private boolean silent;

    Connection(World world, EventLoop thread) {
        this.world = world;
        this.thread = thread;
    }

    boolean isSilent() {
        return silent;
    }

    long breaks() {
        return breaks;
    }

    void expect(CompletableFuture<?> reply, String endpoint) {
        awaitingReply.put(reply, endpoint);
    }

    /** False if the call has failed meanwhile. */
    @SuppressWarnings("CollectionUndefinedEquality") // Identity is meant; an IdentityHashMap would not replay in order.
    boolean settle(CompletableFuture<?> reply) {
        return awaitingReply.remove(reply) != null;
    }

    Map<CompletableFuture<?>, String> awaitingReply() {
        return awaitingReply;
    }

    void notice(boolean nowAnswering) {
        if (nowAnswering == answering) {
            return;
        }
        answering = nowAnswering;
        long change = ++changes;
        thread.schedule(answering ? world.upTo(REDIAL) : SILENT_AFTER, () -> {
            if (change == changes) {
                silent = !answering;
                if (silent) {
                    hangUp();
                }
            }
        });
    }

    void reset() {
        thread.execute(this::hangUp);
    }

    private void hangUp() {
        breaks++;
        List<CompletableFuture<?>> lost = List.copyOf(awaitingReply.keySet());
        awaitingReply.clear();
        lost.forEach(reply -> reply.completeExceptionally(new TransportException("the connection broke")));
    }
}
