package dev.shunt.log.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.shunt.log.trust.LogPosition;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;

/**
 * Lets a follower stand without waiting for its timeout, once the leader's process has ended. The evidence is that its machine turns
 * connections down, which no pause or slow disk can cause, and a majority must have it. That is asked in a pre-vote, which each voter
 * grants early only to one with a better claim than its own. So only one stands, and the vote is not split. In any other case the timeout
 * decides as usual. Safety: the election itself is an ordinary one. See journal/early-elections.md.
 */
final class EarlyElection {
    private static final long PATIENCE_MILLIS = 300;
    private static final long NO_TERM = -1;

    /** What a follower knows. */
    record Following(NodeId leader, long term, LogPosition last, VoterSet voters) {}

    private final Transport transport;
    private final Map<NodeId, CompletableFuture<Boolean>> answers = new HashMap<>();
    private Optional<Following> askedAs = Optional.empty();

    /** One that has stood has no leader any more, and so would grant the pre-votes of those who supported it. */
    private long yieldedInTerm = NO_TERM;

    EarlyElection(Transport transport) {
        this.transport = transport;
    }

    /** Whether to grant this pre-vote, though the leader has been heard from within the timeout. If so, this voter will not stand early. */
    boolean supports(Candidacy candidacy, Following own) {
        int byLog = candidacy.last().compareTo(own.last);
        boolean supports = candidacy.isTrial()
                && transport.isRefusedBy(own.leader)
                && candidacy.term() == own.term
                && own.voters.current().contains(candidacy.node())
                && (byLog > 0 || (byLog == 0 && candidacy.node().compareTo(transport.self()) < 0));
        yieldedInTerm = supports ? own.term : yieldedInTerm;
        return supports;
    }

    /** To be called ten times a second, by a follower that may stand. It asks the others, and a later call has their answers. */
    boolean shouldStand(Following own) {
        if (!transport.isRefusedBy(own.leader)) {
            askedAs = Optional.empty();
            yieldedInTerm = NO_TERM;
            return false;
        }
        if (yieldedInTerm == own.term) {
            return false;
        }
        if (askedAs.equals(Optional.of(own))) {
            if (!answers.values().stream().allMatch(CompletableFuture::isDone)) {
                return false;
            }
            var supporters = new TreeSet<>(answers.keySet());
            supporters.add(transport.self());
            if (answers.values().stream().allMatch(CompletableFuture::join) && own.voters.hasMajorityIn(supporters)) {
                askedAs = Optional.empty();
                return true;
            }
        }
        ask(own);
        return false;
    }

    private void ask(Following own) {
        askedAs = Optional.of(own);
        answers.clear();
        Set<NodeId> silent = transport.silentPeers();
        for (NodeId voter : own.voters.all()) {
            if (!voter.equals(transport.self()) && !silent.contains(voter) && !transport.isRefusedBy(voter)) {
                Candidacy trial = Candidacy.trial(transport.self(), voter, own.term, own.last);
                answers.put(
                        voter,
                        transport
                                .call(voter, LogMessages.VOTE, trial.request().toByteArray())
                                .handle((reply, failure) -> failure == null && isGranted(reply))
                                .completeOnTimeout(false, PATIENCE_MILLIS, MILLISECONDS));
            }
        }
    }

    private static boolean isGranted(byte[] reply) {
        try {
            return RequestVoteReplyProto.parseFrom(reply).getServerReply().getSuccess();
        } catch (IOException _) {
            return false;
        }
    }
}
