package dev.shunt.sources.kafka;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Tells which changes of one partition have been sent before. A connector that starts again goes back to its last saved offset and
 * skips nothing, so a partition's first copies are in the origin's order, and a change is a repeat unless it lies beyond all so far.
 */
final class Repeats {
    /**
     * How far a partition has got.
     *
     * @param transaction that of the last change, and {@code place} its place
     * @param writtenMillis the latest of all its changes, by the origin's clock
     */
    record Mark(LogPoints points, String transaction, long place, long writtenMillis) {
        static final Mark NONE = new Mark(LogPoints.NONE, "", 0, 0);
    }

    private final boolean hasKey;
    /** The changes at the mark's place, as the rows of one {@code COPY} share an LSN. Empty if they all landed in an earlier run. */
    private final Set<Object> atMark = new HashSet<>();

    private Mark mark;

    Repeats(Mark mark, boolean hasKey) {
        this.mark = mark;
        this.hasKey = hasKey;
    }

    Mark mark() {
        return mark;
    }

    /** A partition leaps over the transactions of all others, so its gap counts only where {@code commits} have one too. */
    boolean isOne(Change change, Change.Logged logged, LogPoints commits) {
        if (!logged.transaction().equals(mark.transaction)) {
            LogPoint point = logged.point();
            return commits.hasGapAt(point) ? mark.points.covers(point) : mark.points.reaches(point);
        }
        return logged.place() == mark.place
                ? atMark.isEmpty() || atMark.contains(identity(change, logged))
                : logged.place() < mark.place;
    }

    /**
     * The same for a reader that has no ends, and reads only what has landed. A GTID that went down there was of another block, and
     * a true repeat has the time of its first copy.
     */
    boolean isOneThatHasLanded(Change change, Change.Logged logged) {
        boolean isOfAnotherBlock = change.source().hasNonNull("gtid")
                && !logged.transaction().equals(mark.transaction)
                && change.writtenMillis() > mark.writtenMillis;
        return !isOfAnotherBlock && isOne(change, logged, LogPoints.NONE);
    }

    /** @param mayFill whether a gap that it has left may yet get changes */
    void add(Change change, Change.Logged logged, Predicate<LogPoints.Gap> mayFill) {
        boolean isSame = logged.transaction().equals(mark.transaction);
        if (!isSame || logged.place() != mark.place) {
            atMark.clear();
            mark = new Mark(
                    isSame ? mark.points : mark.points.upTo(logged.point()).keepingGaps(mayFill),
                    logged.transaction(),
                    logged.place(),
                    Math.max(mark.writtenMillis, change.writtenMillis()));
        }
        atMark.add(identity(change, logged));
    }

    /** Whether it must go by the changes' numbers, which PostgreSQL's connector can begin again in mid-transaction. */
    boolean reliesOnOrder(Change change) {
        return !hasKey || change.record().key() == null || !change.source().has("lsn");
    }

    private Object identity(Change change, Change.Logged logged) {
        return reliesOnOrder(change)
                ? List.of(logged.order(), change.source().path("row").asLong(), change.operation())
                : List.of(ByteBuffer.wrap(change.record().key()), change.operation());
    }
}
