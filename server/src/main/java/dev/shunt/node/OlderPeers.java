package dev.shunt.node;

import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Founding;
import dev.shunt.transport.NettyTransport;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Keeps a node from starting in a cluster that an older release still runs below {@link Format#LOWEST_RUNNING_LEVEL}. */
final class OlderPeers {
    private static final long PATIENCE_SECONDS = 3;

    private OlderPeers() {}

    /** It only asks, so the older release can still start on the folder. {@link Directory} deals with peers that are missed here. */
    static void requireNone(NodeSettings settings, NodeFolder folder) throws IOException {
        ClusterShape shape = folder.shape().orElse(settings.founding());
        if (shape.featureLevel() >= Format.LOWEST_RUNNING_LEVEL || !folder.hasData()) {
            return;
        }
        try (NettyTransport transport = settings.transport(() -> Founding.VISITOR)) {
            shape.peers().forEach(transport::addPeer);
            transport.dial();
            List<NodeId> peers = shape.nodes().stream()
                    .filter(node -> !node.equals(settings.self()))
                    .toList();
            List<CompletableFuture<Boolean>> answers = peers.stream()
                    .map(peer -> runsTooLow(peer, transport, settings.founding()))
                    .toList();
            for (int i = 0; i < peers.size(); i++) {
                if (answers.get(i).join()) {
                    throw new IOException(refusal(peers.get(i)) + " Nothing was changed.");
                }
            }
        }
    }

    static String refusal(NodeId peer) {
        return ("%s runs an older release at feature level %d, and this release cannot run beside it."
                        + " Stop all nodes, and then start all with this release. See Upgrades in docs/operations.md.")
                .formatted(peer, Format.FIRST_FEATURE_LEVEL);
    }

    /** A peer learns nothing from the founding shape. */
    private static CompletableFuture<Boolean> runsTooLow(NodeId peer, NettyTransport transport, ClusterShape founding) {
        return transport
                .call(peer, ToWorker.FEATURE_LEVEL, null)
                .thenCombine(
                        transport.call(peer, ToWorker.SHAPE, founding),
                        (supported, shape) ->
                                supported < Format.featureLevel() && shape.featureLevel() < Format.LOWEST_RUNNING_LEVEL)
                .exceptionally(_ -> false)
                .completeOnTimeout(false, PATIENCE_SECONDS, TimeUnit.SECONDS);
    }
}
