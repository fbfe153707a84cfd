package dev.shunt.coordinator.epoch;

import dev.shunt.database.CommitPoint;
import dev.shunt.health.Holdups;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/** Tells by the clock alone that a new write may not show in time, whatever the cause. It waits for the running epoch, and for its own. */
final class Stalls {
    /** For a backlog that many quick epochs work off. */
    private static final Duration LONGEST_LAG = Duration.ofSeconds(8);

    private record Commit(CommitPoint point, Duration at) {}

    private final Deque<Commit> unseen = new ArrayDeque<>();
    private Duration movedAt = Duration.ZERO;

    /** The wait for the last publication, if that was of the same generation as the one before it. */
    private Duration lastWait = Duration.ZERO;

    private long generation;

    void committed(CommitPoint point, Duration now) {
        unseen.addLast(new Commit(point, now));
    }

    void published(CommitPoint point, long byGeneration, Duration now) {
        if (!unseen.isEmpty() && point.covers(unseen.getFirst().point)) {
            lastWait = byGeneration == generation ? waitSoFar(now) : Duration.ZERO;
            movedAt = now;
        }
        generation = byGeneration;
        while (!unseen.isEmpty() && point.covers(unseen.getFirst().point)) {
            unseen.removeFirst();
        }
    }

    boolean isStalled(Duration now) {
        return !unseen.isEmpty()
                && (Collections.max(List.of(lastWait, waitSoFar(now))).compareTo(Holdups.LONGEST_EPOCH) >= 0
                        || now.minus(unseen.getFirst().at).compareTo(LONGEST_LAG) >= 0);
    }

    private Duration waitSoFar(Duration now) {
        return now.minus(Collections.max(List.of(movedAt, unseen.getFirst().at)));
    }
}
