package dev.shunt.node;

import dev.shunt.loop.EventLoop;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this node knows of the others. It is kept on disk, because the log cannot say where the voters are until they
 * have been found. The coordinator brings each new shape. Nodes also compare theirs, which reaches those that no
 * coordinator does: one that was removed, or one without which none can be elected.
 */
final class Directory {
    private static final Logger LOG = LoggerFactory.getLogger(Directory.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** Lets statements end, among them that of a drain command that knows no other node. */
    private static final Duration FAREWELL = Duration.ofSeconds(5);

    private final NodeSettings settings;
    private final NodeFolder folder;
    private final EventLoop loop;
    private final Transport transport;
    private final Consumer<ClusterShape> onChange;
    private final CompletableFuture<Void> removed = new CompletableFuture<>();
    private ClusterShape known;
    private ClusterShape saved;
    private int turn;

    /** {@code loop} may wait for the disk. {@code onChange} hears of the shape on the disk, and of each later one. */
    Directory(NodeSettings settings, EventLoop loop, Transport transport, Consumer<ClusterShape> onChange)
            throws IOException {
        this.settings = settings;
        this.loop = loop;
        this.transport = transport;
        this.onChange = onChange;
        folder = new NodeFolder(settings.folder());
        saved = folder.shape().orElse(settings.founding());
        known = saved;
        turn = settings.self().number();
    }

    /** The future completes soon after this node learns that it has been removed, and fails if its release is too old or too new. */
    CompletableFuture<Void> start() {
        if (isRemoved()) {
            return CompletableFuture.completedFuture(null);
        }
        checkFeatureLevel();
        onChange.accept(known);
        transport.serve(ToWorker.FEATURE_LEVEL, (_, _) -> CompletableFuture.completedFuture(Format.featureLevel()));
        transport.serve(
                ToWorker.SHAPE, (_, offered) -> loop.submit(() -> CompletableFuture.completedFuture(learn(offered))));
        transport.serve(ToWorker.UNMENDED_SEMANTICS, (from, _) -> loop.submit(() -> refuseOlderCoordinator(from)));
        loop.schedule(INTERVAL, this::compare);
        return removed;
    }

    /** It lets no node compute that has not answered. At a higher level, the question is a deposed coordinator's. */
    private <T> CompletableFuture<T> refuseOlderCoordinator(NodeId coordinator) {
        var refusal = new IllegalStateException(OlderPeers.refusal(coordinator));
        if (known.featureLevel() < Format.LOWEST_RUNNING_LEVEL) {
            removed.completeExceptionally(refusal);
        }
        return CompletableFuture.failedFuture(refusal);
    }

    /** Completes once this node knows what the other does. Any thread may call it. */
    CompletableFuture<?> learnFrom(NodeId node) {
        return transport.call(node, ToWorker.SHAPE, settings.founding()).thenAcceptAsync(this::learn, loop);
    }

    private ClusterShape learn(ClusterShape offered) {
        if (offered.version() > known.version()) {
            known = offered;
            onChange.accept(known);
            if (isRemoved()) {
                loop.schedule(FAREWELL, () -> removed.complete(null));
            }
        }
        if (known.version() > saved.version()) {
            try {
                folder.save(known);
                saved = known;
            } catch (IOException e) {
                LOG.warn("could not save the list of nodes: {}", e.toString());
            }
        }
        checkFeatureLevel();
        return saved;
    }

    private void checkFeatureLevel() {
        if (known.featureLevel() > Format.featureLevel()) {
            removed.completeExceptionally(new IllegalStateException(
                    "The cluster is at feature level %d, and this release supports %d. Start this node with a newer release."
                            .formatted(known.featureLevel(), Format.featureLevel())));
        }
    }

    private void compare() {
        List<NodeId> nodes = known.nodes();
        turn = (turn + 1) % nodes.size();
        loop.await(transport.call(nodes.get(turn), ToWorker.SHAPE, known), this::learn, _ -> {});
        loop.schedule(INTERVAL, this::compare);
    }

    private boolean isRemoved() {
        return known.nodes(MembershipState.REMOVED).contains(settings.self());
    }
}
