package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * How old the writes that are not yet published may be. The log has no time for a write, but has one for each publication,
 * and no write is older than a publication that precedes it there. It is not saved, as only lag is measured by it.
 */
final class CommitTimes {
    /** A large load keeps the frontier from moving, and so anything from being forgotten. */
    private static final int MOST_KEPT = 10_000;

    /** For each end of the log, the last time at which it was seen to end there. */
    private final NavigableMap<CommitPoint, Long> ends = new TreeMap<>();

    void note(CommitPoint committed, long atMillis, CommitPoint frontier) {
        Optional.ofNullable(ends.floorKey(frontier))
                .ifPresent(needed -> ends.headMap(needed).clear());
        if (ends.size() < MOST_KEPT) {
            ends.put(committed, atMillis);
        }
    }

    /** After a snapshot it may know only of a later time. Empty if nothing has been published. */
    Optional<Long> earliestAfter(CommitPoint point) {
        return Optional.ofNullable(ends.floorEntry(point))
                .or(() -> Optional.ofNullable(ends.firstEntry()))
                .map(Map.Entry::getValue)
                .filter(millis -> millis > 0);
    }
}
