package dev.shunt.coordinator.placement;

import static java.util.function.Predicate.not;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.loop.BackOff;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the log's voters on enough members, spread over hosts, and off nodes that are leaving or gone. It adds or
 * removes one at a time, and chooses anew after each.
 *
 * <p>A voter that restarts must hear from half of the voters, so a dead one is replaced within seconds. If no other node can
 * take its vote and a bare majority is left, two of three or three of five, it loses the vote all the same until it returns.
 * A write needed all of the living anyway, and now each of them can restart on the word of the others alone.
 */
public final class VoterKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(VoterKeeper.class);
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final BackOff RETRIES = new BackOff(INTERVAL, Duration.ofSeconds(8));

    /** A node whose process has ended could not stand in for another voter anyway, as it must first hear from the others. */
    private static final Duration DEAD_IF_NOT_RUNNING = Duration.ofSeconds(2);

    /** One that is only cut off could, so it keeps its vote for longer. */
    private static final Duration DEAD_IF_SILENT = Duration.ofSeconds(20);

    private final LeaderTerm term;
    private final Roster roster;
    private Duration nextReview;
    private boolean changingVoters;
    private Set<NodeId> failed = Set.of();
    private Duration retryDelay = INTERVAL;
    private Duration nextRetry = Duration.ZERO;

    public VoterKeeper(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
        nextReview = term.loop().now();
    }

    public void review() {
        if (changingVoters || !roster.isSettled() || term.loop().now().compareTo(nextReview) < 0) {
            return;
        }
        nextReview = term.loop().now().plus(INTERVAL);
        SortedSet<NodeId> voters = term.log().voters();
        SortedSet<NodeId> chosen = choose(term.shape(), voters, term.transport().self(), roster.usable(), this::isDead);
        SortedSet<NodeId> caughtUp = term.log().votersCaughtUp();
        SortedSet<NodeId> wanted = chosen.equals(voters) ? withoutTheDead(voters, caughtUp, this::isDead) : chosen;
        stepTowards(term.shape(), voters, wanted, term.transport().self(), caughtUp)
                .filter(next -> !next.equals(failed) || term.loop().now().compareTo(nextRetry) >= 0)
                .ifPresent(next -> move(voters, next));
    }

    private void move(SortedSet<NodeId> voters, SortedSet<NodeId> next) {
        LOG.info("moving the log's voters from {} to {}", voters, next);
        changingVoters = true;
        term.await(
                term.log().changeVoters(next),
                _ -> {
                    changingVoters = false;
                    failed = Set.of();
                },
                failure -> {
                    changingVoters = false;
                    retryDelay = next.equals(failed) ? RETRIES.after(retryDelay) : INTERVAL;
                    failed = next;
                    nextRetry = term.loop().now().plus(retryDelay);
                    LOG.warn("cannot move the log's voters to {}: {}", next, failure.toString());
                });
    }

    /**
     * The next voters on the way, which differ by one node. A voter that is not keeping up goes first, as it only makes a
     * majority harder to get. One that is stays until its successor is there, and the leader stays to the last.
     */
    static Optional<SortedSet<NodeId>> stepTowards(
            ClusterShape shape, SortedSet<NodeId> voters, Set<NodeId> wanted, NodeId leader, Set<NodeId> caughtUp) {
        // A coordinator that has been deposed may hear of its successor's voters before it hears of the members.
        if (voters.last().compareTo(shape.nextNumber()) >= 0) {
            return Optional.empty();
        }
        List<NodeId> coming = wanted.stream().filter(not(voters::contains)).toList();
        List<NodeId> going = voters.stream()
                .filter(not(wanted::contains))
                .sorted(Comparator.comparing(leader::equals))
                .toList();
        return Stream.of(
                        going.stream().filter(node -> !caughtUp.contains(node) && voters.size() > 2),
                        coming.stream().filter(_ -> voters.size() <= wanted.size()),
                        going.stream().filter(_ -> voters.size() > wanted.size()),
                        coming.stream())
                .flatMap(nodes -> nodes)
                .map(node -> withOrWithout(voters, node))
                .filter(next -> 2
                                * next.stream()
                                        .filter(node -> caughtUp.contains(node) || coming.contains(node))
                                        .count()
                        > next.size())
                .filter(next -> !shape.hasMajorityOnOneHost(next) || shape.hasMajorityOnOneHost(voters))
                .findFirst();
    }

    private static SortedSet<NodeId> withOrWithout(SortedSet<NodeId> voters, NodeId node) {
        var next = new TreeSet<>(voters);
        if (!next.remove(node)) {
            next.add(node);
        }
        return next;
    }

    private boolean isDead(NodeId node) {
        return roster.absenceOf(node)
                        .compareTo(term.transport().isRefusedBy(node) ? DEAD_IF_NOT_RUNNING : DEAD_IF_SILENT)
                > 0;
    }

    /** Only one goes, so that a majority takes as many nodes as before, and no host comes to have one. */
    static SortedSet<NodeId> withoutTheDead(SortedSet<NodeId> voters, Set<NodeId> caughtUp, Predicate<NodeId> dead) {
        var living = new TreeSet<>(voters);
        living.removeIf(dead);
        if (2 * living.size() != voters.size() + 1 || !caughtUp.containsAll(living)) {
            return voters;
        }
        return voters.stream()
                .filter(dead)
                .findFirst()
                .map(node -> withOrWithout(voters, node))
                .orElse(voters);
    }

    /** Applied to its own result, it changes nothing. A node that is gone keeps its vote if no other can take it. */
    static SortedSet<NodeId> choose(
            ClusterShape shape, SortedSet<NodeId> voters, NodeId leader, Set<NodeId> usable, Predicate<NodeId> gone) {
        List<NodeId> members = shape.nodes(MembershipState.MEMBER);
        List<NodeId> candidates = members.stream()
                .filter(node -> usable.contains(node) || (voters.contains(node) && !gone.test(node)))
                .sorted(Comparator.<NodeId, Boolean>comparing(node -> !voters.contains(node))
                        .thenComparing(node -> !usable.contains(node))
                        .thenComparing(node -> !node.equals(leader)))
                .toList();
        SortedSet<NodeId> next = shape.addVoters(
                shape.addVoters(List.of(), candidates),
                members.stream().filter(voters::contains).toList());
        if (next.size() < Math.min(2, members.size())) {
            // A sole voter would acknowledge writes that only it has.
            return voters;
        }
        // Once a move has begun, nothing commits without a majority of the new voters.
        return 2 * next.stream().filter(usable::contains).count() > next.size() ? next : voters;
    }
}
