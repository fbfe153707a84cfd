package dev.shunt.node;

import dev.shunt.security.tls.Credentials;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.transport.FoundingSource;
import dev.shunt.transport.NettyTransport;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * How to run one node. The last four are off by default; the command line's NodeCommand says why, and when to set each.
 *
 * @param founding the cluster as it was first started
 * @param peers the founders and any nodes added since, by number, at least up to this one
 * @param credentials without them nothing is encrypted and user shunt needs no password, so only loopback is allowed
 * @param firstStart whether this node helps to found a new cluster, should every first voter's folder be empty
 * @param allowVouch whether an admin may vouch here, though the nodes that are missing may know that it is one no longer
 */
public record NodeSettings(
        Path folder,
        NodeId self,
        ClusterShape founding,
        List<Peer> peers,
        String listenAddress,
        Optional<Integer> maxConnections,
        Optional<Credentials> credentials,
        boolean firstStart,
        boolean allowFirstPassword,
        boolean allowVouch) {
    private static final int MOST_CONNECTIONS = 100_000;

    public NodeSettings {
        if (maxConnections.filter(most -> most < 1 || most > MOST_CONNECTIONS).isPresent()) {
            throw new IllegalArgumentException("--max-connections must be from 1 to " + MOST_CONNECTIONS);
        }
        if (credentials.isEmpty() && !isLoopback(listenAddress)) {
            throw new IllegalArgumentException("listening on " + listenAddress
                    + " needs credentials: make them with `shunt credentials`, and pass --credentials");
        }
    }

    /** Nodes that disagree on the shards would route keys differently, and on the founders, begin different logs. */
    String clusterIdentity() {
        return "cluster %s with %d shards and %d founders"
                .formatted(founding.name(), founding.shardCount(), founding.founders());
    }

    /** Not yet started. */
    public NettyTransport transport(FoundingSource source) {
        return new NettyTransport(self, peers, listenAddress, clusterId(), source, credentials);
    }

    UUID clusterId() {
        return UUID.nameUUIDFromBytes(clusterIdentity().getBytes(StandardCharsets.UTF_8));
    }

    Peer peer() {
        return peers.get(self.number());
    }

    private static boolean isLoopback(String address) {
        try {
            return Arrays.stream(InetAddress.getAllByName(address)).allMatch(InetAddress::isLoopbackAddress);
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException("cannot listen on " + address + ", which is not known", e);
        }
    }
}
