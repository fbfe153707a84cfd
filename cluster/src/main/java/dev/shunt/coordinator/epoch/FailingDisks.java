package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.loop.BackOff;
import dev.shunt.protocol.ToWorker.Report;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The nodes that could not open or save their shards. Each gets no leader for a while, which grows if it fails again. */
final class FailingDisks {
    private static final Logger LOG = LoggerFactory.getLogger(FailingDisks.class);

    private static final BackOff AVOIDED_FOR = new BackOff(Duration.ofSeconds(5), Duration.ofSeconds(60));

    private record Avoided(long incarnation, Duration time, Duration until) {}

    private final LeaderTerm term;
    private final Roster roster;
    private final Map<NodeId, Avoided> avoided = new HashMap<>();

    FailingDisks(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
    }

    /** A node that is down failed for that reason. */
    void failed(NodeId node, long incarnation) {
        if (!isRunning(node, incarnation)) {
            return;
        }
        Avoided before = avoided.get(node);
        boolean again = before != null
                && before.incarnation == incarnation
                && term.loop().since(before.until).compareTo(AVOIDED_FOR.longest()) < 0;
        Duration time = again ? AVOIDED_FOR.after(before.time) : AVOIDED_FOR.first();
        avoided.put(node, new Avoided(incarnation, time, term.loop().now().plus(time)));
        LOG.warn("{} could not open or save its shards, and is given none to lead for {} s", node, time.toSeconds());
    }

    boolean isAvoided(NodeId node) {
        return !timeLeft(node).isZero();
    }

    boolean isEmpty() {
        return avoided.keySet().stream().noneMatch(this::isAvoided);
    }

    /** Those that are not avoided, or else those whose time is up first. */
    List<NodeId> bestOf(List<NodeId> nodes) {
        if (avoided.isEmpty() || nodes.isEmpty()) {
            return nodes;
        }
        List<Duration> left = nodes.stream().map(this::timeLeft).toList();
        Duration least = Collections.min(left);
        return nodes.stream()
                .filter(node -> left.get(nodes.indexOf(node)).equals(least))
                .toList();
    }

    private Duration timeLeft(NodeId node) {
        Avoided found = avoided.get(node);
        return found == null || !isRunning(node, found.incarnation)
                ? Duration.ZERO
                : Collections.max(List.of(found.until.minus(term.loop().now()), Duration.ZERO));
    }

    private boolean isRunning(NodeId node, long incarnation) {
        Report report = roster.reports().get(node);
        return report != null && report.incarnation() == incarnation;
    }
}
