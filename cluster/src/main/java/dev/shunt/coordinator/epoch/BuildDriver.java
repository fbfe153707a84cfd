package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.build.ScanGrant;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Follows the backfills of one dataflow. The engines know which may start when; this only tells each epoch what all of them
 * agree on, and asks for an epoch when they need one. Between epochs each node holds a call open, and answers it as soon as it has news.
 */
final class BuildDriver {
    private static final Duration GRANT_INTERVAL = Duration.ofMillis(15);

    /** What stages that follow each other quickly may add to the lag. */
    private static final Duration GAP = Duration.ofMillis(350);

    private final LeaderTerm term;
    private final GenerationWorkers workers;
    private final BuildPace pace;
    private final OpenRanges ranges;
    private final Map<NodeId, BuildStatus> statuses = new TreeMap<>();
    private final Set<NodeId> watched = new HashSet<>();
    private final Map<Long, Optional<Integer>> firstFills = new TreeMap<>();
    private BuildStatus agreed = BuildStatus.UNKNOWN;
    private BuildOrder lastOrder = BuildOrder.NONE;
    private Set<BackfillId> running = Set.of();
    private long epochs;
    private long epochStartedAtMillis;
    private boolean granting;
    private Duration advancedAt;
    private Duration wroteAt;

    BuildDriver(LeaderTerm term, GenerationWorkers workers, BuildPace pace, OpenRanges ranges) {
        this.ranges = ranges;
        this.term = term;
        this.workers = workers;
        this.pace = pace;
        advancedAt = term.loop().now();
        wroteAt = advancedAt;
    }

    /** If they need none, it sees to it that the coordinator hears when they do. They must not all be done. */
    boolean needsEpoch() {
        boolean needed =
                agreed.waiting() > 0 || !agreed.computing() || !dueRanges().isEmpty();
        if (!needed) {
            statuses.forEach(this::watch);
            grant();
        }
        return needed;
    }

    private Set<BackfillId> dueRanges() {
        return ranges.due(term.loop().now());
    }

    /**
     * Whether writes that nobody waits for should gather a little longer. No backfill can be attached or started during their epoch,
     * so if those ran back to back, each stage of a deep graph would last an epoch, however little it has to do.
     */
    boolean wantsAGap() {
        return !pace.holdsScansBack()
                && term.loop().since(advancedAt).compareTo(OpenRanges.RANGE) < 0
                && term.loop().since(wroteAt).compareTo(GAP) < 0;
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
        advancedAt = running.containsAll(agreed.running()) ? advancedAt : now;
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

    private void grant() {
        if (granting || !pace.holdsScansBack()) {
            return;
        }
        granting = true;
        term.loop().schedule(GRANT_INTERVAL, () -> {
            if (!term.hasEnded()) {
                ScanGrant scans = grantScans();
                workers.order(
                        ToWorker.GRANT_SCANS,
                        (_, fence) -> new ToWorker.GrantScans(
                                fence, workers.generation().number(), scans),
                        _ -> granting = false);
            }
        });
    }

    private ScanGrant grantScans() {
        firstFillsOf(running -> running.migration().mustHurryAt(term.loop().wallMillis()))
                .forEach(pace::free);
        return pace.grantScans(term.loop().now());
    }

    /** That is how a {@link ScanGrant} names migrations. */
    private Set<Integer> firstFillsOf(Predicate<RunningMigration> which) {
        return term.state().journal().filling().stream()
                .filter(which)
                .flatMap(running -> firstFills
                        .computeIfAbsent(
                                running.migration().id(),
                                _ -> running.plan().transition().fills().stream()
                                        .min(Integer::compare))
                        .stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void agree() {
        agreed = statuses.values().stream().reduce(BuildStatus::and).orElseThrow();
    }
}
