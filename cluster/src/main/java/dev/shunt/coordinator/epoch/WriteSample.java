package dev.shunt.coordinator.epoch;

import dev.shunt.database.CommitPoint;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;

/** The sizes of the latest transactions, by which heavy writes are told from ordinary ingest. */
final class WriteSample {
    private static final int REMEMBERED = 1_000;
    private static final int RARE_IS_ONE_IN = 5;

    /** Fewer could have met a heavy write at their very start by chance. */
    private static final int TRIES_THAT_PROVE = 3;

    private record Write(WriteSize size, long atMillis, CommitPoint after) {}

    private final Deque<Write> recent = new ArrayDeque<>();

    /** Those that migrations took in their stride, in the tries that a heavy write then ended. */
    private final Deque<WriteSize> passed = new ArrayDeque<>();

    private CommitPoint attachedAt = CommitPoint.START;
    private int tries;

    void add(WriteSize size, long nowMillis, CommitPoint committed) {
        addBounded(recent, new Write(size, nowMillis, committed));
    }

    /** Writes before this point prove nothing by having passed, as a join has no partners until its index is attached. */
    void attaching(CommitPoint point) {
        attachedAt = point;
    }

    /** A try that began at that time was overwhelmed by an epoch that began at that point. */
    void tryEnded(long beganAtMillis, CommitPoint failedFrom) {
        tries++;
        Predicate<Write> counts = write -> write.atMillis >= beganAtMillis && write.after.covers(attachedAt);
        // If some have been forgotten, the others stand for them.
        boolean incomplete = recent.size() == REMEMBERED && counts.test(recent.getFirst());
        recent.stream()
                .filter(write -> incomplete || (counts.test(write) && !write.after.covers(failedFrom)))
                .forEach(write -> addBounded(passed, write.size));
    }

    boolean isRare(WriteSize threshold) {
        long reaching =
                recent.stream().filter(write -> write.size.reaches(threshold)).count();
        return RARE_IS_ONE_IN * reaching < recent.size();
    }

    /** Whether, of the writes that reach the threshold, no more have passed than have ended a try. */
    boolean isMostlyHeavy(WriteSize threshold) {
        return tries >= TRIES_THAT_PROVE
                && passed.size() < REMEMBERED
                && passed.stream().filter(size -> size.reaches(threshold)).count() <= tries;
    }

    private static <T> void addBounded(Deque<T> latest, T next) {
        latest.addLast(next);
        if (latest.size() > REMEMBERED) {
            latest.removeFirst();
        }
    }
}
