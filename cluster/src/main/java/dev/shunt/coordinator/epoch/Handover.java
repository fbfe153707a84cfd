package dev.shunt.coordinator.epoch;

import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.loop.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Brings a generation to a checkpoint that holds all its work, so that the next has nothing to replay and no row to read again. Scans
 * stop between pieces, and their ranges are saved. One checkpoint then takes the bulk while epochs go on, and they pause only for a
 * second one, of what they did meanwhile. See journal/planned-handovers.md.
 */
final class Handover {
    /** The first may have been closed before the scans stopped. */
    private static final int RANGES_TO_SAVE = 2;

    /** By which a pause may outlast what was allowed, before the epochs go on instead. */
    private static final Duration OVERRUN = Duration.ofMillis(500);

    private final EventLoop loop;
    private final Checkpointer checkpoints;
    private final Map<BackfillId, Integer> unsavedRanges = new TreeMap<>();
    private Optional<Duration> allowedPause = Optional.empty();
    private Optional<Duration> pausedAt = Optional.empty();
    private boolean scansArePaused;
    private boolean hasSeenASave;

    Handover(EventLoop loop, Checkpointer checkpoints) {
        this.loop = loop;
        this.checkpoints = checkpoints;
    }

    /** It goes ahead only while saving a checkpoint takes no longer than this. */
    void request(Duration longestPause) {
        if (pausedAt.isPresent()) {
            return;
        }
        if (checkpoints.timeToSave().compareTo(longestPause) <= 0) {
            allowedPause = Optional.of(longestPause);
        } else {
            callOff();
        }
    }

    void callOff() {
        allowedPause = Optional.empty();
        pausedAt = Optional.empty();
        hasSeenASave = false;
    }

    boolean isReady() {
        return pausedAt.isPresent() && checkpoints.holdEverything();
    }

    /** Call it between epochs, before asking whether a checkpoint is due. */
    boolean pausesEpochs(boolean building) {
        if (pausedAt.filter(at -> loop.since(at).minus(OVERRUN).compareTo(allowedPause.orElseThrow()) > 0)
                .isPresent()) {
            callOff();
        } else if (allowedPause.isPresent()
                && pausedAt.isEmpty()
                && (!building || (scansArePaused && unsavedRanges.isEmpty()))) {
            hasSeenASave |= checkpoints.isSaving();
            if (checkpoints.holdEverything() || (hasSeenASave && !checkpoints.isSaving())) {
                pausedAt = Optional.of(loop.now());
            }
            checkpoints.stepFinished();
        }
        return pausedAt.isPresent();
    }

    /** Whether the scans have yet to be told to stop, or to go on. */
    boolean needsEpoch() {
        return scansArePaused != allowedPause.isPresent();
    }

    /** For an epoch that starts now. */
    BuildOrder amend(BuildOrder order) {
        BuildStatus agreed = order.agreed();
        if (needsEpoch()) {
            scansArePaused = !scansArePaused;
            agreed.running().forEach(backfill -> unsavedRanges.put(backfill, RANGES_TO_SAVE));
        } else {
            agreed.endedRanges()
                    .forEach(backfill ->
                            unsavedRanges.computeIfPresent(backfill, (_, left) -> left > 1 ? left - 1 : null));
        }
        if (!scansArePaused) {
            return order;
        }
        unsavedRanges.keySet().retainAll(agreed.running());
        unsavedRanges.keySet().removeAll(agreed.computed());
        return new BuildOrder(
                agreed,
                order.scans().pausing(),
                order.advances(),
                unsavedRanges.isEmpty() ? Set.of() : agreed.running());
    }
}
