package dev.shunt.session.transaction;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.RowChange;
import dev.shunt.protocol.WritePart;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/** The keys that a connection has just written, so that it can tell which have rows without waiting for an epoch. */
final class RecentCommits {
    private static final int MOST_KEYS = 1 << 17;
    /** Every commit is published by then, unless a promise is broken. */
    private static final Duration KEPT_FOR = Duration.ofSeconds(10);

    /** Each change is the hash of its key, whose lowest bit is set if it has a row. */
    private record Commit(CommitPoint point, long atNanos, long[] changes) {}

    private final Deque<Commit> commits = new ArrayDeque<>();
    private int keyCount;
    private CommitPoint forgottenUpTo = CommitPoint.START;

    /** A point that is read must cover this, for the commits that are remembered to make up the rest. */
    CommitPoint forgottenUpTo() {
        return forgottenUpTo;
    }

    /** Without its changes, the commit is forgotten at once, and so are all before it. */
    void add(CommitPoint point, Optional<List<RowChange>> changes) {
        long now = System.nanoTime();
        long[] hashes = changes.orElse(List.of()).stream()
                .mapToLong(change -> hashOf(change) | (change.deletes() ? 0 : 1))
                .toArray();
        commits.add(new Commit(point, now, hashes));
        keyCount += hashes.length;
        while (!commits.isEmpty()
                && (changes.isEmpty()
                        || keyCount > MOST_KEYS
                        || now - commits.getFirst().atNanos > KEPT_FOR.toNanos())) {
            Commit oldest = commits.remove();
            keyCount -= oldest.changes.length;
            forgottenUpTo = oldest.point;
        }
    }

    /** Corrects which of the keys have rows by the commits after the point at which that was read. */
    void applyAfter(CommitPoint point, List<RowChange> keys, boolean[] present) {
        var places = new HashMap<Long, Integer>();
        for (int i = 0; i < present.length; i++) {
            places.put(hashOf(keys.get(i)), i);
        }
        for (Commit commit : commits) {
            if (!point.covers(commit.point)) {
                for (long change : commit.changes) {
                    Integer place = places.get(change & ~1L);
                    if (place != null) {
                        present[place] = (change & 1) == 1;
                    }
                }
            }
        }
    }

    private static long hashOf(RowChange change) {
        return WritePart.keyHash(change.table(), change.key()) & ~1L;
    }
}
