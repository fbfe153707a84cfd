package dev.shunt.sources.kafka;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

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

    boolean isOne(Change change, Change.Logged logged) {
        if (!logged.transaction().equals(mark.transaction)) {
            return mark.points.covers(logged.point());
        }
        return logged.place() == mark.place
                ? atMark.isEmpty() || atMark.contains(identity(change, logged))
                : logged.place() < mark.place;
    }

    void add(Change change, Change.Logged logged) {
        boolean isSame = logged.transaction().equals(mark.transaction);
        if (!isSame || logged.place() != mark.place) {
            atMark.clear();
            mark = new Mark(
                    isSame ? mark.points : mark.points.upTo(logged.point()),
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
