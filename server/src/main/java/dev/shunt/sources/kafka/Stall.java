package dev.shunt.sources.kafka;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/**
 * The oldest of Debezium's transactions that lacks something. Only so many of those behind it can be kept in memory. Beyond that it
 * cannot be told which are whole, so nothing lands until the stalled partition has caught up.
 */
final class Stall {
    /** An end often overtakes its changes for a moment. */
    static final Duration NOTICED_AFTER = Duration.ofSeconds(3);

    private Optional<String> oldest = Optional.empty();
    private long oldestSinceMillis;
    private boolean isOverflowing;
    private boolean holdsEverything;
    private boolean hasHeldSinceLastCut;
    /** Present once the stall that overflowed has ended. Its partition is catching up with what had been sent by then. */
    private Optional<Long> catchingUpToMillis = Optional.empty();

    Optional<String> oldest() {
        return oldest;
    }

    boolean isOf(String transaction) {
        return oldest.filter(transaction::equals).isPresent();
    }

    boolean hasLasted(long nowMillis) {
        return oldest.isPresent() && nowMillis - oldestSinceMillis >= NOTICED_AFTER.toMillis();
    }

    /** Says that something has been forgotten of a transaction that has not landed. */
    void overflow() {
        isOverflowing = true;
    }

    boolean holdsEverything() {
        return holdsEverything;
    }

    /**
     * @param awaited the transactions that lack something, each with when its last change was sent
     * @param isAnyDisplaced whether a part of one of them would land with any cut
     */
    void update(Map<String, Long> awaited, boolean isAnyDisplaced, long nowMillis) {
        if (oldest.filter(awaited::containsKey).isEmpty()) {
            oldest = awaited.entrySet().stream()
                    .min(Map.Entry.comparingByValue())
                    .map(Map.Entry::getKey);
            oldestSinceMillis = nowMillis;
            if (holdsEverything) {
                catchingUpToMillis = catchingUpToMillis
                        .or(() -> awaited.values().stream().max(Long::compare))
                        .filter(upTo -> awaited.values().stream().anyMatch(sent -> sent <= upTo));
                holdsEverything = catchingUpToMillis.isPresent();
            }
        }
        // One cut follows each hold if it can, or a source that is always full would never land anything.
        holdsEverything |= isAnyDisplaced || (!hasHeldSinceLastCut && isOverflowing && oldest.isPresent());
        hasHeldSinceLastCut |= holdsEverything;
    }

    /** Says that a cut has been made, in which all that was forgotten lands. */
    void drain() {
        isOverflowing = false;
        hasHeldSinceLastCut = false;
    }
}
