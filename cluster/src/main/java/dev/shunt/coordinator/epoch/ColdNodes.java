package dev.shunt.coordinator.epoch;

import dev.shunt.codec.Codec;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.planner.GraphVersion;
import dev.shunt.protocol.EpochWork;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.Warmth;
import dev.shunt.rehearsal.EngineExercise;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows which nodes are ready for which shards, as all views wait for the slowest leader. A new process first practises, and any node
 * first reads the shards that are due to it, however long that takes. If it may still be slow, it then has a {@link Trial}.
 * See journal/leading-when-ready.md.
 */
final class ColdNodes {
    private static final Logger LOG = LoggerFactory.getLogger(ColdNodes.class);

    /** Epochs that are shorter have room to take twice as long. */
    private static final Duration BUSY_EPOCH = Duration.ofMillis(500);

    private final LeaderTerm term;
    private final Roster roster;

    /** The incarnations that have been sent an exercise. */
    private final Map<NodeId, Long> exercised = new HashMap<>();

    /** Those that have been given shards. Their reports may still call them cold. */
    private final Map<NodeId, Long> started = new HashMap<>();

    private final SortedMap<NodeId, Trial> trials = new TreeMap<>();

    /** Of the newest generation. Both are empty until they are known. */
    private List<NodeId> leaders;

    private List<NodeId> bestPlaced = List.of();

    ColdNodes(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
        leaders = term.state().generation().leaders();
    }

    /** @param best the leaders to prepare for, or empty if the last ones stand */
    void review(Optional<List<NodeId>> best, Duration usualEpoch) {
        bestPlaced = best.orElse(bestPlaced);
        roster.reports().forEach((node, report) -> {
            trials.computeIfPresent(node, (_, trial) -> trial.isOf(report.incarnation()) ? trial : null);
            if (isNew(node) && !Long.valueOf(report.incarnation()).equals(exercised.put(node, report.incarnation()))) {
                sendExercise(node);
                if (usualEpoch.compareTo(BUSY_EPOCH) >= 0) {
                    int share = Math.ceilDiv(
                            term.shape().shardCount(), term.shape().staying().size());
                    trials.putIfAbsent(node, Trial.ofNewCode(report.incarnation(), share));
                }
            }
            if (!isOnTrialForItsDisk(node)
                    && owedTo(node, bestPlaced).anyMatch(warmthOf(node).onDisk()::contains)) {
                LOG.info("{} cannot keep its shards in memory, so it takes them a few at a time", node);
                trials.put(node, Trial.ofADisk(report.incarnation()));
            }
        });
        watchTrials();
        tellWhoIsWatched();
    }

    private void tellWhoIsWatched() {
        var watched = new TreeSet<>(trials.keySet());
        watched.removeIf(node -> !trials.get(node).judgesTheDisk());
        roster.setDisksOnTrial(watched);
    }

