package dev.shunt.log.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.util.IOUtils;

/**
 * Asks for votes. A pre-vote needs no disk, so a voter that has answered one is alive, and its vote is awaited however slowly it flushes.
 * Meanwhile the candidate tells those who have voted for it not to stand. Nobody waits for a node that is silent.
 *
 * <p>Ratis asks each voter on a thread of its own, and interrupts them all when the election is decided.
 */
final class VoteRequests {
    private static final long PRE_VOTE_MILLIS = 1_500;

    /** For the answer of the candidate that this node has voted for, which it gives at once while it counts. */
    private static final long OBJECTION_MILLIS = 500;

    /** For a voter that has yet to answer the pre-vote, though a majority has. */
    private static final long STRAGGLER_MILLIS = 200;

    private final Host host;
    private final Runnable beforeElection;
    private final Map<NodeId, CompletableFuture<byte[]>> preVotes = new ConcurrentHashMap<>();

    /** When each vote that is still awaited was asked for, in nanoseconds. */
    private final Map<Candidacy, Long> awaited = new ConcurrentHashMap<>();

    private volatile Optional<Candidacy> votedFor = Optional.empty();
    private long flushedTerm = -1;

    VoteRequests(Host host, Runnable beforeElection) {
        this.host = host;
        this.beforeElection = beforeElection;
    }

    RequestVoteReplyProto ask(Candidacy own) throws IOException {
        return own.isTrial() ? askForPreVote(own) : askForVote(own);
    }

    void votedFor(Candidacy other) {
        votedFor = Optional.of(other);
    }

    void leaderIsKnown() {
        votedFor = Optional.empty();
    }

    /** A thread that hangs in a flush outlasts its election, and must not keep others from standing. */
    boolean isCounting() {
        return awaited.values().stream()
                .anyMatch(since -> System.nanoTime() - since < ElectionTimeouts.LONGEST_ELECTION.toNanos());
    }

    private RequestVoteReplyProto askForPreVote(Candidacy own) throws IOException {
        Optional<NodeId> rival =
                votedFor.filter(other -> other.term() == own.term()).map(Candidacy::node);
        if (rival.isPresent() && objects(rival.get(), own)) {
            throw new IOException(rival.get() + " is still counting its votes");
        }
        CompletableFuture<byte[]> call = call(own.voter(), own);
        preVotes.put(own.voter(), call);
        RequestVoteReplyProto reply = await(call.copy().orTimeout(PRE_VOTE_MILLIS, MILLISECONDS));
        if (reply.getServerReply().getSuccess()) {
            beforeElection.run();
        }
        return reply;
    }

    private boolean objects(NodeId rival, Candidacy own) throws IOException {
        var silence = new byte[0];
        return await(call(rival, own)
                        .exceptionally(_ -> silence)
                        .completeOnTimeout(silence, OBJECTION_MILLIS, MILLISECONDS))
                .getShouldShutdown();
    }

    private RequestVoteReplyProto askForVote(Candidacy own) throws IOException {
        awaited.put(own, System.nanoTime());
        try {
            CompletableFuture<byte[]> vote = call(own.voter(), own);
            flushOwnVote(own.term());
            // A leader's chosen successor holds no pre-vote, and an early candidate asks the dead for none.
            CompletableFuture<byte[]> preVote = preVotes.remove(own.voter());
            if (preVote != null) {
                var _ = await(vote.applyToEither(preVote, reply -> reply).orTimeout(STRAGGLER_MILLIS, MILLISECONDS));
            } else if (host.transport().isRefusedBy(own.voter())) {
                return await(vote.copy().orTimeout(STRAGGLER_MILLIS, MILLISECONDS));
            }
            return await(vote);
        } finally {
            awaited.remove(own);
        }
    }

    /** It must be durable before another is counted. The voters flush theirs meanwhile. */
    private synchronized void flushOwnVote(long term) throws IOException {
        if (flushedTerm != term) {
            host.disk().syncNames();
            flushedTerm = term;
        }
    }

    private CompletableFuture<byte[]> call(NodeId node, Candidacy own) {
        return host.transport().call(node, LogMessages.VOTE, own.request().toByteArray());
    }

    private static RequestVoteReplyProto await(CompletableFuture<byte[]> reply) throws IOException {
        return RequestVoteReplyProto.parseFrom(IOUtils.getFromFuture(reply, () -> "a vote"));
    }
}
