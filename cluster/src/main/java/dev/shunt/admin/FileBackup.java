package dev.shunt.admin;

import dev.shunt.security.Role;
import dev.shunt.trace.RunSummary;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;

/** The requests and replies of a backup whose rows the nodes copy as runs, to and from a folder that they share with the client. */
public interface FileBackup {
    /** Its transaction must be {@linkplain Backup#PART_SETTING confined} to the part, which keeps that pinned. */
    Procedure<Save, Saved> SAVE_RUNS = new Procedure<>("save_runs", Role.ADMIN, Save.class, Saved.class);

    /** Writes some of the rows into the caller's transaction. */
    Procedure<Restore, Restored> RESTORE_RUNS =
            new Procedure<>("restore_runs", Role.ADMIN, Restore.class, Restored.class);

    /** A file that holds the backup's id until it is finished. A node writes into no folder that lacks it. */
    String UNFINISHED = "UNFINISHED";

    /** @param earlier another backup's folder, whose files may be linked */
    record Target(String id, String folder, Optional<String> earlier) {}

    record Save(Target target, String part) {}

    record Saved(List<TableRuns> tables) {}

    /**
     * One shard's rows of a table.
     *
     * @param width how many columns the widest run may have
     * @param runs the oldest first
     */
    record TableRuns(String table, List<Column> columns, int width, List<RunCopy> runs) {}

    /** @param missingValue what it is in rows that were written before it was added: a row of one value, in Base64 */
    record Column(String name, int slot, String missingValue, Optional<Former> former) {}

    /** Where a column was before its values changed their form. Rows that have not been written since still have it there. */
    record Former(Column column, Type convertedTo) {}

    record RunCopy(String file, String sha256, RunSummary summary) {}

    /** @param after a position that an earlier reply gave */
    record Restore(String folder, TableRuns rows, Optional<String> after) {}

    /** @param last absent once there are no more */
    record Restored(long rows, Optional<String> last) {}
}
