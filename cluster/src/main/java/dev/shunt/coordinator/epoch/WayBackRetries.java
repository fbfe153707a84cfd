package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.loop.BackOff;
import java.time.Duration;

/**
 * Says when the way back from a rebuild is tried again, after it has met a full disk. It cannot be given up, as its views have
 * stopped. Each try fills the disk and ends a generation, so it waits until room has been made. In case that goes unseen, or the
 * disk was full only for a moment, it is also tried ever more seldom.
 */
final class WayBackRetries {

    private final LeaderTerm term;
    private final BackOff pauses;
    private final long roomWorthATry;
    private int failures;
    private Duration dueAt = Duration.ZERO;

    /** On the fullest node, as the last try began or since. */
    private long leastFreeBytes = Long.MAX_VALUE;

    WayBackRetries(LeaderTerm term, Duration firstPause, long roomWorthATry) {
        this.term = term;
        pauses = BackOff.from(firstPause);
        this.roomWorthATry = roomWorthATry;
    }

    boolean areAwaitingRoom() {
        return failures > 0 && term.loop().now().compareTo(dueAt) < 0;
    }

    void failed() {
        if (isAnyUnfinished()) {
            dueAt = term.loop().now().plus(pauses.afterTries(failures++));
        }
    }

    /** @param justFailed whether the free bytes may still be those of before a try gave its room back */
    void review(long freeBytes, boolean justFailed) {
        if (!isAnyUnfinished()) {
            failures = 0;
        } else if (justFailed && failures == 1) {
            leastFreeBytes = freeBytes;
        } else if (!justFailed && areAwaitingRoom()) {
            if (freeBytes - leastFreeBytes >= roomWorthATry) {
                dueAt = term.loop().now();
                leastFreeBytes = freeBytes;
            }
            leastFreeBytes = Math.min(leastFreeBytes, freeBytes);
        }
    }

    private boolean isAnyUnfinished() {
        return term.state().journal().filling().stream()
                .filter(RunningMigration::isUndoing)
                .anyMatch(current -> !current.progress().finished());
    }
}
