package dev.shunt.upgrade;

import dev.shunt.node.NodeSettings;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Founding;
import dev.shunt.transport.FoundingSource;
import dev.shunt.transport.NettyTransport;
import dev.shunt.upgrade.agree.Headcount;
import dev.shunt.upgrade.agree.Standing;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Asks all nodes where they stand, over a transport of its own, as they may be of any founding. For one thread. */
final class Canvass implements FoundingSource, AutoCloseable {
    private static final long PATIENCE_SECONDS = 5;

    private final NodeSettings settings;
    private final NettyTransport transport;
    private final Map<NodeId, Founding> greetings = new ConcurrentHashMap<>();
    private ClusterShape shape;

    Canvass(NodeSettings settings, ClusterShape shape) {
        this.settings = settings;
        this.shape = shape;
        transport = settings.transport(this);
        transport.dial();
    }

    NettyTransport transport() {
        return transport;
    }

    /** The newest that any node of this cluster was told of. */
    ClusterShape shape() {
        return shape;
    }

    Headcount take(Standing own) {
        shape.peers().forEach(transport::addPeer);
        var nodes = new TreeSet<>(shape.nodes());
        settings.peers().stream().skip(shape.places().size()).forEach(peer -> nodes.add(peer.id()));
        var answers = new TreeMap<NodeId, CompletableFuture<Standing>>();
        nodes.stream()
                .filter(node -> !node.equals(settings.self()))
                .forEach(node -> answers.put(node, transport.call(node, ConversionCalls.STANDING, null)));
        SortedMap<NodeId, Standing> standings = new TreeMap<>(Map.of(settings.self(), own));
        SortedMap<NodeId, Founding> others = new TreeMap<>();
        answers.forEach((node, answer) -> {
            if (succeeds(answer)) {
                standings.put(node, answer.join());
            } else if (isOrdinaryNode(node)) {
                others.put(node, greetings.get(node));
            }
        });
        var headcount = new Headcount(settings.self(), nodes, standings, others);
        ClusterShape known = shape;
        for (NodeId node : headcount.kinOf(own.provenance())) {
            ClusterShape theirs = standings.get(node).shape();
            shape = theirs.version() > shape.version() ? theirs : shape;
        }
        return shape.equals(known) ? headcount : take(own);
    }

    /** Whether it answers, but not as a node with an old folder does. */
    private boolean isOrdinaryNode(NodeId node) {
        return !transport.silentPeers().contains(node)
                && succeeds(transport.call(node, ToWorker.FEATURE_LEVEL, null))
                && !succeeds(transport.call(node, ConversionCalls.STANDING, null));
    }

    private static boolean succeeds(CompletableFuture<?> call) {
        return call.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                .handle((_, failure) -> failure == null)
                .join();
    }

    @Override
    public Founding own() {
        return Founding.VISITOR;
    }

    @Override
    public void heard(NodeId peer, Founding theirs) {
        greetings.put(peer, theirs);
    }

    @Override
    public void close() {
        transport.close();
    }
}
