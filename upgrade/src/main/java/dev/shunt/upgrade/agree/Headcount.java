package dev.shunt.upgrade.agree;

import dev.shunt.log.trust.VoterSet;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Founding;
import dev.shunt.upgrade.agree.Provenance.Kinship;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one node has just heard from all, and what follows from it.
 *
 * <p>Safety: an attempt ends only once a majority of its voters, none with a longer log, have shut the old release out. So the
 * old cluster has committed nothing since, and never will. A node that has done so stays with its attempt for as long as that
 * majority could come about. So only one attempt ever ends.
 *
 * @param nodes all that the cluster is known to have
 * @param standings of those with old folders, this one too
 * @param others the foundings of those that answer with any other folder
 */
public record Headcount(
        NodeId self,
        SortedSet<NodeId> nodes,
        SortedMap<NodeId, Standing> standings,
        SortedMap<NodeId, Founding> others) {

    /** @param patient whether to wait for nodes that are not needed, as they are probably just starting */
    public Decision decide(boolean patient) {
        if (isOutnumbered()) {
            return patient && !absent().isEmpty()
                    ? new Decision.Wait(absent().toString())
                    : new Decision.Refuse(
                            ("it is of another cluster than the folders of %s, though that was started with"
                                            + " the same commands. Start this node on its own folder, or on an empty one")
                                    .formatted(foreign()));
        }
        if (patient && !absent().isEmpty() && attemptsOfOthers().findAny().isPresent()) {
            // They may show that the old release has run since.
            return new Decision.Wait(absent().toString());
        }
        return settled()
                .<Decision>map(attempt -> new Decision.Start(attempt, true))
                .or(() -> underWay()
                        .map(attempt ->
                                isBacked(attempt) ? new Decision.Start(attempt, false) : new Decision.Join(attempt)))
                .orElseGet(() -> proposal(patient));
    }

    /** The node that runs the attempt. For a moment two may think so, which only repeats work. */
    public Optional<NodeId> driverOf(Attempt attempt) {
        return those(node -> node.hasJoined(attempt) && node.hasLogOf(attempt)).stream()
                .findFirst();
    }

    /** Whether most voters of some longer log have one too. The old release has then run since, and the attempt never ended. */
    public boolean isOvertaken(Attempt attempt) {
        SortedSet<NodeId> beyond = beyond(attempt);
        return beyond.stream().anyMatch(node -> logOf(node).voters().hasMajorityIn(beyond));
    }

    private SortedSet<NodeId> beyond(Attempt attempt) {
        return those(node -> node.provenance().sharesLogWith(attempt.provenance()) && node.isBeyond(attempt));
    }

    public SortedSet<NodeId> absent() {
        var absent = new TreeSet<>(nodes);
        absent.removeAll(standings.keySet());
        absent.removeAll(others.keySet());
        return absent;
    }

    /** The nodes with old folders that are not known to be of another cluster. */
    public SortedSet<NodeId> kinOf(Provenance provenance) {
        return those(node -> node.provenance().to(provenance) != Kinship.FOREIGN);
    }

    public SortedSet<NodeId> those(Predicate<Standing> test) {
        return standings.entrySet().stream()
                .filter(node -> test.test(node.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Standing own() {
        return standings.get(self);
    }

    private boolean isForeign(Provenance provenance) {
        return own().provenance().to(provenance) == Kinship.FOREIGN;
    }

    private SortedSet<NodeId> foreign() {
        SortedSet<NodeId> foreign = those(node -> isForeign(node.provenance()));
        others.forEach((node, founding) -> {
            if (founding instanceof Founding.Known known
                    && Attempt.behind(known)
                            .map(attempt -> isForeign(attempt.provenance()))
                            .orElse(true)) {
                foreign.add(node);
            }
        });
        return foreign;
    }

    private boolean isOutnumbered() {
        int foreign = foreign().size();
        long rest = standings.size()
                + others.values().stream()
                        .filter(Founding.Known.class::isInstance)
                        .count()
                - foreign;
        return foreign > rest || (foreign == rest && absent().isEmpty());
    }

    /** One that has ended, or that a node without old files has become part of. */
    private Optional<Attempt> settled() {
        return Stream.concat(attemptsFrom(Stage.OVER), attemptsOfOthers().filter(attempt -> !isOvertaken(attempt)))
                .max(Comparator.comparing(Attempt::from));
    }

    private Stream<Attempt> attemptsOfOthers() {
        return others.values().stream()
                .flatMap(founding -> Attempt.behind(founding).stream())
                .filter(attempt -> !isForeign(attempt.provenance()));
    }

    private Optional<Attempt> underWay() {
        return own().joined()
                .filter(attempt -> own().stage().reaches(Stage.FENCED) && canEnd(attempt))
                .or(() -> newestThatCanEnd(Stage.FENCED))
                .or(() -> newestThatCanEnd(Stage.JOINED));
    }

    private Optional<Attempt> newestThatCanEnd(Stage stage) {
        return attemptsFrom(stage).filter(this::canEnd).max(Comparator.comparing(Attempt::from));
    }

    private Stream<Attempt> attemptsFrom(Stage stage) {
        return standings.values().stream()
                .filter(node -> node.stage().reaches(stage))
                .flatMap(node -> node.joined().stream())
                .filter(attempt -> !isForeign(attempt.provenance()));
    }

    /** If not, the old release has run since. */
    private boolean canEnd(Attempt attempt) {
        SortedSet<NodeId> left = attempt.voters().all();
        left.removeAll(beyond(attempt));
        return attempt.voters().hasMajorityIn(left);
    }

    private boolean isBacked(Attempt attempt) {
        return attempt.voters().hasMajorityIn(those(node -> node.hasJoined(attempt) && node.canConfirm(attempt)));
    }

    private Decision proposal(boolean patient) {
        SortedSet<NodeId> withLogs = those(node -> node.log().isPresent()
                && (own().log().isEmpty()
                        ? !isForeign(node.provenance())
                        : own().provenance().sharesLogWith(node.provenance())));
        Optional<NodeId> newest = withLogs.stream()
                .max(Comparator.comparing((NodeId node) -> logOf(node).last())
                        .thenComparing(Comparator.reverseOrder()));
        VoterSet voters =
                newest.map(node -> withAThird(logOf(node).voters(), withLogs)).orElse(VoterSet.UNKNOWN);
        if (!voters.hasMajorityIn(withLogs)) {
            // A node with an empty or foreign folder may yet be started on its own.
            return standings.keySet().containsAll(nodes) && foreign().isEmpty()
                    ? new Decision.Refuse("most of the voters lack a sound log")
                    : new Decision.Wait(
                            ("most of the voters; only %s answer with a sound log. If the others have lost their disks,"
                                            + " start the old release, and convert once that is healthy")
                                    .formatted(withLogs));
        }
        SortedSet<NodeId> unheard = absent();
        unheard.addAll(foreign());
        if (!unheard.isEmpty() && (patient || mayHideWrites(unheard, voters))) {
            return new Decision.Wait(unheard + ". Start each on its own folder, or on an empty one if that is lost");
        }
        return newest.orElseThrow().equals(self)
                ? new Decision.Propose(new Attempt(logOf(self).last(), voters, own().provenance()))
                : new Decision.Wait(newest.get() + ", which has the newest log");
    }

    /**
     * As after any full stop, one disk may be an old copy, so every majority must have two nodes that were heard. A sole voter's
     * may be from before there were others.
     */
    private static boolean mayHideWrites(SortedSet<NodeId> unheard, VoterSet voters) {
        return voters.all().size() == 1
                || Stream.of(voters.current(), voters.previous())
                        .filter(group -> !group.isEmpty())
                        .anyMatch(group ->
                                group.stream().filter(unheard::contains).count() >= Math.max(1, group.size() / 2));
    }

    /**
     * Nodes that were stopped one after another leave a log with two voters, of which each has every committed entry. With a former
     * voter beside them the attempt outlives a lost disk, and any two of the three still include one that the old cluster needs.
     */
    private VoterSet withAThird(VoterSet voters, SortedSet<NodeId> withLogs) {
        if (voters.current().size() != 2
                || !voters.previous().isEmpty()
                || !absent().isEmpty()
                || !foreign().isEmpty()) {
            return voters;
        }
        var three = new TreeSet<>(voters.current());
        withLogs.stream().filter(node -> !three.contains(node)).findFirst().ifPresent(three::add);
        return VoterSet.of(three);
    }

    private Standing.Log logOf(NodeId node) {
        return standings.get(node).log().orElseThrow();
    }
}
