package dev.shunt.sources.kafka;

import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;

/**
 * Tells where PostgreSQL's connector may have dropped changes as it started again. The offset that it saves with a {@code BEGIN} is
 * the LSN of the commit before. If one of the transaction's changes has that very LSN, it takes all up to there for sent, and the end
 * counts only the rest. See journal/bugs/debezium-drops-changes-as-it-resumes.md.
 */
final class Resumes {
    /** The time in which a transaction had begun, and nothing of it had been sent for the source's tables. */
    record Pause(String transaction, long fromMillis, long toMillis) {
        boolean holds(long millis) {
            return fromMillis < millis && millis <= toMillis;
        }
    }

    private final NavigableSet<Long> restarts;
    /** An end does not name its run, and a notification may be late. So this spans the pauses since the last change, which does. */
    private Optional<Pause> unjudged;

    /** @param restarts see {@link Notifications#restarts}. It grows */
    Resumes(Optional<Pause> unjudged, NavigableSet<Long> restarts) {
        this.unjudged = unjudged;
        this.restarts = restarts;
    }

    Optional<Pause> unjudged() {
        return unjudged;
    }

    /** For a complete snapshot. */
    void startOver() {
        unjudged = Optional.empty();
    }

    /** The first of the transactions that have been passed, and of which one is now known to have been cut by a restart. */
    Optional<String> doubtful() {
        return unjudged.filter(this::sawARestart).map(Pause::transaction);
    }

    /**
     * The transaction that may lack changes, if any: this one, or one that is {@link #doubtful}.
     *
     * @param firsts this one's first change in each table that has any
     */
    Optional<String> judge(Ends.End end, List<Change> firsts) {
        Optional<Pause> own = pauseIn(end, firsts);
        Optional<String> cut = doubtful()
                .or(() -> own.filter(pause -> sawARestart(pause) || sawTheRunOf(pause, firsts))
                        .map(Pause::transaction));
        Optional<Pause> earlier = unjudged.filter(pause -> restarts.higher(pause.fromMillis) == null);
        unjudged = earlier.map(first -> new Pause(first.transaction, first.fromMillis, own.orElse(first).toMillis))
                .or(() -> own)
                .filter(_ -> firsts.isEmpty());
        return cut;
    }

    private boolean sawARestart(Pause pause) {
        Long restart = restarts.higher(pause.fromMillis);
        return restart != null && pause.holds(restart);
    }

    /** The notification of its start may have expired. */
    private static boolean sawTheRunOf(Pause pause, List<Change> changes) {
        return changes.stream()
                .flatMap(change -> change.run().stream())
                .anyMatch(run -> pause.holds(Change.startOf(run)));
    }

    /** Empty if a change from before the earlier commit has come, as that would have been dropped too. */
    private static Optional<Pause> pauseIn(Ends.End end, List<Change> firsts) {
        return end.overlap()
                .filter(overlap -> firsts.stream()
                        .allMatch(first -> ((Change.Logged) first.kind()).place() > overlap.earlierCommit()))
                .map(overlap -> new Pause(
                        end.transaction(),
                        overlap.begunMillis(),
                        firsts.stream().mapToLong(Change::sentMillis).reduce(end.sentMillis(), Math::min)));
    }
}
