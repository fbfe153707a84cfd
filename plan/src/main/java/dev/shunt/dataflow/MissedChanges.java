package dev.shunt.dataflow;

import java.util.Map;
import java.util.Optional;

/**
 * What the inputs of a live store are owed while it is behind: the difference between two states of their sources. A backfill computes it.
 * The maps lead from a source to its image. One that they lack is behind too, and is taken as it stands when the round begins, and when it has caught up.
 *
 * @param round names the backfill, as a fill does
 * @param since the sources as the store last saw them
 * @param until present if the store is to stop at these images. Otherwise it draws level with its sources, and then takes their changes again
 */
public record MissedChanges(int round, Map<StoreId, StoreId> since, Optional<Map<StoreId, StoreId>> until) {
    public StoreId before(StoreId source) {
        return since.getOrDefault(source, source);
    }

    public StoreId after(StoreId source) {
        return until.map(images -> images.get(source)).orElse(source);
    }
}
