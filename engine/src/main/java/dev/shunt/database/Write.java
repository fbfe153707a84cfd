package dev.shunt.database;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Optional;

/**
 * One transaction.
 *
 * @param tables the definitions that its rows were checked against
 * @param changes in order; a later change of a key wins
 * @param reads keys that must not have been written since they were read
 */
public record Write(
        List<Catalog.Writable> tables,
        List<RowChange> changes,
        List<KeyRead> reads,
        Optional<SourceOffset> sourceOffset,
        Counts counts) {
    /** The most that one change's key and row may hold together. */
    public static final int MAX_ROW_BYTES = 2 << 20;

    /**
     * A stored row grows past that when its table gains columns with defaults, and a restore must still take it. It then
     * travels in a load's file, which is one message between nodes. So did it when it was read for the backup.
     */
    public static final int MAX_RESTORED_ROW_BYTES = (65 << 20) - (16 << 10);

    /** A write this large takes seconds to compute, so its client waits for that and not those who read after it. */
    public static final int ROWS_ACKNOWLEDGED_ONCE_VISIBLE = 200_000;

    public Write(
            List<Catalog.Writable> tables,
            List<RowChange> changes,
            List<KeyRead> reads,
            Optional<SourceOffset> sourceOffset) {
        this(tables, changes, reads, sourceOffset, Counts.NONE);
    }

    public static void checkSize(RowChange change, int mostBytes) {
        if (change.key().length + change.row().length > mostBytes) {
            throw new SqlException(SqlState.LIMIT_EXCEEDED, "a row may take at most " + mostBytes + " bytes");
        }
    }

    public record KeyRead(StoreId table, byte[] key, CommitPoint readAt) {}
}
