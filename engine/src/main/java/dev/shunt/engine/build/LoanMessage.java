package dev.shunt.engine.build;

import dev.shunt.storage.CheckpointId;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Optional;

/**
 * How a shard's leader lends pieces of a scan to a follower. See journal/pieces-on-any-replica.md.
 *
 * <pre>
 * leader                         follower
 *   |--- Wanted -------------------->|  opens the snapshot in its replica, once it is well ahead of the leader
 *   |<-- Ask ------------------------|
 *   |--- Loan, or Refusal ---------->|  scans the pieces, and sends their rows to all shards' leaders
 *   |<-- Done -----------------------|  once all of those have acknowledged them
 * </pre>
 *
 * <p>Safety: only the leader deals pieces, so no two overlap, and a loan counts there as one running piece of the open range. That range
 * cannot end before the Done, and by then all its rows are where the leader's own would be. Nothing is retried: if either node or the
 * link fails, so does the generation, and the next goes on after the last saved range.
 */
public sealed interface LoanMessage {
    /**
     * It replaces the sender's earlier one.
     *
     * @param checkpoint which the follower holds. It has the scan's snapshot, and so have all that follow it until the scan has ended
     * @param backlog how long the leader would go on scanning alone, in the times of a piece
     * @param nanosLeft how long this scan alone would take it, on all its shards. Empty until it can tell
     */
    record Wanted(
            ScanKey scan,
            int shard,
            CheckpointId checkpoint,
            long backlog,
            @Since(Wanted.LEVEL_OF_TIMES) Optional<Long> nanosLeft)
            implements LoanMessage {
        public static final int LEVEL_OF_TIMES = 7;
    }

    /** It spares the follower opening a snapshot only to be refused. */
    record Unwanted() implements LoanMessage {}

    /**
     * @param number counts the follower's asks, of which one at a time is unanswered. The answer and the Done repeat it
     * @param pieceRows for each piece
     * @param rows for all together
     */
    record Ask(long number, ScanKey scan, int shard, long pieceRows, long rows) implements LoanMessage {}

    /** @param ranges for each of the scan's backfills, the epoch that began the range to which the pieces belong */
    record Loan(long number, List<ScanPiece> pieces, List<Long> ranges) implements LoanMessage {}

    /** @param isFinal false if the scan only waits, so that what the follower has loaded for it is worth keeping */
    record Refusal(long number, boolean isFinal) implements LoanMessage {}

    record Done(long number, long rowsRead) implements LoanMessage {}
}
