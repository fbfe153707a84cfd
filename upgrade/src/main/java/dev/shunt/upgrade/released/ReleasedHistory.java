package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.UnfinishedMigration.Edit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The last 200 migrations that have ended, in that order. All components have the names and meanings that they had in the log.
 *
 * @param steps by migration, also for unfinished ones
 */
public record ReleasedHistory(List<Ended> entries, Map<Long, List<Milepost>> steps) {
    /** {@code edits} is empty unless it went live, and again once later ones have taken up the room. */
    public record Ended(String token, Report report, List<Edit> edits, long atMillis) {
        /** Release 0.2 logged requests that had none. */
        public Ended {
            token = Objects.requireNonNullElse(token, "");
        }
    }

    /** {@code phase} is DONE, ROLLED_BACK or REFUSED. */
    public record Report(
            long id,
            String author,
            String phase,
            String detail,
            List<ViewChange> tables,
            List<ViewWork> work,
            Forecast estimate,
            long startedAtMillis,
            long elapsedMillis,
            long diskBytes,
            int refusedSteps,
            boolean hold,
            Optional<String> message,
            Optional<String> commit,
            long queuedMillis,
            List<String> undoes) {
        Report withMoreRefusedSteps(int count) {
            return new Report(
                    id,
                    author,
                    phase,
                    detail,
                    tables,
                    work,
                    estimate,
                    startedAtMillis,
                    elapsedMillis,
                    diskBytes,
                    refusedSteps + count,
                    hold,
                    message,
                    commit,
                    queuedMillis,
                    undoes);
        }
    }

    public record ViewChange(
            String name, String action, String changeClass, String reason, String obstacle, List<String> readsFrom) {}

    public record ViewWork(String name, long rowsRead, long rowsWritten, long rowsRedone) {}

    /** The figures of an estimate that people were shown. What it was worked out from holds only for the old engine. */
    public record Forecast(
            double seconds,
            double upperSeconds,
            long rowsRead,
            long rowsWritten,
            long diskBytes,
            long memoryBytes,
            List<ViewForecast> tables) {
        static final Forecast NOTHING = new Forecast(0, 0, 0, 0, 0, 0, List.of());
    }

    public record ViewForecast(
            String name,
            long rowsRead,
            long rowsWritten,
            double seconds,
            double upperSeconds,
            long diskBytes,
            long memoryBytes,
            double load) {}

    /** {@code kind} is a name such as {@code BEGAN}, and {@code times} says how many such steps in a row this stands for. */
    public record Milepost(String kind, long atMillis, long term, int times, long rows) {}
}
