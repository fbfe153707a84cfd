package dev.shunt.coordinator.placement;

import dev.shunt.coordinator.term.Roster;
import dev.shunt.loop.EventLoop;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/**
 * Says how long to wait for the absent nodes during and after an outage: a time in which some shard has no usable replica, as
 * when a cluster starts in waves. No copy of another shard can end it, and the nodes that do are seldom the last to start.
 */
final class Stragglers {
    private static final Duration WAVE = Duration.ofSeconds(10);

    private record Outage(Duration began, Duration lastSeen) {}

    private final EventLoop loop;
    private Optional<Outage> outage = Optional.empty();
    private boolean inOutage;
    private Set<NodeId> usable = Set.of();
    private Duration lastArrival = Duration.ZERO;

    Stragglers(EventLoop loop) {
        this.loop = loop;
    }

    void note(Set<NodeId> nowUsable, boolean shardIsMissing) {
        if (!usable.containsAll(nowUsable)) {
            lastArrival = loop.now();
        }
        usable = nowUsable;
        inOutage = shardIsMissing;
        if (shardIsMissing) {
            outage = Optional.of(new Outage(seenWithin(WAVE).map(Outage::began).orElse(loop.now()), loop.now()));
        }
    }

    /**
     * Whether stand-ins should wait. In a long outage they stop waiting, so that no shard stays on one disk. Nor do they wait after one
     * that ended with no arrival, as when a shard was put together from a replica and a spare.
     */
    boolean areExpected() {
        return seenWithin(WAVE)
                .filter(last -> inOutage || lastArrival.compareTo(last.began) > 0)
                .filter(last -> isWithin(Roster.PATIENCE, last.began) || isWithin(WAVE, lastArrival))
                .isPresent();
    }

    /** The time of an outage does not count against an absent node. */
    boolean keepTheirReplicas() {
        return seenWithin(Roster.PATIENCE).isPresent();
    }

    private Optional<Outage> seenWithin(Duration time) {
        return outage.filter(last -> isWithin(time, last.lastSeen));
    }

    private boolean isWithin(Duration time, Duration then) {
        return loop.since(then).compareTo(time) < 0;
    }
}
