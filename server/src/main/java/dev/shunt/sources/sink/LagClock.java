package dev.shunt.sources.sink;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/** Finds the time up to which a source has all of its origin's changes, by noting now and then where the origin ends. */
final class LagClock {
    /** With more, a source that is far behind would only learn of its progress a little sooner. */
    private static final int MOST_MARKS = 1_000;

    private record Mark(long atMillis, BooleanSupplier isReached) {}

    private final Deque<Mark> marks = new ArrayDeque<>();
    private long currentAtMillis;

    /** A time that is yet to come was saved under a clock that was ahead. It would hide all lag, and pass for the end of a copy that begins now. */
    LagClock(long savedMillis) {
        currentAtMillis = Math.min(savedMillis, System.currentTimeMillis() - 1);
    }

    void mark(long atMillis, BooleanSupplier isReached) {
        var _ = currentAtMillis();
        if (marks.size() == MOST_MARKS) {
            marks.removeLast();
        }
        marks.add(new Mark(atMillis, isReached));
    }

    long currentAtMillis() {
        while (!marks.isEmpty() && marks.getFirst().isReached.getAsBoolean()) {
            currentAtMillis = Math.max(currentAtMillis, marks.removeFirst().atMillis);
        }
        return currentAtMillis;
    }
}
