package dev.shunt.coordinator.placement;

import dev.shunt.health.Capacity;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives slower machines fewer shards to lead. It goes by the speeds that it last adopted, and not by those of the moment, so that
 * leaders move only for a gain that is clear and has lasted. See journal/leaders-by-speed.md.
 */
public final class LeaderBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderBalancer.class);

    private static final double CLEAR_GAIN = 1.35;

    /** Once speeds are adopted, a part of their gain is not put off for the sake of a few replicas that lag. */
    private static final double PARTIAL_GAIN = 1.15;

    /** An idle machine says little of what it could do, and holds nobody up. */
    private static final double LEAST_UTILIZATION = 0.25;

    /**
     * The part of the whole cluster's work that falls to the coordinator, which takes all writes. That is no reason to move leaders, but
     * counts once they do move.
     */
    private static final double COORDINATION = 0.006;

    private static final Duration CONFIRMATION = Duration.ofSeconds(5);
    private static final Duration LEAST_STAY = Duration.ofSeconds(30);

    private final NodeId coordinator;
    private NodeSpeeds adopted = NodeSpeeds.ALIKE;
    private Duration contentAt;
    private Duration keptUntil;

    public LeaderBalancer(NodeId coordinator, Duration now) {
        this.coordinator = coordinator;
        contentAt = now;
        keptUntil = now;
    }

    /** One of each shard's candidates. */
    public List<NodeId> leaders(List<List<NodeId>> candidates) {
        return adopted.leaders(candidates);
    }

    /** Whether a slower machine holds the others up with shards that some of these candidates could take. */
    public boolean canRelieve(List<NodeId> leaders, List<List<NodeId>> candidates) {
        return !adopted.equals(NodeSpeeds.ALIKE)
                && adopted.gain(leaders, leaders(candidates), candidates) >= PARTIAL_GAIN;
    }

    /** @param candidates for each shard, at least one node that could lead it once its replica is current */
    public void review(Map<NodeId, Capacity> capacities, List<List<NodeId>> candidates, Duration now) {
        if (capacities.values().stream().allMatch(node -> node.utilization() < LEAST_UTILIZATION)) {
            contentAt = now;
            return;
        }
        NodeSpeeds measured = NodeSpeeds.of(Capacity.speeds(capacities));
        LOG.atDebug().log(() ->
                "the nodes' speeds and shards: " + measured.describe(leaders(candidates)) + ", from " + capacities);
        Optional<NodeSpeeds> better = betterThanAdopted(measured, candidates);
        if (better.isEmpty()) {
            contentAt = now;
        } else if (now.minus(contentAt).compareTo(CONFIRMATION) >= 0 && now.compareTo(keptUntil) >= 0) {
            adopted = better.get();
            contentAt = now;
            keptUntil = now.plus(LEAST_STAY);
            LOG.info(
                    "the nodes' speeds, and the shards that each will lead: {}",
                    measured.describe(leaders(candidates)));
        }
    }

    private Optional<NodeSpeeds> betterThanAdopted(NodeSpeeds measured, List<List<NodeId>> candidates) {
        List<NodeId> present = leaders(candidates);
        List<NodeId> even = NodeSpeeds.ALIKE.leaders(candidates);
        if (!adopted.equals(NodeSpeeds.ALIKE)
                && measured.gain(present, even, candidates) >= 1
                && !gainsClearly(measured, even, candidates)) {
            return Optional.of(NodeSpeeds.ALIKE);
        }
        NodeSpeeds available = measured.scaling(
                coordinator, 1 / (1 + COORDINATION * measured.relative().size()));
        return Optional.of(available)
                .filter(_ ->
                        gainsClearly(measured, present, candidates) && gainsClearly(available, present, candidates));
    }

    private static boolean gainsClearly(NodeSpeeds speeds, List<NodeId> present, List<List<NodeId>> candidates) {
        return speeds.gain(present, speeds.leaders(candidates), candidates) >= CLEAR_GAIN;
    }
}
