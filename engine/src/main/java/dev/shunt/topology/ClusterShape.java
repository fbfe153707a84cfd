package dev.shunt.topology;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.shunt.value.Since;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The nodes of a cluster. Its name, its number of shards and its founders are fixed when it is first started.
 *
 * @param founders how many nodes it began with
 * @param version 0 for the founders alone, and one more with each change
 * @param featureLevel all nodes support it, and none may store or send anything newer
 * @param places every node that there has ever been, by number
 */
public record ClusterShape(
        String name, int shardCount, int founders, long version, int featureLevel, List<Place> places) {
    public static final String DEFAULT_NAME = "shunt";
    public static final int REPLICAS = 3;
    public static final int CERTIFICATES_LEVEL = 5;
    private static final int MOST_VOTERS = 5;

    /** @param certificate the fingerprint of the last that the node was seen with */
    public record Place(
            Peer peer,
            MembershipState membershipState,
            @Since(CERTIFICATES_LEVEL) Optional<String> certificate) {
        public Place(Peer peer, MembershipState membershipState) {
            this(peer, membershipState, Optional.empty());
        }
    }

    public ClusterShape(List<Peer> founders, int shardCount) {
        this(DEFAULT_NAME, founders, shardCount);
    }

    public ClusterShape(String name, List<Peer> founders, int shardCount) {
        this(
                name,
                shardCount,
                founders.size(),
                0,
                Format.FIRST_FEATURE_LEVEL,
                founders.stream()
                        .map(peer -> new Place(peer, MembershipState.MEMBER))
                        .toList());
    }

    /** Removed ones too. */
    public List<Peer> peers() {
        return places.stream().map(Place::peer).toList();
    }

    /** All but the removed. */
    public List<NodeId> nodes() {
        return select(membershipState -> membershipState != MembershipState.REMOVED);
    }

    public List<NodeId> nodes(MembershipState wanted) {
        return select(membershipState -> membershipState == wanted);
    }

    /** Those that replicas may be placed on. */
    public List<NodeId> staying() {
        return select(membershipState ->
                membershipState == MembershipState.JOINING || membershipState == MembershipState.MEMBER);
    }

    /** Those that may have a vote in the log, or may just have lost it. */
    public List<NodeId> possibleVoters() {
        return select(membershipState ->
                membershipState == MembershipState.MEMBER || membershipState == MembershipState.DRAINING);
    }

    public MembershipState membershipStateOf(NodeId node) {
        return places.get(node.number()).membershipState();
    }

    public List<ShardId> shards() {
        return IntStream.range(0, shardCount).mapToObj(ShardId::new).toList();
    }

    public String hostOf(NodeId node) {
        return places.get(node.number()).peer().host();
    }

    /**
     * A command line numbers its peers by position. If it leaves out a node that is joining or removed, and names the others at the addresses
     * that they are known by, those keep their numbers.
     */
    public List<Peer> renumber(List<Peer> named) {
        var found = new ArrayList<Peer>();
        for (Place place : places) {
            if (found.size() < named.size()) {
                Peer next = named.get(found.size());
                if (next.endpoint().equals(place.peer().endpoint())) {
                    found.add(new Peer(place.peer().id(), next.host(), next.address(), next.sqlPort()));
                } else if (possibleVoters().contains(place.peer().id())) {
                    return named;
                }
            }
        }
        return found.size() == named.size() ? found : named;
    }

    public NodeId nextNumber() {
        return new NodeId(places.size());
    }

    /** The peer must have the next number. */
    public ClusterShape withJoiner(Peer peer) {
        var next = new ArrayList<>(places);
        next.add(new Place(peer, MembershipState.JOINING));
        return new ClusterShape(name, shardCount, founders, version + 1, featureLevel, next);
    }

    public ClusterShape with(NodeId node, MembershipState membershipState) {
        var next = new ArrayList<>(places);
        Place place = places.get(node.number());
        next.set(node.number(), new Place(place.peer(), membershipState, place.certificate()));
        return new ClusterShape(name, shardCount, founders, version + 1, featureLevel, next);
    }

    /** A node that shows none keeps its last. */
    public ClusterShape withCertificates(Function<NodeId, Optional<String>> shown) {
        List<Place> next = places.stream()
                .map(place -> new Place(
                        place.peer(),
                        place.membershipState(),
                        shown.apply(place.peer().id()).or(place::certificate)))
                .toList();
        return new ClusterShape(name, shardCount, founders, version + 1, featureLevel, next);
    }

    public ClusterShape atFeatureLevel(int level) {
        return new ClusterShape(name, shardCount, founders, version + 1, level, places);
    }

    public ClusterShape renumbered(long later) {
        return new ClusterShape(name, shardCount, founders, later, featureLevel, places);
    }

    /** Below that level, each version must follow the last. */
    public boolean maySkipVersions() {
        return featureLevel >= 5;
    }

    public int replicaCount() {
        return Math.min(REPLICAS, staying().size());
    }

    /** Five, unless there are too few members, or one host would have most of the five. */
    public int voterCount() {
        List<NodeId> members = nodes(MembershipState.MEMBER);
        long seats = members.stream().collect(groupingBy(this::hostOf, counting())).values().stream()
                .mapToLong(count -> Math.min(count, mostOnOneHost(MOST_VOTERS)))
                .sum();
        return seats >= MOST_VOTERS ? MOST_VOTERS : Math.min(REPLICAS, members.size());
    }

    /** Whether one host could acknowledge a write alone, though there are enough hosts for one to be lost. */
    public boolean hasMajorityOnOneHost(Collection<NodeId> voters) {
        return voters.stream().anyMatch(voter -> neighbours(voter, voters) > mostOnOneHost(voters.size()));
    }

    /**
     * Whether copies on these nodes outlive the loss of any one node, and of any one host if members are on three or more. On
     * two, one of them has most voters anyway, and to insist on both would let one dead node stop all writes.
     */
    public boolean isDurable(Collection<NodeId> copies) {
        List<NodeId> members = nodes(MembershipState.MEMBER);
        return copies.size() >= Math.min(2, members.size())
                && (hostCount(members) < REPLICAS || hostCount(copies) >= 2);
    }

    /** Five voters keep each entry of the log on three disks, so whatever takes the log's place must be on three too. */
    public boolean outlivesTwoDisks() {
        return voterCount() == MOST_VOTERS;
    }

    /** Whether copies on these nodes outlive as many lost disks as the log does. */
    public boolean areEnough(Collection<NodeId> copies) {
        return isDurable(copies) && (copies.size() >= REPLICAS || !outlivesTwoDisks());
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
    public SortedSet<NodeId> firstVoters() {
        var founding = new ClusterShape(name, peers().subList(0, founders), shardCount);
        return founding.addVoters(List.of(), founding.nodes());
    }

    /** Adds candidates to the log's voting members until there are enough or their hosts are full: spread over hosts, and otherwise in order. */
    public SortedSet<NodeId> addVoters(Collection<NodeId> kept, List<NodeId> candidates) {
        var voters = new TreeSet<>(kept);
        var rest = new ArrayList<>(candidates);
        rest.removeAll(voters);
        int wanted = voterCount();
        while (voters.size() < wanted && !rest.isEmpty()) {
            NodeId next = Collections.min(rest, Comparator.comparingLong(node -> neighbours(node, voters)));
            if (neighbours(next, voters) >= mostOnOneHost(wanted)) {
                break;
            }
            rest.remove(next);
            voters.add(next);
        }
        return voters;
    }

    private int mostOnOneHost(int voters) {
        return hostCount(nodes(MembershipState.MEMBER)) >= REPLICAS ? voters / 2 : voters;
    }

    private List<NodeId> select(Predicate<MembershipState> test) {
        return places.stream()
                .filter(place -> test.test(place.membershipState()))
                .map(place -> place.peer().id())
                .toList();
    }
}
