package dev.shunt.log.raft;

import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.IOUtils;

/** Plugs the transport into Ratis. Only elections go through here; a {@link Replicator} sends the rest. */
final class RatisRpc implements ServerFactory, RaftServerRpc {
    private static final String KEY = RatisRpc.class.getName();

    private final Host host;
    private final ConfigurationGuard configurations;
    private final VoteRequests voteRequests;
    private final AtomicBoolean canvassed = new AtomicBoolean();
    private final Map<NodeId, Replicator> replicators = new ConcurrentHashMap<>();

    /** Ratis makes one of these from its name. */
    static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(KEY, RatisRpc.class);
        }
    }

    RatisRpc(Host host, ConfigurationGuard configurations, VoteRequests voteRequests) {
        this.voteRequests = voteRequests;
        this.configurations = configurations;
        this.host = host;
    }

    Parameters asParameters() {
        var parameters = new Parameters();
        parameters.put(KEY, this, RatisRpc.class);
        return parameters;
    }

    /** Those that are at work, so none unless this voter leads. */
    Collection<Replicator> replicators() {
        return replicators.values().stream().filter(Replicator::isRunning).toList();
    }

    /** Whether a vote has been asked for since the last call, or is still awaited. */
    boolean hasCanvassed() {
        return canvassed.getAndSet(false) || voteRequests.isCounting();
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
        var replicator = new Replicator(host, this, server, leader, follower);
        replicators.put(replicator.node(), replicator);
        return replicator;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        canvassed.set(true);
        if (!host.trusted().getAsBoolean() || !configurations.isSound()) {
            throw new IOException("This voter may not stand before it has caught up");
        }
        // A former voter finds out that it is one by itself, and then closes in good order.
        return voteRequests.ask(new Candidacy(request)).toBuilder()
                .setShouldShutdown(false)
                .build();
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("A replicator sends entries itself");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        throw new UnsupportedOperationException("A replicator sends snapshots itself");
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        NodeId successor = RatisNames.node(request.getServerRequest().getReplyId());
        return StartLeaderElectionReplyProto.parseFrom(IOUtils.getFromFuture(
                host.transport().call(successor, LogMessages.STAND, request.toByteArray()), () -> successor));
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    // The transport looks after addresses and connections.

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return null;
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception error, boolean reconnect) {}

    @Override
    public void start() {}

    @Override
    public void close() {}
}
