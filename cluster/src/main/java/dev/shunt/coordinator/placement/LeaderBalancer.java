package dev.shunt.coordinator.placement;

import dev.shunt.health.Capacity;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

    /** Going back to even shares gains little, and a neighbour that has paused often returns. */
    private static final Duration PROBATION = Duration.ofSeconds(60);

    private final NodeId coordinator;
    private NodeSpeeds adopted = NodeSpeeds.ALIKE;
    private Duration contentAt;
    private Duration justifiedAt;
    private Duration keptUntil;

    public LeaderBalancer(NodeId coordinator, Duration now) {
        this.coordinator = coordinator;
        contentAt = now;
        justifiedAt = now;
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
            restartClocks(now);
            return;
        }
        NodeSpeeds measured = NodeSpeeds.of(Capacity.speeds(capacities));
        NodeSpeeds available = measured.scaling(coordinator, 1 / (1 + COORDINATION * capacities.size()));
        List<NodeId> present = leaders(candidates);
        LOG.atDebug().log(() -> "the nodes' speeds and shards: " + measured.describe(present) + ", from " + capacities);
        if (!gainsClearly(measured, present, candidates) || !gainsClearly(available, present, candidates)) {
            contentAt = now;
        }
        if (adopted.equals(NodeSpeeds.ALIKE) || !evenSharesWouldDo(measured, present, candidates)) {
            justifiedAt = now;
        }
        boolean mayGain = now.minus(contentAt).compareTo(CONFIRMATION) >= 0 && now.compareTo(keptUntil) >= 0;
        if (mayGain || now.minus(justifiedAt).compareTo(PROBATION) >= 0) {
            adopted = mayGain ? available : NodeSpeeds.ALIKE;
            restartClocks(now);
            keptUntil = now.plus(LEAST_STAY);
            LOG.info(
                    "the nodes' speeds, and the shards that each will lead: {}",
                    measured.describe(leaders(candidates)));
        }
    }

    private void restartClocks(Duration now) {
        contentAt = now;
        justifiedAt = now;
    }

    private static boolean evenSharesWouldDo(NodeSpeeds speeds, List<NodeId> present, List<List<NodeId>> candidates) {
        List<NodeId> even = NodeSpeeds.ALIKE.leaders(candidates);
        return speeds.gain(present, even, candidates) >= 1 && !gainsClearly(speeds, even, candidates);
    }

    private static boolean gainsClearly(NodeSpeeds speeds, List<NodeId> present, List<List<NodeId>> candidates) {
        return speeds.gain(present, speeds.leaders(candidates), candidates) >= CLEAR_GAIN;
    }
}
