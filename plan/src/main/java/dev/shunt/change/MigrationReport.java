package dev.shunt.change;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.shunt.value.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The times are the coordinator's, and only for show. The counts stop when a version is held.
 *
 * @param detail why it was rolled back or refused
 * @param work what checkpoints hold
 * @param unsavedWork what else had been read when the last checkpoint was cut, and may be read again after a failover
 * @param diskBytes what the fullest node has saved for the stores that it writes
 * @param hold whether it was to be held
 * @param commit the git commit that its author's folder was at, with "-dirty" after it if that had other changes
 * @param waitingFor while it is queued, what it waits for
 * @param queuedMillis how long it waited, which {@code elapsedMillis} leaves out
 * @param undoes a sentence for each earlier migration that it undid, perhaps without its author knowing
 * @param timeline absent if no coordinator has recorded one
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
        int refusedSteps,
        boolean hold,
        Optional<String> message,
        Optional<String> commit,
        List<Blocker> waitingFor,
        long queuedMillis,
        List<String> undoes,
        @Since(6) Optional<Timeline> timeline) {
    /** The same, with another detail. */
    public MigrationReport saying(String words) {
        return new MigrationReport(
                id,
                author,
                phase,
                words,
                tables,
                work,
                unsavedWork,
                estimate,
                startedAtMillis,
                elapsedMillis,
                diskBytes,
                refusedSteps,
                hold,
                message,
                commit,
                waitingFor,
                queuedMillis,
                undoes,
                timeline);
    }

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public ChangeCounts counts() {
        return ChangeCounts.of(tables);
    }

    /** Whether it has passed its bound on time or on disk. It still finishes. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public boolean late() {
        return !passedBounds().isEmpty();
    }

    /** In words. A change that was not expected to save anything has no bound on disk. */
    public List<String> passedBounds() {
        var passed = new ArrayList<String>();
        if (elapsedMillis > 1000 * estimate.upperSeconds()) {
            passed.add(String.format(Locale.ROOT, "the bound was %.1f s", estimate.upperSeconds()));
        }
        if (estimate.diskBytes() > 0 && diskBytes > estimate.diskBytes()) {
            passed.add("the bound on disk was " + Units.size(estimate.diskBytes()));
        }
        return passed;
    }

    /** Read and written, as far as that is saved, for the tables and views whose names pass the test. */
    public long rowsDone(Predicate<String> names) {
        return work.stream()
                .filter(table -> names.test(table.name()))
                .mapToLong(table -> table.rowsRead() + table.rowsWritten())
                .sum();
    }

    public MigrationReport with(Timeline recorded) {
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
                refusedSteps,
                hold,
                message,
                commit,
                waitingFor,
                queuedMillis,
                undoes,
                Optional.of(recorded));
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
                count,
                hold,
                message,
                commit,
                waitingFor,
                queuedMillis,
                undoes,
                timeline);
    }
}
