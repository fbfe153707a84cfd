package dev.shunt.sources.kafka;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells where PostgreSQL's connector may have dropped changes as it started again. The offset that it saves with a {@code BEGIN} is
 * the LSN of the commit before. If one of the transaction's changes has that very LSN, it takes all up to there for sent, and the end
 * counts only the rest. See journal/bug-debezium-drops-changes-as-it-resumes.md.
 */
final class Resumes {
    /** A run's id is a UUID of version 7, which begins with the time of its start. */
    private static final Pattern TIMED = Pattern.compile("(\\p{XDigit}{8})-(\\p{XDigit}{4})-7.*");

    /** The time in which a transaction had begun, and nothing of it had been sent. */
    record Pause(String transaction, long fromMillis, long toMillis) {
        long millis() {
            return toMillis - fromMillis;
        }

        boolean sawTheStartOf(String run) {
            Matcher timed = TIMED.matcher(run);
            long start = timed.matches() ? Long.parseLong(timed.group(1) + timed.group(2), 16) : 0;
            return fromMillis < start && start <= toMillis;
        }
    }

    /** An end does not name its run, so the longest pause in an empty transaction is kept until the next change does. */
    private Optional<Pause> unjudged;

    Resumes(Optional<Pause> unjudged) {
        this.unjudged = unjudged;
    }

    Optional<Pause> unjudged() {
        return unjudged;
    }

    /** For a complete snapshot. */
    void startOver() {
        unjudged = Optional.empty();
    }

    /**
     * The transaction that may lack changes, if any: this one, or an empty one before it.
     *
     * @param firsts this one's first change in each table that has any
     */
    Optional<String> judge(Ends.End end, List<Change> firsts) {
        Optional<Pause> own = pauseIn(end, firsts);
        if (firsts.isEmpty()) {
            unjudged = Stream.concat(
                            unjudged.stream(), own.filter(_ -> end.counts().isEmpty()).stream())
                    .max(Comparator.comparingLong(Pause::millis));
            return Optional.empty();
        }
        List<Pause> pauses = Stream.concat(unjudged.stream(), own.stream()).toList();
        unjudged = Optional.empty();
        return pauses.stream()
                .filter(pause ->
                        firsts.stream().flatMap(first -> first.run().stream()).anyMatch(pause::sawTheStartOf))
                .map(Pause::transaction)
                .findFirst();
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
