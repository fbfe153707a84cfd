package dev.shunt.engine.changelog;

import dev.shunt.database.ChangePosition;
import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.CheckpointId;
import java.util.List;

/**
 * Says that these outputs now equal their views at a position, which all their pending changes are to get.
 *
 * @param checkpoint the one that will hold it. Until that is recorded a replay may end its epochs elsewhere, so nobody may see it
 */
public record Stamp(ChangePosition position, CheckpointId checkpoint, long atMillis, List<StoreId> outputs) {}
