package dev.shunt.log.trust;

import dev.shunt.topology.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Who votes.
 *
 * @param previous empty unless the voters are being moved, when a decision needs a majority of both sets
 */
public record VoterSet(SortedSet<NodeId> current, SortedSet<NodeId> previous) {
    public static final VoterSet UNKNOWN = of(Collections.emptySortedSet());

    public static VoterSet of(SortedSet<NodeId> voters) {
        return new VoterSet(voters, Collections.emptySortedSet());
    }

    public boolean isKnown() {
        return !current.isEmpty();
    }

    public boolean isPair() {
        return current.size() == 2 && previous.isEmpty();
    }

    /** Only an even number of voters has a half that meets every majority without being one. */
    public boolean isEven() {
        return current.size() % 2 == 0 && previous.isEmpty();
    }

    /** Whether one is the other and one node more. Every majority of the one then meets every majority of the other. */
    public static boolean differByOne(Set<NodeId> some, Set<NodeId> others) {
        return Math.abs(some.size() - others.size()) == 1 && (some.containsAll(others) || others.containsAll(some));
    }

    /** Whether the other voters are too few to be a majority without one of them. */
    boolean needsEveryVoter() {
        return groups().stream().anyMatch(group -> group.size() <= 2);
    }

    public boolean includes(NodeId node) {
        return current.contains(node) || previous.contains(node);
    }

    /** Whether the node is a voter both before and after any move that is under way. */
    public boolean isFirmlyHeldBy(NodeId node) {
        return groups().stream().allMatch(group -> group.contains(node));
    }

    public SortedSet<NodeId> all() {
        var all = new TreeSet<>(current);
        all.addAll(previous);
        return all;
    }

    public boolean hasMajorityIn(Set<NodeId> nodes) {
        return groups().stream().allMatch(group -> 2 * count(group, nodes) > group.size());
    }

    /** Whether every majority has one of these nodes in it, leaving aside a majority of {@code self} alone. */
    boolean isAlwaysMetBy(Set<NodeId> nodes, NodeId self) {
        return groups().stream()
                .allMatch(group -> group.equals(Set.of(self)) || 2 * count(group, nodes) >= group.size());
    }

    private List<SortedSet<NodeId>> groups() {
        return previous.isEmpty() ? List.of(current) : List.of(current, previous);
    }

    private static long count(Set<NodeId> group, Set<NodeId> nodes) {
        return group.stream().filter(nodes::contains).count();
    }
}
