package dev.shunt.log.trust;

import dev.shunt.topology.NodeId;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A bound on whatever a node promised before it started: it voted for no winner after {@code term}, and helped to
 * commit nothing that a log reaching {@code position} lacks.
 *
 * <p>An old copy of a disk looks just like a current one, so the bound must come from others. A vote or an
 * acknowledgement only mattered if a majority shared it, and the witnesses are chosen so that each majority has one of
 * them in it. With three voters that means both others. A leader's word alone is not enough, as it may have been deposed
 * by the very vote that this node forgot.
 *
 * <p>This holds if, at one time, at most one disk is old without knowing it. Disks that are known to be empty or damaged
 * never vouch for one another.
 *
 * <p>The witnesses must also meet the majorities of voters that they have not heard of. Ratis lets a leader that is elected
 * during a move end it at once, so a log can be one move ahead of those that decide, or one behind. A move adds or removes
 * one voter, so witnesses that are themselves a majority meet those too.
 *
 * <p>When one of three voters is dead, the coordinator reduces the voters to the other two. Every decision then needs
 * both, so each is witness enough for the other, though it is only half of the voters. Three things make that safe:
 *
 * <ul>
 *   <li>The witness names the pair only once the move to it is committed. Until then it names both sets.
 *   <li>The voters cannot grow again without an entry in the witness's log, or its vote for a leader with such an entry. So
 *       it must be in no later term than that of its last entry.
 *   <li>That witness must be trusted. Two disks that both went back to the time of the pair would otherwise confirm each
 *       other, while the third node holds later writes.
 * </ul>
 *
 * <p>Otherwise every node that could be the third must be heard.
 */
public record Floor(long term, LogPosition position) {
    public static final Floor NONE = new Floor(0, LogPosition.EMPTY);

    /**
     * Empty until enough have been heard. All reports must have been asked for after this node started.
     *
     * @param members the nodes that can be voters, as far as this node knows
     */
    public static Optional<Floor> of(NodeId self, LogReport own, Map<NodeId, LogReport> others, Set<NodeId> members) {
        VoterSet voters = newestVoterSet(own, others);
        Map<NodeId, LogReport> witnesses = witnessesFor(own, others);
        boolean allHeard = members.stream().allMatch(node -> node.equals(self) || witnesses.containsKey(node));
        Floor ofAll = assuming(witnesses.values());
        witnesses.keySet().retainAll(voters.all());
        boolean enough = voters.all().equals(Set.of(self))
                || voters.hasMajorityIn(witnesses.keySet())
                || areInForce(voters, own, witnesses.values());
        Optional<Floor> floor = witnessed(voters, self, own, others);
        return enough ? floor : floor.filter(_ -> allHeard).map(_ -> ofAll);
    }

    /** Whether no other voters can have decided anything that the newest log lacks. */
    private static boolean areInForce(VoterSet voters, LogReport own, Collection<LogReport> witnesses) {
        long latest = Math.max(assuming(witnesses).term, own.last().term());
        Stream<LogReport> confirming = voters.previous().isEmpty()
                ? witnesses.stream().filter(LogReport::trusted)
                : Stream.concat(Stream.of(own), witnesses.stream());
        return confirming.anyMatch(
                report -> report.voterSet().equals(voters) && report.last().term() >= latest);
    }

    /** The floor if an operator is right that no node but these knows of a later vote or entry. */
    public static Floor assuming(Collection<LogReport> witnesses) {
        return new Floor(
                witnesses.stream().mapToLong(LogReport::term).max().orElse(0),
                witnesses.stream()
                        .map(LogReport::last)
                        .max(Comparator.naturalOrder())
                        .orElse(LogPosition.EMPTY));
    }

    /** The voters according to the most up-to-date log. */
    public static VoterSet newestVoterSet(LogReport own, Map<NodeId, LogReport> others) {
        return newestVoterSet(
                Stream.concat(Stream.of(own), others.values().stream()).toList());
    }

    static VoterSet newestVoterSet(Collection<LogReport> reports) {
        return reports.stream()
                .filter(report -> report.voterSet().isKnown())
                .max(Comparator.comparing(LogReport::last))
                .map(LogReport::voterSet)
                .orElse(VoterSet.UNKNOWN);
    }

    /** A floor stays true, so the lower of two is too. The first may name an entry that has since been lost. */
    public Floor lowerOf(Floor other) {
        return new Floor(Math.min(term, other.term), position.reaches(other.position) ? other.position : position);
    }

    static Optional<Floor> witnessed(VoterSet voters, NodeId self, LogReport own, Map<NodeId, LogReport> others) {
        Map<NodeId, LogReport> witnesses = witnessesFor(own, others);
        witnesses.keySet().removeIf(node -> !voters.includes(node));
        boolean alone = voters.all().equals(Set.of(self));
        if (!voters.isKnown() || (alone && !own.intact()) || !voters.isAlwaysMetBy(witnesses.keySet(), self)) {
            return Optional.empty();
        }
        return Optional.of(assuming(witnesses.values()));
    }

    private static Map<NodeId, LogReport> witnessesFor(LogReport own, Map<NodeId, LogReport> others) {
        var witnesses = new HashMap<>(others);
        witnesses.values().removeIf(report -> !own.intact() && !report.intact());
        return witnesses;
    }
}
