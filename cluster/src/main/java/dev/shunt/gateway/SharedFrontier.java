package dev.shunt.gateway;

import dev.shunt.database.CommitPoint;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.FindFrontier;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.transport.TransportException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Lets the reads that arrive together share one question for the frontier.
 *
 * <p>Safety: a read takes only the answer to a question that was sent after it came. One that was already on its way may be answered
 * with a point that another client has since read beyond.
 */
final class SharedFrontier {
    private static final FindFrontier NEWEST = FindFrontier.latest(CommitPoint.START, false);

    private final CoordinatorLink coordinator;
    private boolean isAsking;
    /** For the reads that have come since the last question was sent. Null if there are none. */
    private CompletableFuture<Frontier> next;
    /** It only decides who shares, so a race may set it back. */
    private volatile CommitPoint lastHeard = CommitPoint.START;

    SharedFrontier(CoordinatorLink coordinator) {
        this.coordinator = coordinator;
    }

    /** A read that may have to wait for a write asks alone, so that it holds up no other. */
    Frontier find(FindFrontier request) {
        if (request.equals(FindFrontier.latest(request.atLeast(), false)) && lastHeard.covers(request.atLeast())) {
            Frontier shared =
                    heard(coordinator.ask(() -> coordinator.isInTouch() ? Optional.of(join()) : Optional.empty()));
            if (shared.publication().point().covers(request.atLeast())) {
                return shared;
            }
        }
        return heard(coordinator.ask(ToCoordinator.FRONTIER, request));
    }

    CompletableFuture<Frontier> join() {
        CompletableFuture<Frontier> answer;
        boolean leads;
        synchronized (this) {
            next = next == null ? new CompletableFuture<>() : next;
            answer = next;
            leads = !isAsking;
            isAsking = true;
        }
        if (leads) {
            askForWaiting();
        }
        return answer;
    }

    private Frontier heard(Frontier frontier) {
        lastHeard = frontier.publication().point();
        return frontier;
    }

    private void askForWaiting() {
        CompletableFuture<Frontier> answer = takeWaiting();
        if (answer == null) {
            return;
        }
        var _ = coordinator.call(ToCoordinator.FRONTIER, NEWEST).whenComplete((frontier, failure) -> {
            if (failure == null) {
                askForWaiting();
                answer.complete(frontier);
            } else {
                sendWaitingBack(Futures.cause(failure));
                answer.completeExceptionally(failure);
            }
        });
    }

    /** They try again if they have patience left, and do not wait out a second long question on top of this one. */
    private void sendWaitingBack(Throwable cause) {
        CompletableFuture<Frontier> waiting = takeWaiting();
        if (waiting != null) {
            waiting.completeExceptionally(new TransportException(cause.getMessage()));
            askForWaiting();
        }
    }

    private synchronized CompletableFuture<Frontier> takeWaiting() {
        CompletableFuture<Frontier> waiting = next;
        next = null;
        isAsking = waiting != null;
        return waiting;
    }
}
