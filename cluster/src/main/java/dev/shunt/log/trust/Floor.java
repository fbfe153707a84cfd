package dev.shunt.log.trust;

import dev.shunt.topology.NodeId;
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
 */
public record Floor(long term, LogPosition position) {
    public static final Floor NONE = new Floor(0, LogPosition.EMPTY);

    /** Empty until enough have been heard. All reports must have been asked for after this node started. */
    public static Optional<Floor> of(NodeId self, LogReport own, Map<NodeId, LogReport> others) {
        VoterSet voterSet = newestVoterSet(own, others);
        if (!voterSet.isKnown()) {
            return Optional.empty();
        }
        var witnesses = new HashMap<>(others);
        witnesses.keySet().removeIf(node -> !voterSet.includes(node));
        if (!own.intact()) {
            witnesses.values().removeIf(report -> !report.intact());
        }
        boolean alone = voterSet.all().equals(Set.of(self));
        if ((alone && !own.intact()) || !voterSet.isAlwaysMetBy(witnesses.keySet(), self)) {
            return Optional.empty();
        }
        long term = witnesses.values().stream().mapToLong(LogReport::term).max().orElse(0);
        LogPosition position = witnesses.values().stream()
                .map(LogReport::last)
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.EMPTY);
        return Optional.of(new Floor(term, position));
    }

    /** The voters according to the most up-to-date log. */
    public static VoterSet newestVoterSet(LogReport own, Map<NodeId, LogReport> others) {
        return Stream.concat(Stream.of(own), others.values().stream())
                .filter(report -> report.voterSet().isKnown())
                .max(Comparator.comparing(LogReport::last))
                .map(LogReport::voterSet)
                .orElse(VoterSet.UNKNOWN);
    }

    /** A floor stays true, so the lower of two is too. The first may name an entry that has since been lost. */
    public Floor lowerOf(Floor other) {
        return new Floor(Math.min(term, other.term), position.reaches(other.position) ? other.position : position);
    }
}
