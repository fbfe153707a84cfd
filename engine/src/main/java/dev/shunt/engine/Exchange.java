package dev.shunt.engine;

import dev.shunt.batch.Sizes;
import dev.shunt.engine.exchange.ExchangeMessage;
import dev.shunt.engine.exchange.Mailbox;
import dev.shunt.engine.exchange.Parcel;
import dev.shunt.engine.exchange.Round;
import dev.shunt.engine.exchange.Shipment;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * This node's end of the rounds between the levels. A round ends on a node once it has heard from all others, or of them.
 *
 * <p>A node that has rows for most peers sends each a message. Otherwise it skips those that get none, and names them to the round's <em>hub</em>. When
 * the hub has heard from all, it tells each node that was skipped by whom. So a quiet round of 40 nodes is 78 messages, and not 1,560.
 */
final class Exchange {
    /** Skipping fewer is not worth the way through the hub. */
    private static final int LEAST_SKIPPED = 8;

    private final NodeId self;
    private final int leastSkipped;
    private final List<NodeId> leaders;
    private final SortedSet<NodeId> peers = new TreeSet<>();
    private final Outbox outbox;
    private final Mailbox mailbox;

    Exchange(NodeId self, List<NodeId> leaders, Outbox outbox, Sizes sizes) {
        this.self = self;
        this.leaders = List.copyOf(leaders);
        // Nobody waits for a node that leads no shard, or sends it anything.
        if (leaders.contains(self)) {
            peers.addAll(leaders);
            peers.remove(self);
        }
        // The random tests have tiny batches, and so skip among few nodes too.
        leastSkipped = Math.max(peers.size() / 2, Math.min(LEAST_SKIPPED, sizes.batchRows() / 2));
        this.outbox = outbox;
        this.mailbox = new Mailbox(peers);
    }

    /** Sends what this node's shards have for others, and gives all that any shard has for this node's. */
    CompletableFuture<Shipment> trade(Round round, Shipment outgoing) {
        List<Parcel> staying = new ArrayList<>();
        Map<NodeId, List<Parcel>> leaving = new TreeMap<>();
        peers.forEach(peer -> leaving.put(peer, new ArrayList<>()));
        for (Parcel parcel : outgoing.parcels()) {
            leaving.getOrDefault(leaders.get(parcel.shard()), staying).add(parcel);
        }
        NodeId hub = leaders.get(Math.floorMod(round.epoch() + round.level(), leaders.size()));
        BitSet skipped = toSkip(leaving, hub);
        leaving.forEach((peer, parcels) -> {
            if (!skipped.get(peer.number())) {
                ExchangeMessage.encode(round, peer.equals(hub) ? skipped : new BitSet(), outgoing.withParcels(parcels))
                        .forEach(part -> outbox.send(peer, part));
            }
        });
        Shipment own = outgoing.withParcels(staying);
        return mailbox.collect(round).thenApply(arrived -> {
            Shipment all = Shipment.merge(List.of(own, arrived.shipment()));
            if (hub.equals(self)) {
                var bySender = new HashMap<>(arrived.skippedBySender());
                bySender.put(self, skipped);
                notifySkipped(round, bySender, all.busyLevel());
            }
            return all;
        });
    }

    private BitSet toSkip(Map<NodeId, List<Parcel>> leaving, NodeId hub) {
        var skipped = new BitSet();
        leaving.forEach((peer, parcels) -> skipped.set(peer.number(), parcels.isEmpty() && !peer.equals(hub)));
        return skipped.cardinality() < leastSkipped ? new BitSet() : skipped;
    }

    private void notifySkipped(Round round, Map<NodeId, BitSet> skippedBySender, int busyLevel) {
        for (NodeId peer : peers) {
            var senders = new BitSet();
            skippedBySender.forEach((sender, skipped) -> senders.set(sender.number(), skipped.get(peer.number())));
            if (!senders.isEmpty()) {
                outbox.send(peer, ExchangeMessage.encodeNotice(round, senders, busyLevel));
            }
        }
    }

    void receive(NodeId from, byte[] message) {
        mailbox.receive(from, ExchangeMessage.decode(message));
    }

    /** Lets go of the messages of this epoch and those before, and ignores any more of them. */
    void endEpoch(long epoch) {
        mailbox.forgetBefore(new Round(epoch, Integer.MAX_VALUE));
    }
}
