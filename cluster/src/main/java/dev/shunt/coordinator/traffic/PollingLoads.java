package dev.shunt.coordinator.traffic;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The places in line of large statements that wait for another load. They ask again and again, for a reservation or a pause,
 * and are in no queue. A queued load is sent the moment that its way is free, so it would pass them every time.
 */
final class PollingLoads {
    /** Many times as long as a gateway waits between two questions. */
    private static final Duration PLACE_KEPT_FOR = Duration.ofSeconds(1);

    private record Place(Duration firstAsked, Duration lastAsked) {}

    private final Map<Long, Place> byLoad = new HashMap<>();

    void toldToWait(long load, Duration now) {
        forgetSilent(now);
        byLoad.merge(load, new Place(now, now), (old, _) -> new Place(old.firstAsked, now));
    }

    /** Whether another load has been waiting since before this one came. */
    boolean anyIsAheadOf(long load, Duration came, Duration now) {
        forgetSilent(now);
        return byLoad.entrySet().stream()
                .anyMatch(other ->
                        other.getKey() != load && other.getValue().firstAsked.compareTo(came) < 0);
    }

    private void forgetSilent(Duration now) {
        byLoad.values().removeIf(place -> now.minus(place.lastAsked).compareTo(PLACE_KEPT_FOR) > 0);
    }
}
