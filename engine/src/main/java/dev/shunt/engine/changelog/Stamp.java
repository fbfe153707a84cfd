package dev.shunt.engine.changelog;

import dev.shunt.database.ChangePosition;
import dev.shunt.dataflow.StoreId;
import dev.shunt.storage.CheckpointId;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Says that these outputs now equal their views at a position, which all their pending changes are to get. If it names an output's twin, the
 * changes of the large load stay pending.
 *
 * @param checkpoint the one that will hold it. Until that is recorded a replay may end its epochs elsewhere, so nobody may see it
 * @param readers the grantees who may read each output's view at this position
 * @param idsByOutput present if changelogs that begin together are to get different ids
 * @param generationMillis how long the generation has run, by its coordinator's monotonic clock
 */
public record Stamp(
        ChangePosition position,
        CheckpointId checkpoint,
        long atMillis,
        List<StoreId> outputs,
        Map<StoreId, List<String>> readers,
        @Since(5) Optional<Boolean> idsByOutput,
        @Since(5) Optional<Long> generationMillis) {
    /** A bookmark has room for so many in each millisecond, until the year 2120. */
    private static final long IDS_PER_MILLISECOND = 1_000_000;

    /** One for a graph without grants, in a generation that began at the time 0. */
    public Stamp(ChangePosition position, CheckpointId checkpoint, long atMillis, List<StoreId> outputs) {
        this(position, checkpoint, atMillis, outputs, Map.of(), Optional.of(true), Optional.of(atMillis));
    }

    /** For a changelog that begins with this stamp. */
    long newIdOf(StoreId output) {
        return idsByOutput.isPresent()
                ? atMillis * IDS_PER_MILLISECOND + output.number() % IDS_PER_MILLISECOND
                : atMillis;
    }
}
