package dev.shunt.engine.exchange;

import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Gathers the peers' messages by round. They may come early, twice or in any order, and on any thread. */
public final class Mailbox {
    private final Set<NodeId> peers;
    private final NavigableMap<Round, Gathering> gatherings = new TreeMap<>();

    /** Messages of earlier rounds are stale. */
    private Round current = new Round(Long.MIN_VALUE, 0);

    public Mailbox(Set<NodeId> peers) {
        this.peers = peers;
    }

    public void receive(NodeId from, ExchangeMessage message) {
        Gathering completed = null;
        synchronized (this) {
            if (peers.contains(from) && message.round().compareTo(current) >= 0) {
                Gathering gathering = gatherings.computeIfAbsent(message.round(), _ -> new Gathering());
                if (gathering.add(from, message) && gathering.completeSenders == peers.size()) {
                    completed = gathering;
                }
            }
        }
        if (completed != null) {
            completed.result.complete(Shipment.merge(completed.shipments));
        }
    }

    /** All that the peers send in this round. Every earlier round is forgotten. */
    public synchronized CompletableFuture<Shipment> collect(Round round) {
        forgetBefore(round);
        return peers.isEmpty()
                ? CompletableFuture.completedFuture(Shipment.merge(List.of()))
                : gatherings.computeIfAbsent(round, _ -> new Gathering()).result;
    }

    public synchronized void forgetBefore(Round round) {
        if (round.compareTo(current) > 0) {
            current = round;
        }
        gatherings.headMap(current).clear();
    }

    private static final class Gathering {
        private final Map<NodeId, BitSet> partsSeen = new HashMap<>();
        private final List<Shipment> shipments = new ArrayList<>();
        private final CompletableFuture<Shipment> result = new CompletableFuture<>();
        private int completeSenders;

        /** Returns whether the message was new. */
        boolean add(NodeId from, ExchangeMessage message) {
            BitSet seen = partsSeen.computeIfAbsent(from, _ -> new BitSet());
            if (seen.get(message.part())) {
                return false;
            }
            seen.set(message.part());
            shipments.add(message.shipment());
            if (seen.cardinality() == message.parts()) {
                completeSenders++;
            }
            return true;
        }
    }
}
