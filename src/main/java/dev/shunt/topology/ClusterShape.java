package dev.shunt.topology;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The nodes of a cluster. Its name, its number of shards and its founders are fixed when it is first started.
 *
 * @param founders how many nodes it began with
 * @param version 0 for the founders alone, and one more with each change
 * @param places every node that there has ever been, by number
 */
public record ClusterShape(String name, int shardCount, int founders, long version, List<Place> places) {
    public static final String DEFAULT_NAME = "shunt";
    public static final int REPLICAS = 3;
    private static final int MOST_SEATS = 5;

    public record Place(Peer peer, Standing standing) {}

    public ClusterShape(List<Peer> founders, int shardCount) {
        this(DEFAULT_NAME, founders, shardCount);
    }

    public ClusterShape(String name, List<Peer> founders, int shardCount) {
        this(
                name,
                shardCount,
                founders.size(),
                0,
                founders.stream().map(peer -> new Place(peer, Standing.MEMBER)).toList());
    }

    /** Removed ones too. */
    public List<Peer> peers() {
        return places.stream().map(Place::peer).toList();
    }

    /** All but the removed. */
    public List<NodeId> nodes() {
        return select(standing -> standing != Standing.REMOVED);
    }

    public List<NodeId> nodes(Standing wanted) {
        return select(standing -> standing == wanted);
    }

    /** Those that replicas may be placed on. */
    public List<NodeId> staying() {
        return select(standing -> standing == Standing.JOINING || standing == Standing.MEMBER);
    }

    public Standing standingOf(NodeId node) {
        return places.get(node.number()).standing();
    }

    public List<ShardId> shards() {
        return IntStream.range(0, shardCount).mapToObj(ShardId::new).toList();
    }

    public String hostOf(NodeId node) {
        return places.get(node.number()).peer().host();
    }

    public NodeId nextNumber() {
        return new NodeId(places.size());
    }

    /** The peer must have the next number. */
    public ClusterShape withJoiner(Peer peer) {
        var next = new ArrayList<>(places);
        next.add(new Place(peer, Standing.JOINING));
        return new ClusterShape(name, shardCount, founders, version + 1, next);
    }

    public ClusterShape with(NodeId node, Standing standing) {
        var next = new ArrayList<>(places);
        next.set(node.number(), new Place(places.get(node.number()).peer(), standing));
        return new ClusterShape(name, shardCount, founders, version + 1, next);
    }

    public int replicaCount() {
        return Math.min(REPLICAS, staying().size());
    }

    public int seatCount() {
        int members = nodes(Standing.MEMBER).size();
        return members >= MOST_SEATS ? MOST_SEATS : Math.min(REPLICAS, members);
    }

    /** Whether copies on these nodes outlive the loss of any one node, and of any one host, if members are on several. */
    public boolean isDurable(Collection<NodeId> copies) {
        List<NodeId> members = nodes(Standing.MEMBER);
        return copies.size() >= Math.min(2, members.size()) && hostCount(copies) >= Math.min(2, hostCount(members));
    }

    /** How many of {@code others} share a host with {@code node}. */
    public long neighbours(NodeId node, Collection<NodeId> others) {
        return others.stream()
                .filter(other -> hostOf(other).equals(hostOf(node)))
                .count();
    }

    public long hostCount(Collection<NodeId> nodes) {
        return nodes.stream().map(this::hostOf).distinct().count();
    }

    /** The same in every version. */
    public SortedSet<NodeId> firstSeats() {
        var founding = new ClusterShape(name, peers().subList(0, founders), shardCount);
        return founding.fillSeats(List.of(), founding.nodes());
    }

    /** Adds candidates to the log's voting members until there are enough: spread over hosts, and otherwise in order. */
    public SortedSet<NodeId> fillSeats(Collection<NodeId> kept, List<NodeId> candidates) {
        var seats = new TreeSet<>(kept);
        var rest = new ArrayList<>(candidates);
        rest.removeAll(seats);
        while (seats.size() < seatCount() && !rest.isEmpty()) {
            NodeId next = Collections.min(rest, Comparator.comparingLong(node -> neighbours(node, seats)));
            rest.remove(next);
            seats.add(next);
        }
        return seats;
    }

    private List<NodeId> select(Predicate<Standing> test) {
        return places.stream()
                .filter(place -> test.test(place.standing()))
                .map(place -> place.peer().id())
                .toList();
    }
}
