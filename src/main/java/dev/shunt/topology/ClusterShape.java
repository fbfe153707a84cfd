package dev.shunt.topology;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The nodes of a cluster and its number of shards, which is fixed when it is first started. */
public record ClusterShape(List<Peer> peers, int shardCount) {
    private static final int REPLICAS = 3;
    private static final int MOST_SEATS = 5;

    public List<NodeId> nodes() {
        return peers.stream().map(Peer::id).toList();
    }

    public List<ShardId> shards() {
        return IntStream.range(0, shardCount).mapToObj(ShardId::new).toList();
    }

    public String hostOf(NodeId node) {
        return peers.get(node.number()).host();
    }

    public int replicaCount() {
        return Math.min(REPLICAS, peers.size());
    }

    /** Whether copies on these nodes outlive the loss of any one node, and of any one host if there are several. */
    public boolean isDurable(Collection<NodeId> copies) {
        return copies.size() >= Math.min(2, peers.size()) && hostCount(copies) >= Math.min(2, hostCount(nodes()));
    }

    /** How many of {@code others} share a host with {@code node}. */
    public long neighbours(NodeId node, Collection<NodeId> others) {
        return others.stream()
                .filter(other -> hostOf(other).equals(hostOf(node)))
                .count();
    }

    public SortedSet<NodeId> firstSeats() {
        return fillSeats(List.of(), nodes());
    }

    /** Adds candidates to the log's voting members until there are enough, spreading them over hosts. */
    public SortedSet<NodeId> fillSeats(Collection<NodeId> kept, Collection<NodeId> candidates) {
        int wanted = peers.size() >= MOST_SEATS ? MOST_SEATS : replicaCount();
        var seats = new TreeSet<>(kept);
        var rest = new TreeSet<>(candidates);
        rest.removeAll(seats);
        while (seats.size() < wanted && !rest.isEmpty()) {
            NodeId next = Collections.min(rest, Comparator.comparingLong(node -> neighbours(node, seats)));
            rest.remove(next);
            seats.add(next);
        }
        return seats;
    }

    private long hostCount(Collection<NodeId> nodes) {
        return nodes.stream().map(this::hostOf).distinct().count();
    }
}