    private void watchTrials() {
        if (trials.isEmpty()) {
            return;
        }
        Duration ofOthers = leaders.stream()
                .distinct()
                .filter(node -> !trials.containsKey(node))
                .flatMap(node -> workOf(node).stream())
                .map(EpochWork::busy)
                .max(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
        trials.entrySet()
                .removeIf(trial -> trial.getValue()
                                .watch(
                                        workOf(trial.getKey()),
                                        ofOthers,
                                        term.loop().now())
                        && owedTo(trial.getKey(), bestPlaced).findAny().isEmpty());
    }

    void generationStarts(List<NodeId> next) {
        Duration now = term.loop().now();
        trials.forEach((node, trial) -> {
            if (trial.givesBack()) {
                LOG.warn("{} did not keep the pace with the shards that it took, and gives them back", node);
            }
            var gained = new TreeMap<ShardId, NodeId>();
            owedTo(node, next)
                    .filter(shard -> isReadyFor(node, shard))
                    .forEach(shard -> leaderOf(shard).ifPresent(former -> gained.put(shard, former)));
            trial.generationStarts(gained, now);
        });
        next.forEach(node -> started.put(node, roster.fence(node).incarnation()));
        leaders = next;
    }

    /** Whoever it could not go on with has failed its trial. */
    void generationAbandoned() {
        SortedSet<NodeId> usable = roster.usable();
        trials.forEach((node, trial) -> {
            if (!usable.contains(node) || roster.isSlow(node)) {
                trial.failed();
            }
        });
    }

    /** One on trial that the running epoch has waited for too long. */
    Optional<NodeId> stalling() {
        return trials.keySet().stream()
                .filter(node -> trials.get(node).stalls())
                .findFirst();
    }

    /** The shards that the node should have in memory, as it is to lead them. */
    SortedSet<ShardId> dueTo(NodeId node) {
        var due = new TreeSet<ShardId>();
        for (int shard = 0; shard < bestPlaced.size() && !isSetBack(node); shard++) {
            if (bestPlaced.get(shard).equals(node)) {
                due.add(new ShardId(shard));
            }
        }
        return due;
    }

    boolean isSetBack(NodeId node) {
        return trialOf(node).filter(trial -> trial.isSetBack(term.loop().now())).isPresent();
    }

    boolean anyGivesBack() {
        return trials.values().stream().anyMatch(Trial::givesBack);
    }

    /** Whether its leader among {@code best} may take the shard now, from whoever has it. */
    boolean mayMove(ShardId shard, List<NodeId> best) {
        NodeId node = best.get(shard.number());
        return isReadyFor(node, shard)
                && trialOf(node)
                        .map(trial -> owedTo(node, best)
                                .limit(trial.mayTake(term.loop().now()))
                                .anyMatch(shard::equals))
                        .orElse(true);
    }

    /** The node that has been working on the shard, or that is to get it back. */
    Optional<NodeId> keeperOf(ShardId shard) {
        return leaderOf(shard)
                .map(node -> trialOf(node)
                        .flatMap(trial -> trial.formerLeaderOf(shard))
                        .orElse(node))
                .filter(node -> !isNew(node));
    }

    /** Whether the node is a worse home for a lost leader's shard than one that merely has not read it. One that leads nothing may have rebooted. */
    boolean isCold(NodeId node) {
        return isNew(node)
                || isOnTrialForItsDisk(node)
                || (!leaders.contains(node) && !warmthOf(node).unread().isEmpty());
    }

    /** Whether any of these leaders is not ready for a shard that it lacks. */
    boolean anyIsWarmingUp(List<NodeId> best) {
        return best.stream().distinct().anyMatch(node -> isWarmingUp(node, best));
    }

    boolean anyIsWarmingUp() {
        return anyIsWarmingUp(bestPlaced);
    }

    /** Each handover pauses all views, so the first nodes that are ready wait for half the rest. They never wait for the slowest. */
    boolean mostAreWarmingUp() {
        List<NodeId> owed = bestPlaced.stream()
                .distinct()
                .filter(node ->
                        !isSetBack(node) && owedTo(node, bestPlaced).findAny().isPresent())
                .toList();
        return 2 * owed.stream().filter(node -> isWarmingUp(node, bestPlaced)).count() > owed.size();
    }

    private boolean isWarmingUp(NodeId node, List<NodeId> best) {
        return owedTo(node, best).anyMatch(shard -> !isReadyFor(node, shard));
    }

    private boolean isReadyFor(NodeId node, ShardId shard) {
        Warmth warmth = warmthOf(node);
        return !isNew(node)
                && !warmth.unread().contains(shard)
                && (!warmth.onDisk().contains(shard) || isOnTrialForItsDisk(node));
    }

    /** The shards that the node has among these leaders, and does not lead now. */
    private Stream<ShardId> owedTo(NodeId node, List<NodeId> others) {
        return term.shape().shards().stream()
                .filter(shard -> !others.isEmpty() && others.get(shard.number()).equals(node))
                .filter(shard -> !leaderOf(shard).equals(Optional.of(node)));
    }

    private Optional<NodeId> leaderOf(ShardId shard) {
        return leaders.isEmpty() ? Optional.empty() : Optional.of(leaders.get(shard.number()));
    }

    /** Whether its process has neither led a shard nor practised. */
    private boolean isNew(NodeId node) {
        return reportOf(node)
                .filter(report ->
                        report.cold() && !Long.valueOf(report.incarnation()).equals(started.get(node)))
                .isPresent();
    }

    private boolean isOnTrialForItsDisk(NodeId node) {
        return trialOf(node).filter(Trial::readsFromDisk).isPresent();
    }

    private Optional<Trial> trialOf(NodeId node) {
        return Optional.ofNullable(trials.get(node));
    }

    private Warmth warmthOf(NodeId node) {
        return reportOf(node).flatMap(ToWorker.Report::warmth).orElse(Warmth.ALL_IN_MEMORY);
    }

    private Optional<EpochWork> workOf(NodeId node) {
        return reportOf(node).flatMap(ToWorker.Report::work);
    }

    private Optional<ToWorker.Report> reportOf(NodeId node) {
        return Optional.ofNullable(roster.reports().get(node));
    }

    /** The node would wait for it for ever, so one that is lost is sent again. */
    private void sendExercise(NodeId node) {
        GraphVersion live = term.state().journal().live();
        term.await(
                term.inBackground(() -> Codec.encodeCompressed(EngineExercise.of(live)))
                        .thenCompose(exercise -> term.transport().call(node, ToWorker.WARM_UP, exercise)),
                _ -> {},
                _ -> exercised.remove(node));
    }
}
