package dev.shunt.coordinator.epoch;

import dev.shunt.engine.build.BuildOrder;
import dev.shunt.loop.EventLoop;
import java.time.Duration;
import java.util.Optional;

/**
 * Brings a generation to a checkpoint that holds all its work, so that the next has nothing to replay and no row to read again. Scans
 * stop between pieces, and their ranges are saved. One checkpoint then takes the bulk while epochs go on, and they pause only for a
 * second one, of what they did meanwhile. See journal/planned-handovers.md.
 */
final class Handover {
    /** By which a pause may outlast what was allowed, before the epochs go on instead. */
    private static final Duration OVERRUN = Duration.ofMillis(500);

    private static final Duration LONG_PAUSE = Duration.ofSeconds(2);

    private final EventLoop loop;
    private final Checkpointer checkpoints;
    private final ScanProgress scans;
    private Optional<Duration> allowedPause = Optional.empty();
    private Optional<Duration> pausedAt = Optional.empty();
    private Duration requestedAt = Duration.ZERO;
    private boolean hasSeenASave;

    Handover(EventLoop loop, Checkpointer checkpoints, ScanProgress scans) {
        this.scans = scans;
        this.loop = loop;
        this.checkpoints = checkpoints;
    }

    /** It goes ahead only while saving a checkpoint takes no longer than this. */
    void request(Duration longestPause) {
        if (pausedAt.isPresent()) {
            return;
        }
        if (checkpoints.timeToSave().compareTo(longestPause) <= 0) {
            requestedAt = allowedPause.isPresent() ? requestedAt : loop.now();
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

    /** The new leaders' first epoch may be slow too, and the two together must not make a write late. */
    boolean expectsALongPause() {
        return allowedPause.isPresent() && checkpoints.timeToSave().compareTo(LONG_PAUSE) > 0;
    }

    /** How long the scans have stood still for it, without its last checkpoint having begun. */
    Duration preparingFor() {
        return allowedPause.isPresent() && pausedAt.isEmpty() ? loop.since(requestedAt) : Duration.ZERO;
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
                && (!building || scans.ranges().areEmpty())) {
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
        return scans.ranges().scansArePaused() != pausesScans();
    }

    private boolean pausesScans() {
        return allowedPause.isPresent() || scans.window().isFull(loop.now());
    }

    /** For an epoch that starts now. */
    BuildOrder amend(BuildOrder order) {
        if (!pausesScans()) {
            return order;
        }
        boolean savesAtOnce = allowedPause.isPresent() && !scans.ranges().areEmpty();
        return new BuildOrder(
                order.agreed(),
                order.scans().pausing(),
                order.advances(),
                savesAtOnce ? order.agreed().running() : order.closingRanges());
    }
}
