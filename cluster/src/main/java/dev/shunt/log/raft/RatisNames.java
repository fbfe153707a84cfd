package dev.shunt.log.raft;

import static java.util.stream.Collectors.toCollection;

import dev.shunt.log.disk.LogDisk;
import dev.shunt.log.trust.LogPosition;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.topology.NodeId;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** Translates between Ratis's names for things and ours. */
public final class RatisNames {
    static final RaftGroupId GROUP = RaftGroupId.valueOf(LogDisk.GROUP);
    private static final String PREFIX = "node-";

    private RatisNames() {}

    public static VoterSet voterSet(LogEntryProto entry) {
        return new VoterSet(
                nodes(entry.getConfigurationEntry().getPeersList().stream().map(RaftPeerProto::getId)),
                nodes(entry.getConfigurationEntry().getOldPeersList().stream().map(RaftPeerProto::getId)));
    }

    static VoterSet voterSet(RaftConfiguration voters) {
        return new VoterSet(
                nodes(voters.getCurrentPeers().stream().map(peer -> peer.getId().toByteString())),
                nodes(voters.getPreviousPeers().stream()
                        .map(peer -> peer.getId().toByteString())));
    }

    public static RaftPeerId id(NodeId node) {
        return RaftPeerId.valueOf(PREFIX + node.number());
    }

    static RaftRpcRequestProto request(NodeId from, NodeId to) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(id(from).toByteString())
                .setReplyId(id(to).toByteString())
                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(GROUP.toByteString()))
                .build();
    }

    static NodeId node(ByteString id) {
        return new NodeId(Integer.parseInt(id.toStringUtf8().substring(PREFIX.length())));
    }

    static List<RaftPeer> peers(Collection<NodeId> nodes) {
        return nodes.stream()
                .map(node -> RaftPeer.newBuilder().setId(id(node)).build())
                .toList();
    }

    static TermIndex termIndex(LogPosition position) {
        return TermIndex.valueOf(position.term(), position.index());
    }

    static LogPosition position(TermIndex entry) {
        return entry.getTerm() == 0 ? LogPosition.EMPTY : new LogPosition(entry.getTerm(), entry.getIndex());
    }

    private static SortedSet<NodeId> nodes(Stream<ByteString> ids) {
        return ids.map(RatisNames::node).collect(toCollection(TreeSet::new));
    }
}
