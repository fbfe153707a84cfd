package dev.shunt.log.trust;

import dev.shunt.topology.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Why the nodes that answer cannot elect a leader, however long they try.
 *
 * @param survivors the voters that answer, and what each said
 * @param missing the nodes that are awaited
 */
public record Stalemate(Cause cause, SortedMap<NodeId, LogReport> survivors, SortedSet<NodeId> missing) {
    public enum Cause {
        /** No node that answers has a log. */
        NO_LOG,
        TOO_FEW_VOTERS,
        /** Enough voters answer, but those that restarted cannot find out whether their disks are old. */
        TOO_FEW_WITNESSES
    }

    /** Empty if there is a leader, or nothing keeps one from being elected. */
    public static Optional<Stalemate> among(Map<NodeId, LogReport> reports, Set<NodeId> members) {
        VoterSet voters = Floor.newestVoterSet(reports.values());
        var survivors = new TreeMap<>(reports);
        survivors.keySet().removeIf(node -> !voters.includes(node));
        if (!voters.isKnown()) {
            return Optional.of(new Stalemate(Cause.NO_LOG, survivors, absent(members, reports)));
        }
        if (!voters.hasMajorityIn(survivors.keySet())) {
            return Optional.of(new Stalemate(Cause.TOO_FEW_VOTERS, survivors, absent(voters.all(), reports)));
        }
        var ableToVote = new TreeSet<>(survivors.keySet());
        // A floor may come from a node that is no voter, whose log no candidate then reaches.
        LogPosition best = Floor.assuming(survivors.values()).position();
        ableToVote.removeIf(node -> !reports.get(node).trusted()
                && floorOf(node, reports, members)
                        .filter(floor -> best.reaches(floor.position()))
                        .isEmpty());
        Set<NodeId> witnesses =
                voters.needsEveryVoter() && survivors.keySet().equals(voters.all()) ? members : voters.all();
        return voters.hasMajorityIn(ableToVote)
                ? Optional.empty()
                : Optional.of(new Stalemate(Cause.TOO_FEW_WITNESSES, survivors, absent(witnesses, reports)));
    }

    private static Optional<Floor> floorOf(NodeId node, Map<NodeId, LogReport> reports, Set<NodeId> members) {
        var others = new HashMap<>(reports);
        LogReport own = others.remove(node);
        return Floor.of(node, own, others, members);
    }

    private static SortedSet<NodeId> absent(Set<NodeId> nodes, Map<NodeId, LogReport> reports) {
        var absent = new TreeSet<>(nodes);
        absent.removeAll(reports.keySet());
        return absent;
    }
}
