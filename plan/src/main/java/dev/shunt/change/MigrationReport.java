package dev.shunt.change;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The times are the coordinator's, and only for show. The counts stop when a version is held.
 *
 * @param detail why it was rolled back
 * @param work what checkpoints hold
 * @param unsavedWork what has been done since, and would be done again after a failover
 * @param diskBytes what the fullest node has saved for the stores that it writes
 */
public record MigrationReport(
        long id,
        String author,
        Phase phase,
        String detail,
        List<TableChange> tables,
        List<TableWork> work,
        List<TableWork> unsavedWork,
        Estimate estimate,
        long startedAtMillis,
        long elapsedMillis,
        long diskBytes,
        int refusedSteps) {
    /** A migration that is late still finishes. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public boolean late() {
        return elapsedMillis > 1000 * estimate.upperSeconds();
    }

    /** Read and written, saved or not, for the tables and views whose names pass the test. */
    public long rowsDone(Predicate<String> names) {
        return Stream.concat(work.stream(), unsavedWork.stream())
                .filter(table -> names.test(table.name()))
                .mapToLong(table -> table.rowsRead() + table.rowsWritten())
                .sum();
    }

    public MigrationReport withRefusedSteps(int count) {
        return new MigrationReport(
                id,
                author,
                phase,
                detail,
                tables,
                work,
                unsavedWork,
                estimate,
                startedAtMillis,
                elapsedMillis,
                diskBytes,
                count);
    }
}
