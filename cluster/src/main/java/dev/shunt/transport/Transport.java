package dev.shunt.transport;

import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Requests to any node, this one too. No method blocks, and nothing is sent twice. A call fails once its connection
 * breaks or its peer has been silent for some seconds, and that never says whether the request was handled.
 */
public interface Transport {
    NodeId self();

    /** A {@code SqlException} from the handler arrives as one, with its state. */
    <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request);

    /** Like {@link #call}, but nothing comes back: the future only says that the request was written out. */
    <Q> CompletableFuture<Void> send(NodeId to, Endpoint<Q, Void> endpoint, Q request);

    /** The handler runs on a network thread and must not block. */
    <Q, R> void serve(Endpoint<Q, R> endpoint, Handler<Q, R> handler);

    /**
     * As {@link #serve}, but this node's own calls may skip the encoding, and run the handler on the caller's thread. It must only pass
     * the work on, and nobody may change a request or a reply.
     */
    default <Q, R> void serveDirectly(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
        serve(endpoint, handler);
    }

    /** The peers that have not answered this node's pings for some seconds. */
    Set<NodeId> silentPeers();

    /** Where this node looks for the peer, which is not where the log has it if it has been moved. */
    default String endpointOf(Peer peer) {
        return peer.endpoint();
    }

    /** Whether over half of these seem to be running, so that a coordinator can be expected. */
    default boolean reachesMostOf(Collection<NodeId> nodes) {
        Set<NodeId> silent = silentPeers();
        return 2
                        * nodes.stream()
                                .filter(node -> node.equals(self()) || !(silent.contains(node) || isRefusedBy(node)))
                                .count()
                > nodes.size();
    }

    /** Whether the peer's machine turned the last connection down, which means that the node is not running there. */
    default boolean isRefusedBy(NodeId peer) {
        return false;
    }

    /** The fingerprint of the one that the node, which may be this one, shows on an open connection. Empty without credentials. */
    default Optional<String> certificateOf(NodeId node) {
        return Optional.empty();
    }

    /** What this node's sockets to the peer have carried so far. */
    default Traffic trafficWith(NodeId peer) {
        return Traffic.NONE;
    }

    /** How many connections have broken so far. Whatever was passed to {@link #send} just before may be lost. */
    long brokenConnections(NodeId peer);

    interface Handler<Q, R> {
        CompletableFuture<R> handle(NodeId from, Q request);
    }
}
