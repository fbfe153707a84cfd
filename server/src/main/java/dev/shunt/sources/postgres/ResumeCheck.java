package dev.shunt.sources.postgres;

import java.util.List;
import java.util.Optional;

/**
 * Checks that the server still has the transactions that the position has read. One that was restored from a snapshot of
 * its disk keeps its {@link Timeline}, and may have written past the position before the source can look.
 *
 * <p>Its slot is as old as its disk, though. So a stream begins at the place that the slot has confirmed, and not at the
 * position. Had the two histories parted in between, the last transaction before the position would not be the one that
 * was read: it would be missing, or new, or have another time.
 */
final class ResumeCheck {
    private final long resumeAt;
    private final Optional<PgOutputMessage.Begin> expected;
    private Optional<PgOutputMessage.Begin> seen = Optional.empty();
    private boolean passed;

    ResumeCheck(Position position, long confirmed) {
        resumeAt = position.lsn();
        expected = position.last().filter(last -> last.commitLsn() >= confirmed);
        reached(confirmed);
    }

    /**
     * If the slot stands after the last transaction, nothing comes again to be compared. It must then stand where this
     * source has put it, or it was made anew, perhaps in another history. Gives the position to go on from, in which all
     * tables are to be copied again if the slot is too old to tell.
     */
    static Position ofSlot(Position position, long confirmed) {
        List<Long> places = position.places().orElse(List.of(confirmed));
        if (!position.isReachedFrom(confirmed)
                || places.contains(confirmed)
                || position.last().filter(last -> last.commitLsn() >= confirmed).isPresent()) {
            return position;
        } else if (confirmed > places.getFirst()) {
            throw Timeline.diverged(
                    "its slot stands at %s, where this source has never put it".formatted(Server.show(confirmed)));
        }
        return position.withoutCopies();
    }

    boolean hasPassed() {
        return passed;
    }

    void saw(PgOutputMessage.Begin transaction) {
        reached(transaction.commitLsn());
        seen = Optional.of(transaction);
    }

    /** The server has sent every transaction that committed before this place. */
    void reached(long lsn) {
        if (!passed && lsn >= resumeAt) {
            if (!seen.equals(expected)) {
                throw Timeline.diverged(
                        "its transactions before %s are not those that were read".formatted(Server.show(resumeAt)));
            }
            passed = true;
        }
    }
}
