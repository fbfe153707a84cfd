package dev.shunt.gateway;

import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.Retention;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The epochs that this node's reads use. A read that is still asking for its point will be given one no older than the
 * newest that this node knew of when it began, so holding that floor closes the gap without a round trip or a timer.
 */
final class Pins {
    private final TreeMap<EpochId, Integer> floors = new TreeMap<>();
    private final TreeMap<EpochId, Integer> pinned = new TreeMap<>();
    private EpochId newest = EpochId.NONE;

    synchronized void observe(EpochId published) {
        newest = published.compareTo(newest) > 0 ? published : newest;
    }

    synchronized EpochId beginAsking() {
        floors.merge(newest, 1, Integer::sum);
        return newest;
    }

    synchronized void endAsking(EpochId floor) {
        decrement(floors, floor);
    }

    synchronized void pin(EpochId epoch) {
        pinned.merge(epoch, 1, Integer::sum);
    }

    synchronized void release(EpochId epoch) {
        decrement(pinned, epoch);
    }

    synchronized Retention retention() {
        return new Retention(floors.isEmpty() ? newest : floors.firstKey(), new TreeSet<>(pinned.keySet()));
    }

    private static void decrement(Map<EpochId, Integer> counts, EpochId epoch) {
        counts.computeIfPresent(epoch, (_, count) -> count == 1 ? null : count - 1);
    }
}
