package dev.shunt.sources;

import java.util.Map;
import java.util.TreeMap;

/**
 * How far behind its origin a source was at each recent moment. One that catches up commits old changes, and the age of
 * a commit that cannot be read yet says nothing of theirs. All times are in milliseconds.
 */
final class Progress {
    private static final int MOST_STEPS = 1_000;

    /** The coordinator notes the time of a commit a little after the source has heard of it. */
    private static final long MARGIN = 50;

    /** From each moment on, the time up to which the log had all of the origin's changes. */
    private final TreeMap<Long, Long> steps = new TreeMap<>();

    private final long beforeAllSteps;

    Progress(long currentAt) {
        beforeAllSteps = currentAt;
    }

    synchronized void advance(long now, long currentAt) {
        if (currentAt > currentAt(Long.MAX_VALUE)) {
            steps.put(now, currentAt);
        }
        if (steps.size() > MOST_STEPS) {
            steps.pollFirstEntry();
        }
    }

    /** What must be added to the age of the oldest commit that cannot be read yet, to give that of what reads lack. */
    synchronized long lag(long now, long unpublishedFor) {
        long readableUpTo = now - unpublishedFor;
        long lagThen = unpublishedFor == 0 ? 0 : readableUpTo - currentAt(readableUpTo - MARGIN);
        return Math.max(0, Math.max(lagThen, now - currentAt(now)));
    }

    private long currentAt(long moment) {
        Map.Entry<Long, Long> step = steps.floorEntry(moment);
        return step == null ? beforeAllSteps : step.getValue();
    }
}
