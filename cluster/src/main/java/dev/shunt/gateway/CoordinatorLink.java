package dev.shunt.gateway;

import dev.shunt.loop.Futures;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.transport.TransportException;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Reaches whichever node probed this one last, which is the newest coordinator that it knows of. */
final class CoordinatorLink {
    /** Long enough for any failover, and short enough that a client hears from us before its own timeout. */
    static final Duration PATIENCE = Duration.ofSeconds(12);

    /** No request gives up so soon after the last probe, as a successor may be about to begin. The command line waits 4 s. */
    private static final Duration HANDOVER = Duration.ofMillis(3_500);

    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    private record Call(NodeId to, CompletableFuture<?> reply) {}

    private final Transport transport;
    private final CoordinatorClock clock = new CoordinatorClock();
    private final AtomicLong calls = new AtomicLong();
    private final Map<Long, Call> waiting = new ConcurrentSkipListMap<>();
    private volatile Optional<NodeId> coordinator = Optional.empty();
    private volatile Optional<NodeId> lastKnown = Optional.empty();
    private volatile long successorDueAtNanos = System.nanoTime();

    CoordinatorLink(Transport transport) {
        this.transport = transport;
    }

    /** A coordinator that was replaced for being slow would also be slow to refuse the calls that wait for it. */
    void learn(NodeId node) {
        lastKnown = Optional.of(node);
        successorDueAtNanos = System.nanoTime() + HANDOVER.toNanos();
        if (!coordinator.equals(Optional.of(node))) {
            coordinator = Optional.of(node);
            waiting.forEach((_, call) -> {
                if (!call.to.equals(node)) {
                    call.reply.completeExceptionally(new TransportException(call.to + " no longer coordinates"));
                }
            });
        }
    }

    CoordinatorClock clock() {
        return clock;
    }

    boolean isInTouch() {
        return coordinator.isPresent();
    }

    /** Calls are sent only while it is in touch. */
    long callsSent() {
        return calls.get();
    }

    /** One try. Empty means that nothing was sent, because no coordinator is in touch. */
    <Q, R> Optional<CompletableFuture<R>> attempt(Endpoint<Q, R> endpoint, Q request) {
        Optional<NodeId> target = coordinator;
        return target.map(node -> send(node, endpoint, request).whenComplete((_, failure) -> {
            // Its next probe restores it, if it still leads. Until then writes are surely not sent, and can say so.
            if (failure != null && !(Futures.cause(failure) instanceof SqlException) && coordinator.equals(target)) {
                coordinator = Optional.empty();
            }
        }));
    }

    /** One try, for a caller that need not know whether anything was sent. */
    <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request) {
        return attempt(endpoint, request)
                .orElseGet(() -> CompletableFuture.failedFuture(new TransportException("no coordinator is in touch")));
    }

    /** For requests that may be repeated: tries through a failover. */
    <Q, R> R ask(Endpoint<Q, R> endpoint, Q request) {
        return ask(endpoint, request, PATIENCE);
    }

    <Q, R> R ask(Endpoint<Q, R> endpoint, Q request, Duration patience) {
        return ask(() -> attempt(endpoint, request), patience);
    }

    /** The same, for a caller that makes each {@linkplain #attempt try} itself. */
    <R> R ask(Supplier<Optional<CompletableFuture<R>>> attempt) {
        return ask(attempt, PATIENCE);
    }

    <R> R ask(Supplier<Optional<CompletableFuture<R>>> attempt, Duration patience) {
        return ask(attempt, patience, () -> {});
    }

    /** For a request that changes something. Once a try has gone unanswered, no error shows that it took no effect. */
    <R> R change(Supplier<Optional<CompletableFuture<R>>> attempt, Duration patience) {
        var unanswered = new AtomicBoolean();
        try {
            return ask(attempt, patience, () -> unanswered.set(true));
        } catch (SqlException failure) {
            if (unanswered.get()) {
                throw new SqlException(
                        SqlState.OUTCOME_UNKNOWN, "the change may or may not have been made: " + failure.getMessage());
            }
            throw failure;
        }
    }

    private <R> R ask(Supplier<Optional<CompletableFuture<R>>> attempt, Duration patience, Runnable whenUnanswered) {
        long now = System.nanoTime();
        long deadline = now + Math.max(patience.toNanos(), successorDueAtNanos - now);
        String trouble = "no coordinator is in touch with " + transport.self()
                + "; a majority of the log's nodes may be down or cut off";
        while (true) {
            Optional<NodeId> asked = lastKnown;
            try {
                Optional<CompletableFuture<R>> call = attempt.get();
                if (call.isPresent()) {
                    return call.get().get();
                }
            } catch (ExecutionException failure) {
                if (Futures.cause(failure) instanceof SqlException refusal
                        && refusal.state() != SqlState.CLUSTER_UNAVAILABLE) {
                    throw refusal;
                }
                whenUnanswered.run();
                trouble = String.valueOf(Futures.cause(failure).getMessage());
            } catch (InterruptedException _) {
                whenUnanswered.run();
                throw cancelled();
            }
            if (!pause()) {
                throw cancelled();
            }
            if (System.nanoTime() - deadline >= 0) {
                // The coordinator may rightly have held the try for all that time.
                if (!awaitSuccessorOf(asked)) {
                    throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the cluster is unavailable: " + trouble);
                }
                deadline = System.nanoTime() + patience.toNanos();
            }
        }
    }

    /** False if that node is heard again, or no other in time. */
    private boolean awaitSuccessorOf(Optional<NodeId> asked) {
        long due = successorDueAtNanos;
        while (lastKnown.equals(asked) && successorDueAtNanos == due && System.nanoTime() - due < 0) {
            if (!pause()) {
                throw cancelled();
            }
        }
        return !lastKnown.equals(asked);
    }

    private <Q, R> CompletableFuture<R> send(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        var reply = new CompletableFuture<R>();
        long number = calls.incrementAndGet();
        waiting.put(number, new Call(to, reply));
        Futures.forward(transport.call(to, endpoint, request), reply);
        return reply.whenComplete((_, _) -> waiting.remove(number));
    }

    /** False if the client cancelled meanwhile. */
    static boolean pause() {
        try {
            Thread.sleep(RETRY_DELAY);
            return true;
        } catch (InterruptedException _) {
            return false;
        }
    }

    static SqlException cancelled() {
        return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
    }
}
