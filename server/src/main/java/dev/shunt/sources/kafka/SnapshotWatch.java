package dev.shunt.sources.kafka;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Finds a complete snapshot in the connector's other topics, which alone show it if the source's tables are empty. Such a snapshot
 * begins a run of the connector. So it looks before the first change of each run is taken, and now and then in case none comes.
 */
final class SnapshotWatch {
    private static final Duration WHILE_AWAITED = Duration.ofSeconds(1);
    private static final Duration OTHERWISE = Duration.ofSeconds(5);

    private final Clients clients;
    private final String prefix;
    private final Set<String> followed;
    private final Snapshots snapshots;
    private final Ends ends;
    private Optional<Change> found = Optional.empty();
    private long lookedAt = System.nanoTime() - OTHERWISE.toNanos();
    /** The last complete snapshot whose last row it has seen. */
    private Optional<String> finished = Optional.empty();

    SnapshotWatch(Clients clients, String prefix, Set<String> followed, Snapshots snapshots, Ends ends) {
        this.clients = clients;
        this.prefix = prefix;
        this.followed = followed;
        this.snapshots = snapshots;
        this.ends = ends;
    }

    /** A row of a complete snapshot that the source has yet to begin. */
    Optional<Change> found() {
        found = found.filter(row -> row.sentMillis() > snapshots.sentMillis() && !snapshots.isOfLastComplete(row));
        return found;
    }

    /** Whether the last complete snapshot has ended in another topic. */
    boolean sawTheEnd() {
        return finished.filter(snapshots.seen().complete()::equals).isPresent();
    }

    /** Whether a snapshot that the source has not begun may lie before this change. */
    boolean holdsBack(Change change) {
        return !(change.kind() instanceof Change.SnapshotRow)
                && found().map(row -> change.sentMillis() >= row.sentMillis())
                        .orElseGet(() -> snapshots.watched().isFollowedByTheRunOf(change));
    }

    void lookBefore(Change change) {
        look(change.sentMillis());
        if (found.isEmpty()) {
            snapshots.noteWatched(change);
        }
    }

    /** True if it has just found one. */
    boolean lookIfDue(boolean isAwaited) {
        if (found().isPresent() || System.nanoTime() - lookedAt < (isAwaited ? WHILE_AWAITED : OTHERWISE).toNanos()) {
            return false;
        }
        try {
            look(Long.MAX_VALUE);
        } catch (TimeoutException _) {
            // A topic that is not followed holds up no change of a known run.
        }
        lookedAt = System.nanoTime();
        return found.isPresent();
    }

    private void look(long untilMillis) {
        List<Change> samples = clients.withAnotherConsumer(consumer -> {
            var others = new OtherTopics(consumer, prefix, followed);
            finished = Optional.of(snapshots.seen().complete()).filter(others::endWith);
            return others.samplesAfter(snapshots.watched(), untilMillis);
        });
        var runs = new HashSet<>(Set.of(snapshots.watched().run()));
        for (Change sample : samples) {
            if (sample.run().map(runs::add).orElse(true) && isOfAComplete(sample)) {
                found = Optional.of(sample);
                return;
            }
        }
        if (!samples.isEmpty()) {
            snapshots.noteWatched(samples.getLast());
        }
    }

    private boolean isOfAComplete(Change sample) {
        // A connector that has never had a commit to remember names none in a blocking snapshot either.
        boolean mayBeBlocking = snapshots.takesSignals()
                && snapshots.hasBegun()
                && ends.commits().equals(LogPoints.NONE);
        return sample.kind() instanceof Change.SnapshotRow
                && !snapshots.isOfLastComplete(sample)
                && !mayBeBlocking
                && snapshots.isComplete(sample);
    }
}
