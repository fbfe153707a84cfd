package dev.shunt.simulation;

import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToWorker;
import java.util.List;
import java.util.stream.Stream;

/** The steps of a migration. Each is a record in the log or an order to the workers. */
enum MigrationStep {
    /** It is put in the queue, or begins. */
    BEGIN,
    /** An epoch in which the fills scan a piece. */
    SCAN,
    /** The workers cut a checkpoint that holds some of the fills' work. */
    CUT,
    RECORD_PROGRESS,
    /** The checkpoint that holds all fills finished is recorded. */
    RECORD_FILLED,
    SWAP,
    /** The workers take up the dataflow of the new version, and free what only the old one needed. */
    ADOPT,
    PUBLISH,
    ROLL_BACK,
    /** The workers go back to the live dataflow, or start on the way to it, and free the hidden state. */
    FREE,
    /** An epoch that closes a range of the scans. */
    PAUSE,
    /** An epoch that saves a range. */
    SAVE_RANGE,
    /** An epoch that attaches what a backfill has built. */
    ATTACH;

    /** {@code action} is a {@link Step} or a request, and {@code journal} is as it stood before. A swap may end its migration at once, so the journal alone cannot show that one has just been seen. */
    boolean matches(Object action, Journal journal, boolean swapSeen) {
        boolean swapped = swapSeen || journal.swapping().isPresent();
        List<MigrationReport> ended = journal.history().reports();
        boolean rolledBack = journal.running().isEmpty()
                ? !ended.isEmpty() && ended.getLast().phase() == Phase.ROLLED_BACK
                : journal.running().stream().anyMatch(RunningMigration::isUndoing);
        return switch (this) {
            case BEGIN -> action instanceof Step.BeginMigration || action instanceof Step.Enqueue;
            case SCAN ->
                action instanceof ToWorker.RunEpoch order && order.builds().advances();
            case PAUSE ->
                action instanceof ToWorker.RunEpoch order
                        && !order.builds().closingRanges().isEmpty();
            case SAVE_RANGE ->
                action instanceof ToWorker.RunEpoch order
                        && !order.builds().agreed().endedRanges().isEmpty();
            case ATTACH ->
                action instanceof ToWorker.RunEpoch order
                        && !order.builds().agreed().computed().isEmpty();
            case CUT ->
                action instanceof ToWorker.CutCheckpoint && !journal.filling().isEmpty();
            case RECORD_PROGRESS -> records(action, false);
            case RECORD_FILLED -> records(action, true);
            case SWAP -> action instanceof Step.Swap;
            case ADOPT -> swapped && bringsDataflow(action);
            case PUBLISH ->
                swapped
                        && action instanceof Step.Publish step
                        && step.publication().version() == journal.live().number();
            case ROLL_BACK -> action instanceof Step.RollBack;
            case FREE -> rolledBack && bringsDataflow(action);
        };
    }

    /** Progress is rows scanned, or rows of a patch applied. A checkpoint that was cut before either records none. */
    private static boolean records(Object action, boolean finished) {
        return action instanceof Step.RecordCheckpoint step
                && step.progress().stream()
                        .filter(progress -> progress.finished() == finished)
                        .anyMatch(progress -> finished
                                || Stream.of(progress.rowsScannedByFill(), progress.rowsWrittenByStore())
                                        .flatMap(counts -> counts.values().stream())
                                        .anyMatch(rows -> rows > 0));
    }

    private static boolean bringsDataflow(Object action) {
        return action instanceof ToWorker.RunEpoch order && order.dataflow().isPresent();
    }
}
