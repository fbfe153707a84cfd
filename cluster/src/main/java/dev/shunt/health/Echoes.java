package dev.shunt.health;

import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.transport.TransportException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Round trips to other nodes. The first answer ends one, so that peers which are slow, busy or dead do not make this node seem slow. */
final class Echoes {
    private static final Endpoint<byte[], byte[]> ECHO = new Endpoint<>("echo", byte[].class, byte[].class);
    private static final int PEERS_ASKED = 2;

    private final Transport transport;
    private final Supplier<List<NodeId>> nodes;
    private final Map<NodeId, CompletableFuture<?>> lastCalls = new HashMap<>();
    private CompletableFuture<Void> roundTrip = CompletableFuture.completedFuture(null);
    private int peersPassedOver;

    Echoes(Transport transport, Supplier<List<NodeId>> nodes) {
        this.transport = transport;
        this.nodes = nodes;
    }

    void serve() {
        transport.serve(ECHO, (_, bytes) -> CompletableFuture.completedFuture(bytes));
    }

    CompletableFuture<?> begin(int bytes) {
        roundTrip = new CompletableFuture<>();
        List<NodeId> asked = peers().limit(PEERS_ASKED).toList();
        if (asked.isEmpty()) {
            roundTrip.complete(null);
        }
        asked.forEach(peer -> ask(peer, bytes));
        return roundTrip;
    }

    /** Each round asks another peer. */
    CompletableFuture<?> askOne(int round, int bytes) {
        List<NodeId> all = peers().toList();
        return all.isEmpty()
                ? CompletableFuture.failedFuture(new TransportException("no other node answers"))
                : transport.call(all.get(round % all.size()), ECHO, new byte[bytes]);
    }

    /** The links of those that were asked may all be full, which says nothing of this node's. */
    void turnToOtherPeers() {
        peersPassedOver += PEERS_ASKED;
    }

    /** Those that were asked may all have died, and would count as silent only after seconds. */
    void askTheOthersIfUnanswered() {
        if (!roundTrip.isDone()) {
            peers().filter(peer -> !owesAnAnswer(peer)).toList().forEach(peer -> ask(peer, 0));
        }
    }

    private void ask(NodeId peer, int bytes) {
        CompletableFuture<Void> current = roundTrip;
        CompletableFuture<?> call = transport.call(peer, ECHO, new byte[bytes]);
        lastCalls.put(peer, call);
        var _ = call.whenComplete((_, _) -> current.complete(null));
    }

    /** From the next by number that has not been passed over, but those that owe an answer last. */
    private Stream<NodeId> peers() {
        NodeId self = transport.self();
        Set<NodeId> silent = transport.silentPeers();
        List<NodeId> all = nodes.get();
        // An answer may come during the sort.
        Set<NodeId> owing = Set.copyOf(all.stream().filter(this::owesAnAnswer).toList());
        var others = new ArrayList<>(all);
        others.removeIf(node -> node.equals(self) || silent.contains(node));
        others.sort(Comparator.comparing(node -> node.compareTo(self) < 0));
        Collections.rotate(others, -peersPassedOver);
        return others.stream().sorted(Comparator.comparing(owing::contains));
    }

    private boolean owesAnAnswer(NodeId peer) {
        return lastCalls.containsKey(peer) && !lastCalls.get(peer).isDone();
    }
}
