package dev.shunt.coordinator.epoch;

import dev.shunt.database.CommitPoint;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** The sizes of the latest transactions, by which heavy writes are told from ordinary ingest. */
final class WriteSample {
    private static final int REMEMBERED = 1_000;
    private static final int RARE_IS_ONE_IN = 5;

    /** A heavy write can seem to have passed, if it shares an entry of the log with others. */
    private static final int PASSES_BY_CHANCE = 2;

    /** Beyond these, fewer that passed would be remembered than are put down to chance. */
    private static final int MOST_TRIES = 100;

    private record Write(WriteSize size, long atMillis, CommitPoint after) {}

    private final Deque<WriteSize> recent = new ArrayDeque<>();

    /** By their magnitude, so that a flood of one kind does not hide the others. */
    private final Map<WriteSize, Deque<Write>> ofThisTry = new HashMap<>();

    /** Those that migrations took in their stride, in the tries that a heavy write then ended. Also by magnitude. */
    private final Map<WriteSize, Deque<WriteSize>> passed = new HashMap<>();

    private CommitPoint attachedAt = CommitPoint.START;
    private int tries;

    void add(WriteSize size, long nowMillis, CommitPoint committed) {
        addBounded(recent, size);
        addBounded(latestLike(size, ofThisTry), new Write(size, nowMillis, committed));
    }

    /** Writes before this point prove nothing by having passed, as a join has no partners until its index is attached. */
    void attaching(CommitPoint point) {
        attachedAt = point;
    }

    /** A try that began at that time was overwhelmed by an epoch that began at that point. */
    void tryEnded(long beganAtMillis, CommitPoint failedFrom) {
        tries = Math.min(tries + 1, MOST_TRIES);
        Predicate<Write> counts = write -> write.atMillis >= beganAtMillis && write.after.covers(attachedAt);
        for (Deque<Write> alike : ofThisTry.values()) {
            // If some have been forgotten, the others stand for them.
            boolean incomplete = alike.size() == REMEMBERED && counts.test(alike.getFirst());
            alike.stream()
                    .filter(write -> incomplete || (counts.test(write) && !write.after.covers(failedFrom)))
                    .forEach(write -> addBounded(latestLike(write.size, passed), write.size));
        }
        ofThisTry.clear();
    }

    boolean isRare(WriteSize threshold) {
        long reaching = recent.stream().filter(size -> size.reaches(threshold)).count();
        return RARE_IS_ONE_IN * reaching < recent.size();
    }

    /** Whether, of the writes that reach the threshold, clearly more have passed than have ended a try. They are ingest then, however rare. */
    boolean mostlyPass(WriteSize threshold) {
        long reaching = passed.values().stream()
                .flatMap(Deque::stream)
                .filter(size -> size.reaches(threshold))
                .count();
        return reaching > PASSES_BY_CHANCE * (long) tries;
    }

    private static <T> Deque<T> latestLike(WriteSize size, Map<WriteSize, Deque<T>> byMagnitude) {
        return byMagnitude.computeIfAbsent(size.magnitude(), _ -> new ArrayDeque<>());
    }

    private static <T> void addBounded(Deque<T> latest, T next) {
        latest.addLast(next);
        if (latest.size() > REMEMBERED) {
            latest.removeFirst();
        }
    }
}
