package dev.shunt.log.raft;

import dev.shunt.log.trust.VoterSet;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Asks the voters for their terms. A majority that is still in the leader's has elected no successor. */
final class RollCall {
    private final VoterSet voterSet;
    private final Set<NodeId> loyal = new HashSet<>();
    private final CompletableFuture<Void> outcome = new CompletableFuture<>();
    private int unanswered;

    private RollCall(VoterSet voterSet) {
        this.voterSet = voterSet;
        unanswered = voterSet.all().size();
    }

    static CompletableFuture<Void> hold(Transport transport, VoterSet voterSet, long term) {
        var call = new RollCall(voterSet);
        for (NodeId voter : voterSet.all()) {
            if (voter.equals(transport.self())) {
                call.count(voter, true);
            } else {
                var _ = transport
                        .call(voter, LogMessages.TERM, null)
                        .whenComplete((answer, _) -> call.count(voter, answer != null && answer == term));
            }
        }
        return call.outcome;
    }

    private synchronized void count(NodeId voter, boolean isLoyal) {
        unanswered--;
        if (isLoyal) {
            loyal.add(voter);
        }
        if (voterSet.hasMajorityIn(loyal)) {
            outcome.complete(null);
        } else if (unanswered == 0) {
            outcome.completeExceptionally(new IOException("Too few of " + voterSet.all() + " are still in this term"));
        }
    }
}
