package dev.shunt.log.raft;

import dev.shunt.log.trust.Seating;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Asks the seats for their terms. A majority that is still in the leader's has elected no successor. */
final class RollCall {
    private final Seating seating;
    private final Set<NodeId> loyal = new HashSet<>();
    private final CompletableFuture<Void> outcome = new CompletableFuture<>();
    private int unanswered;

    private RollCall(Seating seating) {
        this.seating = seating;
        unanswered = seating.all().size();
    }

    static CompletableFuture<Void> hold(Transport transport, Seating seating, long term) {
        var call = new RollCall(seating);
        for (NodeId seat : seating.all()) {
            if (seat.equals(transport.self())) {
                call.count(seat, true);
            } else {
                var _ = transport
                        .call(seat, Wire.TERM, null)
                        .whenComplete((answer, _) -> call.count(seat, answer != null && answer == term));
            }
        }
        return call.outcome;
    }

    private synchronized void count(NodeId seat, boolean isLoyal) {
        unanswered--;
        if (isLoyal) {
            loyal.add(seat);
        }
        if (seating.hasMajorityIn(loyal)) {
            outcome.complete(null);
        } else if (unanswered == 0) {
            outcome.completeExceptionally(new IOException("Too few of " + seating.all() + " are still in this term"));
        }
    }
}
