package dev.shunt.log.raft;

import dev.shunt.log.trust.LogPosition;
import dev.shunt.topology.NodeId;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;

/** A request for a vote. */
public record Candidacy(RequestVoteRequestProto request) {
    public static Candidacy parse(byte[] bytes) throws IOException {
        return new Candidacy(RequestVoteRequestProto.parseFrom(bytes));
    }

    /** One with an empty log, which gets no vote, but moves the voter on to {@code term}. */
    static Candidacy hopeless(NodeId voter, long term) {
        return new Candidacy(RequestVoteRequestProto.newBuilder()
                .setServerRequest(RatisNames.request(voter, voter))
                .setCandidateTerm(term)
                .setCandidateLastEntry(RatisNames.termIndex(LogPosition.EMPTY).toProto())
                .build());
    }

    /** A pre-vote, by a candidate that is in {@code term}. */
    static Candidacy trial(NodeId candidate, NodeId voter, long term, LogPosition last) {
        return new Candidacy(RequestVoteRequestProto.newBuilder()
                .setServerRequest(RatisNames.request(candidate, voter))
                .setPreVote(true)
                .setCandidateTerm(term)
                .setCandidateLastEntry(RatisNames.termIndex(last).toProto())
                .build());
    }

    public NodeId node() {
        return RatisNames.node(request.getServerRequest().getRequestorId());
    }

    /** The one that is asked. */
    NodeId voter() {
        return RatisNames.node(request.getServerRequest().getReplyId());
    }

    /** The candidate, as Ratis names it in a persisted vote. */
    public String candidate() {
        return request.getServerRequest().getRequestorId().toStringUtf8();
    }

    public long term() {
        return request.getCandidateTerm();
    }

    public LogPosition last() {
        return RatisNames.position(TermIndex.valueOf(request.getCandidateLastEntry()));
    }

    /** A trial asks whether the vote would be given, and binds nobody. */
    public boolean isTrial() {
        return request.getPreVote();
    }

    /** An answer that is given without Ratis, by a voter that is then in {@code term}. */
    public byte[] answer(boolean granted, long term) {
        return reply(granted, term).build().toByteArray();
    }

    /** A refusal that also tells the candidate not to ask others. Ratis never sees that flag, and earlier releases ignore it. */
    byte[] objection() {
        return reply(false, term()).setShouldShutdown(true).build().toByteArray();
    }

    private RequestVoteReplyProto.Builder reply(boolean granted, long term) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setRequestorId(request.getServerRequest().getRequestorId())
                        .setReplyId(request.getServerRequest().getReplyId())
                        .setRaftGroupId(request.getServerRequest().getRaftGroupId())
                        .setCallId(request.getServerRequest().getCallId())
                        .setSuccess(granted))
                .setTerm(term);
    }
}
