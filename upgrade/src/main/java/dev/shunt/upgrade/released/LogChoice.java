package dev.shunt.upgrade.released;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Which node's log has all that was ever committed.
 *
 * <p>It is the most up to date one, once a majority of its voters have shown undamaged logs of the same cluster. That is Raft's
 * rule for an election, so all of that log counts, as it would under the leader whom they would have elected. Half of the voters
 * will do if every member has been heard, since each majority has one of them in it.
 */
public sealed interface LogChoice {
    /**
     * @param unheard voters that gave no summary. Only they could show that the disk of a witness is an old copy, so it is worth
     *     waiting a while for them
     */
    record Chosen(int node, Set<Integer> witnesses, Set<Integer> unheard) implements LogChoice {}

    /** {@code awaited} is empty if no further node could help. {@code reason} is for people. */
    record Undecided(Set<Integer> awaited, String reason) implements LogChoice {}

    /** The two are not of one cluster. */
    record Mixed(int node, int otherNode) implements LogChoice {}

    /** Takes one summary for each node that has been heard, and gives the same answer in whichever order. */
    static LogChoice among(Collection<FolderSummary> summaries) {
        var heard = new TreeMap<Integer, FolderSummary>();
        summaries.forEach(summary -> heard.put(summary.owner().node(), summary));
        for (FolderSummary one : heard.values()) {
            for (FolderSummary other : heard.values()) {
                if (one.kinshipWith(other) == FolderSummary.Kinship.OTHER_CLUSTER) {
                    return new Mixed(one.owner().node(), other.owner().node());
                }
            }
        }
        var absent = new TreeSet<Integer>();
        summaries.forEach(summary -> absent.addAll(summary.members()));
        absent.removeAll(heard.keySet());
        return heard.values().stream()
                .filter(summary -> summary.log()
                        .filter(log -> !log.voters().current().isEmpty())
                        .isPresent())
                .max(Comparator.comparing(summary -> summary.log().orElseThrow().last()))
                .map(best -> judge(best, heard, absent))
                .orElseGet(() -> new Undecided(absent, "none of the nodes " + heard.keySet() + " has a log"));
    }

    private static LogChoice judge(FolderSummary best, Map<Integer, FolderSummary> heard, Set<Integer> absent) {
        List<Set<Integer>> groups = best.log().orElseThrow().voters().groups();
        var witnesses = new TreeSet<Integer>();
        var unheard = new TreeSet<Integer>();
        var objections = new ArrayList<String>();
        for (int voter : groups.stream().flatMap(Set::stream).collect(Collectors.toCollection(TreeSet::new))) {
            if (!heard.containsKey(voter)) {
                unheard.add(voter);
            }
            objectionTo(Optional.ofNullable(heard.get(voter)), best)
                    .ifPresentOrElse(why -> objections.add("node " + voter + " " + why), () -> witnesses.add(voter));
        }
        boolean allHeard = absent.isEmpty() && unheard.isEmpty();
        if (groups.stream()
                .allMatch(group ->
                        2 * group.stream().filter(witnesses::contains).count() >= group.size() + (allHeard ? 0 : 1))) {
            return new Chosen(best.owner().node(), witnesses, unheard);
        }
        unheard.addAll(absent);
        return new Undecided(unheard, "too few voters have a sound log: " + String.join("; ", objections));
    }

    private static Optional<String> objectionTo(Optional<FolderSummary> voter, FolderSummary best) {
        if (voter.isEmpty()) {
            return Optional.of("has not answered");
        } else if (voter.get().log().isEmpty()) {
            return Optional.of("has no log");
        }
        // Without a graph there are no rows that a stranger's word could lose.
        boolean unproven = (best.graphId().isPresent() || voter.get().graphId().isPresent())
                && voter.get().kinshipWith(best) == FolderSummary.Kinship.UNKNOWN;
        return voter.get()
                .log()
                .get()
                .damage()
                .map(damage -> "has lost part of its log (" + damage + ")")
                .or(() -> Optional.of("has nothing to show which cluster it is of")
                        .filter(_ -> unproven));
    }
}
