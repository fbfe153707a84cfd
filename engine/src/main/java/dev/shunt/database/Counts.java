package dev.shunt.database;

import dev.shunt.dataflow.StoreId;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The rows that a transaction's DELETEs by key have counted. It does not commit if another may have deleted one since.
 *
 * @param locks the {@link RowLocks#number} under which it has locked them
 * @param tables for rows that are too many to list, the point since which nothing may have been deleted from their table
 */
public record Counts(Optional<Long> locks, List<Write.KeyRead> rows, Map<StoreId, CommitPoint> tables) {
    public static final Counts NONE = new Counts(Optional.empty(), List.of(), Map.of());
}
