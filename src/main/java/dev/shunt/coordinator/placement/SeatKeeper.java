package dev.shunt.coordinator.placement;

import dev.shunt.coordinator.term.Roster;
import dev.shunt.coordinator.term.Term;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Standing;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the log's seats on enough members, spread over hosts, and off nodes that are leaving or gone. */
public final class SeatKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(SeatKeeper.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final Term term;
    private final Roster roster;
    private Duration nextReview;
    private boolean reseating;

    public SeatKeeper(Term term, Roster roster) {
        this.term = term;
        this.roster = roster;
        nextReview = term.loop().now();
    }

    public void review() {
        if (reseating || !roster.isSettled() || term.loop().now().compareTo(nextReview) < 0) {
            return;
        }
        nextReview = term.loop().now().plus(INTERVAL);
        SortedSet<NodeId> seats = term.log().seats();
        SortedSet<NodeId> next = choose(term.shape(), seats, term.transport().self(), roster.usable(), roster::isGone);
        if (!next.equals(seats)) {
            LOG.info("moving the log's seats from {} to {}", seats, next);
            reseating = true;
            term.afterwards(term.log().reseat(next), () -> reseating = false);
        }
    }

    /** Applied to its own result, it changes nothing. A node that is gone keeps its seat if no other can take it. */
    static SortedSet<NodeId> choose(
            ClusterShape shape, SortedSet<NodeId> seats, NodeId leader, Set<NodeId> usable, Predicate<NodeId> gone) {
        List<NodeId> members = shape.nodes(Standing.MEMBER);
        List<NodeId> candidates = members.stream()
                .filter(node -> usable.contains(node) || (seats.contains(node) && !gone.test(node)))
                .sorted(Comparator.<NodeId, Boolean>comparing(node -> !seats.contains(node))
                        .thenComparing(node -> !usable.contains(node))
                        .thenComparing(node -> !node.equals(leader)))
                .toList();
        SortedSet<NodeId> next = shape.fillSeats(
                shape.fillSeats(List.of(), candidates),
                members.stream().filter(seats::contains).toList());
        // Once a move has begun, nothing commits without a majority of the new seats.
        return 2 * next.stream().filter(usable::contains).count() > next.size() ? next : seats;
    }
}
