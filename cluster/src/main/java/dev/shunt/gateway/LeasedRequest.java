package dev.shunt.gateway;

import dev.shunt.loop.Futures;
import dev.shunt.protocol.Lease;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.security.Requester;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;

/** The tries of one request that changes something. Each is sent under a {@link Lease}, and only while its client waits. For that client's thread. */
final class LeasedRequest {
    private static final Duration RENEWAL_INTERVAL = Lease.USUAL.dividedBy(4);

    private final CoordinatorLink coordinator;
    private final Requester requester = Requester.current();

    /** That of the last try which may still be on its way. */
    private Optional<Lease> unanswered = Optional.empty();

    private Duration length = Lease.USUAL;

    LeasedRequest(CoordinatorLink coordinator) {
        this.coordinator = coordinator;
    }

    /**
     * As {@link CoordinatorLink#attempt}, but waits for the reply, unless it is interrupted. Throws, with nothing more sent, once the client has gone or lost a right.
     * A try that has lapsed is repeated under a longer lease, so that a slow network only delays it.
     */
    <R> Optional<CompletableFuture<R>> attempt(
            Function<Optional<Lease>, Optional<CompletableFuture<R>>> send, Predicate<R> hasLapsed) {
        while (true) {
            // In this order, a pause between the two uses the lease up.
            Optional<Lease> lease =
                    coordinator.clock().lease(ThreadLocalRandom.current().nextLong(), length);
            if (!isConfirmed()) {
                return Optional.empty();
            }
            Optional<CompletableFuture<R>> call = send.apply(lease);
            if (lease.isEmpty() || call.isEmpty()) {
                return call;
            }
            CompletableFuture<R> reply = call.get();
            renewUntilDone(lease.get(), reply);
            if (reply.state() != Future.State.SUCCESS
                    || !hasLapsed.test(reply.resultNow())
                    || length.equals(Lease.LONGEST)) {
                return call;
            }
            length = length.multipliedBy(2);
        }
    }

    /** Comes before the client is answered, as it may then send a request that no stray try must undo. */
    void awaitLapse() {
        while (unanswered.isPresent() && !coordinator.clock().hasLapsed(unanswered.get())) {
            if (!CoordinatorLink.pause()) {
                return;
            }
        }
    }

    private void renewUntilDone(Lease first, CompletableFuture<?> reply) {
        Lease held = first;
        while (true) {
            try {
                reply.get(RENEWAL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
                return;
            } catch (TimeoutException _) {
                held = renew(held);
            } catch (ExecutionException failure) {
                unanswered = Futures.cause(failure) instanceof SqlException ? unanswered : Optional.of(held);
                return;
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                unanswered = Optional.of(held);
                return;
            }
        }
    }

    /** Gives the longest that the coordinator may go by, as a revocation can be lost. */
    private Lease renew(Lease held) {
        Optional<Lease> next =
                coordinator.clock().lease(held.id(), length).filter(lease -> lease.term() == held.term() && mayGoOn());
        var _ = coordinator.call(ToCoordinator.RENEW, next.orElseGet(held::revoked));
        return next.orElse(held);
    }

    /** False if no coordinator could confirm the client's rights. */
    private boolean isConfirmed() {
        try {
            requester.requireWaiting();
            return true;
        } catch (SqlException failure) {
            if (failure.state() != SqlState.CLUSTER_UNAVAILABLE) {
                throw failure;
            }
            return false;
        }
    }

    /** The try that is under way may have been committed, so only the next one can tell the client why not. */
    private boolean mayGoOn() {
        try {
            return isConfirmed();
        } catch (SqlException _) {
            return false;
        }
    }
}
