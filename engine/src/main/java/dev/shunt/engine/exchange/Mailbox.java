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
    /** @param skippedBySender only a round's hub is told of any */
    public record Delivery(Shipment shipment, Map<NodeId, BitSet> skippedBySender) {}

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
                if (gathering.add(from, message) && gathering.completeSenders.cardinality() == peers.size()) {
                    completed = gathering;
                }
            }
        }
        if (completed != null) {
            completed.result.complete(new Delivery(Shipment.merge(completed.shipments), completed.skippedBySender));
        }
    }

    /** All that the peers send in this round. Every earlier round is forgotten. */
    public synchronized CompletableFuture<Delivery> collect(Round round) {
        forgetBefore(round);
        return peers.isEmpty()
                ? CompletableFuture.completedFuture(new Delivery(Shipment.merge(List.of()), Map.of()))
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
        private final CompletableFuture<Delivery> result = new CompletableFuture<>();
        private final Map<NodeId, BitSet> skippedBySender = new HashMap<>();
        private final BitSet completeSenders = new BitSet();

        /** Returns whether the message was new. */
        boolean add(NodeId from, ExchangeMessage message) {
            if (message.isNotice()) {
                if (completeSenders.intersects(message.skipped())) {
                    return false;
                }
                completeSenders.or(message.skipped());
                shipments.add(message.shipment());
                return true;
            }
            BitSet seen = partsSeen.computeIfAbsent(from, _ -> new BitSet());
            if (seen.get(message.part())) {
                return false;
            }
            seen.set(message.part());
            shipments.add(message.shipment());
            if (seen.cardinality() == message.parts()) {
                completeSenders.set(from.number());
                skippedBySender.put(from, message.skipped());
            }
            return true;
        }
    }
}
