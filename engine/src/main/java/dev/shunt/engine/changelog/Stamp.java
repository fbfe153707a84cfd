package dev.shunt.engine.changelog;

import dev.shunt.database.ChangePosition;
import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.CheckpointId;
import java.util.List;
import java.util.Map;

/**
 * Says that these outputs now equal their views at a position, which all their pending changes are to get.
 *
 * @param checkpoint the one that will hold it. Until that is recorded a replay may end its epochs elsewhere, so nobody may see it
 * @param readers the grantees who may read each output's view at this position
 */
public record Stamp(
        ChangePosition position,
        CheckpointId checkpoint,
        long atMillis,
        List<StoreId> outputs,
        Map<StoreId, List<String>> readers) {
    /** One for a graph without grants. */
    public Stamp(ChangePosition position, CheckpointId checkpoint, long atMillis, List<StoreId> outputs) {
        this(position, checkpoint, atMillis, outputs, Map.of());
    }
}
