package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.build.ScanGrant;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.estimate.Pacing;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Follows the backfills of one dataflow. The engines know which may start when; this only tells each epoch what all of them
 * agree on, and asks for an epoch when they need one. Between epochs each node holds a call open, and answers it as soon as it has news.
 */
final class BuildDriver {
    /** What stages may add to the lag where epochs of writes are long, as each that they are spared is then worth much. */
    private static final Duration LONGEST_GAP = Duration.ofMillis(700);

    /** A stage of few rows is computed within this, or within two epochs without writes where those take longer. */
    private static final Duration SHORT_STAGE = Duration.ofMillis(100);

    private final LeaderTerm term;
    private final GenerationWorkers workers;
    private final List<MigrationBuild> builds;
    private final Set<Integer> rounds;
    private final OpenRanges ranges;
    private final Map<NodeId, BuildStatus> statuses = new TreeMap<>();
    private final Set<NodeId> watched = new HashSet<>();
    private BuildStatus agreed = BuildStatus.UNKNOWN;
    private BuildOrder lastOrder = BuildOrder.NONE;
    private Set<BackfillId> running = Set.of();
    private long epochs;
    private long epochStartedAtMillis;
    private Duration orderedAt;
    private Duration advancedAt;
    private Duration wroteAt;
    private Duration epochStartedAt = Duration.ZERO;
    private Duration emptyEpoch = Duration.ZERO;

    /** Those that the last epoch started. */
    private Set<BackfillId> newest = Set.of();

    BuildDriver(
            LeaderTerm term,
            GenerationWorkers workers,
            List<MigrationBuild> builds,
            Set<Integer> rounds,
            OpenRanges ranges) {
        this.rounds = rounds;
        this.ranges = ranges;
        this.term = term;
        this.workers = workers;
        this.builds = builds;
        advancedAt = term.loop().now();
        wroteAt = advancedAt;
        orderedAt = advancedAt;
    }

    /** If they need none, it sees to it that the coordinator hears when they do. They must not all be done. */
    boolean needsEpoch() {
        boolean needed =
                agreed.waiting() > 0 || !agreed.computing() || !dueRanges().isEmpty();
        if (!needed) {
            statuses.forEach(this::watch);
        }
        return needed;
    }

    private Set<BackfillId> dueRanges() {
        return ranges.due(term.loop().now());
    }

    /** Whether a stage has begun lately, so that the next may be near. */
    boolean isAdvancing() {
        return !areScansHeldBack() && term.loop().since(advancedAt).compareTo(OpenRanges.RANGE) < 0;
    }

    /**
     * Whether even a full epoch of writes should wait, as the migration has only stages left to attach, or ones that may be computed
     * at any moment. Each would otherwise last as long as the writes in its epoch, with the cores idle. See journal/short-stages.md.
     *
     * @param writeEpoch how long one has been taking
     */
    boolean goesBeforeWrites(Duration writeEpoch) {
        Duration longest = Collections.min(List.of(LONGEST_GAP, writeEpoch.dividedBy(2)));
        Duration patience = Collections.max(List.of(SHORT_STAGE, emptyEpoch.multipliedBy(2)));
        boolean mayBeShort = term.loop().since(advancedAt).compareTo(patience) < 0;
        return !areScansHeldBack()
                && term.loop().since(wroteAt).plus(emptyEpoch).compareTo(longest) < 0
                && agreed.running().stream()
                        .allMatch(id -> agreed.computed().contains(id) || (mayBeShort && newest.contains(id)));
    }

    /** For an epoch that starts now, with or without writes. */
    BuildOrder order() {
        return new BuildOrder(agreed, grantScans(), true, dueRanges());
    }

    /** Whether the last epoch saved a range or attached a backfill, which only a checkpoint makes safe. */
    boolean hasFinishedAStep() {
        BuildStatus before = lastOrder.agreed();
        return !(before.endedRanges().isEmpty() && before.computed().isEmpty());
    }

    void epochStarted(BuildOrder order) {
        epochs++;
        watched.clear();
        lastOrder = order;
        epochStartedAt = term.loop().now();
        epochStartedAtMillis = term.loop().wallMillis();
    }

    /** @param reports in the order of the nodes */
    void epochEnded(List<ToWorker.EpochReport> reports, boolean hadWrites) {
        List<NodeId> nodes = workers.nodes();
        for (int index = 0; index < nodes.size(); index++) {
            statuses.put(nodes.get(index), reports.get(index).builds());
        }
        agree();
        term.timelines()
                .epochEnded(
                        agreed,
                        epochStartedAtMillis,
                        nodes,
                        reports,
                        term.state().journal().filling());
        Duration now = term.loop().now();
        wroteAt = hadWrites ? now : wroteAt;
        // The first also brings the dataflow.
        emptyEpoch = hadWrites || epochs == 1 ? emptyEpoch : now.minus(epochStartedAt);
        newest = new HashSet<>(agreed.running());
        newest.removeAll(running);
        advancedAt = newest.isEmpty() ? advancedAt : now;
        running = agreed.running();
    }

    /** The coordinator reviews all after each reply, which brings the next call. */
    private void watch(NodeId node, BuildStatus known) {
        long sentAt = epochs;
        if (watched.add(node)) {
            workers.ask(
                    node,
                    ToWorker.WATCH_BUILDS,
                    fence ->
                            new ToWorker.WatchBuilds(fence, workers.generation().number(), known.waiting()),
                    status -> {
                        if (epochs == sentAt) {
                            watched.remove(node);
                            statuses.put(node, status);
                            agree();
                            term.timelines().follow(agreed);
                        }
                    });
        }
    }

    private boolean areScansHeldBack() {
        return term.limits().scanRowsPerGrant() < Integer.MAX_VALUE
                || !pacings().values().stream().allMatch(Pacing.FREE::equals);
    }

    private ScanGrant grantScans() {
        Duration sinceLast = term.loop().since(orderedAt);
        orderedAt = term.loop().now();
        long mostRows = term.limits().scanRowsPerGrant();
        return term.shape().featureLevel() >= ScanGrant.LEVEL_OF_RATES
                ? ScanOrders.withRates(pacings(), mostRows)
                : ScanOrders.withRowsFor(sinceLast, pacings(), mostRows);
    }

    /** By first fill, which is how a {@link ScanGrant} names migrations. */
    private Map<Integer, Pacing> pacings() {
        var pacings = new TreeMap<Integer, Pacing>();
        rounds.forEach(round -> pacings.put(round, Pacing.FREE));
        for (MigrationBuild build : builds) {
            build.firstFill()
                    .ifPresent(
                            fill -> pacings.put(fill, build.pacingAt(term.loop().wallMillis())));
        }
        return pacings;
    }

    private void agree() {
        agreed = statuses.values().stream().reduce(BuildStatus::and).orElseThrow();
    }
}
