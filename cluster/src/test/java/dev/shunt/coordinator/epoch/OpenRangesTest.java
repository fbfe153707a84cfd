package dev.shunt.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.build.ScanCount;
import dev.shunt.engine.build.ScanGrant;
import dev.shunt.engine.build.ScanId;
import dev.shunt.engine.program.BackfillId;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A handover goes ahead once the ranges are empty. */
class OpenRangesTest {
    private static final int FILL = 7;
    private static final Set<BackfillId> BACKFILL = Set.of(new BackfillId(1, FILL));
    private static final ScanGrant PAUSED = ScanGrant.of(1).pausing();
    private static final BuildOrder SCAN = BuildOrder.scanning(BuildStatus.UNKNOWN, 1);
    private static final BuildOrder CLOSE = new BuildOrder(status(Set.of(), 0), PAUSED, true, BACKFILL);
    private static final BuildOrder SAVE = new BuildOrder(status(BACKFILL, 0), PAUSED, true, Set.of());

    private final OpenRanges ranges = new OpenRanges();
    private long read;

    /** The first order after a migration has begun or ended names no backfill. */
    @Test
    void anOrderThatKnowsOfNoBackfillSavesNone() {
        epoch(SCAN, 100);

        epoch(new BuildOrder(BuildStatus.UNKNOWN, PAUSED, true, Set.of()), 0);
        assertThat(ranges.areEmpty()).isFalse();

        epoch(CLOSE, 0);
        epoch(SAVE, 0);
        assertThat(ranges.areEmpty()).isTrue();
        assertThat(ranges.readsOf(Set.of(FILL)).keptByFill()).containsEntry(FILL, 100L);
    }

    @Test
    void aPieceThatBeginsLateNeedsAnotherRange() {
        epoch(SCAN, 100);
        epoch(CLOSE, 0);

        epoch(SAVE, 2);

        assertThat(ranges.areEmpty()).isFalse();
        assertThat(ranges.readsOf(Set.of(FILL)).openByFill()).containsEntry(FILL, 2L);
    }

    @Test
    void aRangeIsNotClosedWhileTheOneBeforeIsUnsaved() {
        epoch(SCAN, 100);
        epoch(BuildOrder.scanning(status(Set.of(), 0), 1).inRanges(true), 0);
        epoch(CLOSE, 0);

        epoch(SAVE, 0);

        assertThat(ranges.areEmpty()).isFalse();
    }

    private void epoch(BuildOrder order, long rows) {
        read += rows;
        ranges.epochStarted(order, Duration.ZERO);
        ranges.epochEnded(status(Set.of(), read), rows == 0 ? Map.of() : Map.of(FILL, rows), OpenRanges.RANGE);
    }

    private static BuildStatus status(Set<BackfillId> endedRanges, long read) {
        return new BuildStatus(
                new TreeSet<>(),
                new TreeSet<>(),
                new TreeSet<>(endedRanges),
                new TreeSet<>(BACKFILL),
                false,
                Map.of(new ScanId(1, FILL), new ScanCount(0, read)));
    }
}
