package dev.shunt.coordinator.epoch;

import dev.shunt.codec.Codec;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.planner.GraphVersion;
import dev.shunt.protocol.ToWorker;
import dev.shunt.rehearsal.EngineExercise;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Has each process that has yet to run the engine warm up while its replicas catch up. In a busy cluster it then begins with half its
 * shards, as its first real epochs are still slow, and all wait for it. See journal/planned-handovers.md.
 */
final class ColdNodes {
    /** A little more than a node practises for. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** Epochs that are shorter have room to take twice as long. */
    private static final Duration BUSY_EPOCH = Duration.ofMillis(500);

    private static final Duration WITH_HALF = Duration.ofSeconds(15);

    private record Asked(long incarnation, Duration at) {}

    private final LeaderTerm term;
    private final Roster roster;
    private final Map<NodeId, Asked> asked = new HashMap<>();

    /** Those that are to lead only half their shards, and since when they have. */
    private final SortedMap<NodeId, Optional<Duration>> beginners = new TreeMap<>();

    ColdNodes(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
    }

    /** It is too late for the leaders of a generation that is starting. */
    void review(List<NodeId> leaders, Duration usualEpoch) {
        beginners.replaceAll(
                (node, since) -> since.or(() -> Optional.of(term.loop().now()).filter(_ -> leaders.contains(node))));
        beginners
                .values()
                .removeIf(since -> since.filter(at -> term.loop().since(at).compareTo(WITH_HALF) >= 0)
                        .isPresent());
        asked.entrySet().removeIf(entry -> !isStillCold(entry.getKey(), entry.getValue().incarnation));
        roster.reports().forEach((node, report) -> {
            if (report.cold() && !asked.containsKey(node) && !leaders.contains(node)) {
                asked.put(node, new Asked(report.incarnation(), term.loop().now()));
                sendExercise(node);
                if (usualEpoch.compareTo(BUSY_EPOCH) >= 0) {
                    beginners.put(node, Optional.empty());
                }
            }
        });
    }

    Set<NodeId> beginners() {
        return Collections.unmodifiableSet(beginners.keySet());
    }

    /** Only a move of leaders that nothing forces waits for them. */
    boolean areWarmingUp() {
        return asked.values().stream()
                .anyMatch(each -> term.loop().since(each.at).compareTo(PATIENCE) < 0);
    }

    private boolean isStillCold(NodeId node, long incarnation) {
        ToWorker.Report report = roster.reports().get(node);
        return report != null && report.cold() && report.incarnation() == incarnation;
    }

    private void sendExercise(NodeId node) {
        GraphVersion live = term.state().journal().live();
        var _ = term.inBackground(() -> Codec.encodeCompressed(EngineExercise.of(live)))
                .thenCompose(exercise -> term.transport().call(node, ToWorker.WARM_UP, exercise));
    }
}
