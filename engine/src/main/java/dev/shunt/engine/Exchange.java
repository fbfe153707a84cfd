package dev.shunt.engine;

import dev.shunt.engine.exchange.ExchangeMessage;
import dev.shunt.engine.exchange.Mailbox;
import dev.shunt.engine.exchange.Parcel;
import dev.shunt.engine.exchange.Round;
import dev.shunt.engine.exchange.Shipment;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** This node's end of the rounds between the levels. */
final class Exchange {
    private final List<NodeId> leaders;
    private final SortedSet<NodeId> peers = new TreeSet<>();
    private final Outbox outbox;
    private final Mailbox mailbox;

    Exchange(NodeId self, List<NodeId> leaders, Outbox outbox) {
        this.leaders = List.copyOf(leaders);
        // Nobody waits for a node that leads no shard, or sends it anything.
        if (leaders.contains(self)) {
            peers.addAll(leaders);
            peers.remove(self);
        }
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
        leaving.forEach((peer, parcels) ->
                ExchangeMessage.encode(round, outgoing.withParcels(parcels)).forEach(part -> outbox.send(peer, part)));
        Shipment own = outgoing.withParcels(staying);
        return mailbox.collect(round).thenApply(arrived -> Shipment.merge(List.of(own, arrived)));
    }

    void receive(NodeId from, byte[] message) {
        mailbox.receive(from, ExchangeMessage.decode(message));
    }

    /** Lets go of the messages of this epoch and those before, and ignores any more of them. */
    void endEpoch(long epoch) {
        mailbox.forgetBefore(new Round(epoch, Integer.MAX_VALUE));
    }
}
