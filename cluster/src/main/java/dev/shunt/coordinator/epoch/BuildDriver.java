package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.build.ScanGrant;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.protocol.ToWorker;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Follows the backfills of one dataflow. The engines know which may start when; this only tells each epoch what all of them
 * agree on, and asks for an epoch when they need one. Between epochs it polls them.
 */
final class BuildDriver {
    /** Each stage of a migration waits half of this for nothing. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(15);

    /** What a failover may cost a scan, besides the time in which a checkpoint is saved. */
    private static final Duration SHORTEST_RANGE = Duration.ofSeconds(1);

    private static final Duration LONGEST_RANGE = Duration.ofSeconds(15);
    /** A pause may have to wait for a long epoch of writes, and must still take little of the scans' time. */
    private static final int RANGE_FOR_A_PAUSE = 8;

    private final LeaderTerm term;
    private final GenerationWorkers workers;
    private final BuildPace pace;
    private BuildStatus status = BuildStatus.UNKNOWN;

    /** What the last epoch that could start backfills was told is done. */
    private Set<BackfillId> orderedDone = Set.of();

    /** Rises as an epoch starts and again as it ends, so it is odd during one. */
    private long epochEvents;

    private boolean polling;
    /** When scans last started, went on or were told to pause. Empty while none runs. */
    private Optional<Duration> rangeFrom = Optional.empty();

    private Optional<Duration> pausedAt = Optional.empty();
    private Duration range = SHORTEST_RANGE;
    private BuildOrder lastOrder = BuildOrder.NONE;

    BuildDriver(LeaderTerm term, GenerationWorkers workers, BuildPace pace) {
        this.term = term;
        this.workers = workers;
        this.pace = pace;
    }

    /** The order for an epoch without writes, if the backfills need one and it is their turn. They must not all be done. */
    Optional<BuildOrder> nextEpoch(BuildPace.Waiting waiting) {
        boolean needed = status.wantsEpoch()
                || !status.computing()
                || !status.computed().isEmpty()
                || !status.endedRanges().isEmpty()
                || isRangeOver()
                || !orderedDone.containsAll(status.done());
        if (!needed) {
            poll();
        }
        return needed ? pace.take(term.loop().now(), waiting, status).map(this::inRanges) : Optional.empty();
    }

    private boolean isRangeOver() {
        return isScanning()
                && rangeFrom
                        .filter(from -> term.loop().since(from).compareTo(range) >= 0)
                        .isPresent();
    }

    private boolean isScanning() {
        return status.ranges().filter(ranges -> !ranges.scanning().isEmpty()).isPresent();
    }

    private BuildOrder inRanges(BuildOrder order) {
        return order.inRanges(isRangeOver());
    }

    /** Whether the last epoch finished a range or a backfill, which only a checkpoint makes safe. */
    boolean hasFinishedAStep() {
        BuildStatus before = lastOrder.agreed();
        return lastOrder.advances()
                && !(before.endedRanges().isEmpty()
                        && before.computed().isEmpty()
                        && before.done().containsAll(status.done()));
    }

    /** Whether to wait for the next poll, and not start an epoch of writes. */
    boolean isWorthWaitingFor(BuildPace.Waiting waiting) {
        return polling && pace.keepsTurn(term.loop().now(), waiting);
    }

    BuildOrder besideWrites() {
        return inRanges(pace.besideWrites(term.loop().now(), status));
    }

    void epochStarted(BuildOrder order) {
        epochEvents++;
        lastOrder = order;
        if (order.advances() && !order.agreed().endedRanges().isEmpty()) {
            pausedAt.map(at -> term.loop().since(at).multipliedBy(RANGE_FOR_A_PAUSE))
                    .ifPresent(wanted -> range =
                            Collections.min(List.of(LONGEST_RANGE, Collections.max(List.of(SHORTEST_RANGE, wanted)))));
            pausedAt = Optional.empty();
        } else if (order.endsRanges().orElse(false)) {
            pausedAt = Optional.of(term.loop().now());
        }
        if (order.advances()) {
            orderedDone = order.agreed().done();
        }
    }

    void epochEnded(Duration took, boolean hadWrites, List<ToWorker.EpochReport> reports) {
        epochEvents++;
        agree(reports.stream().map(ToWorker.EpochReport::builds).toList());
        if (!isScanning()) {
            rangeFrom = Optional.empty();
        } else if (rangeFrom.isEmpty()
                || lastOrder.endsRanges().orElse(false)
                || !lastOrder.agreed().endedRanges().isEmpty()) {
            rangeFrom = Optional.of(term.loop().now());
        }
        if (hadWrites) {
            pace.wrote(took, term.loop().now());
        } else {
            pace.applied(
                    took,
                    reports.stream()
                            .mapToLong(report -> report.outcome().rowsApplied())
                            .max()
                            .orElse(0));
            pace.changed(reports.stream()
                    .mapToLong(report -> report.outcome().rowsChanged())
                    .max()
                    .orElse(0));
        }
    }

    /** The coordinator reviews all after each reply, which brings the next poll. */
    private void poll() {
        if (polling) {
            return;
        }
        polling = true;
        term.loop().schedule(POLL_INTERVAL, () -> {
            long sentAt = epochEvents;
            if (sentAt % 2 == 1 || term.hasEnded()) {
                polling = false;
                return;
            }
            ScanGrant scans = pace.grantScans(term.loop().now());
            workers.order(
                    ToWorker.POLL_BUILDS,
                    (_, fence) ->
                            new ToWorker.PollBuilds(fence, workers.generation().number(), scans),
                    statuses -> {
                        polling = false;
                        if (epochEvents == sentAt) {
                            agree(statuses);
                        }
                    });
        });
    }

    private void agree(List<BuildStatus> statuses) {
        status = statuses.stream().reduce(BuildStatus::and).orElseThrow();
    }
}
