package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells a snapshot that has all rows from one that a signal has asked for, which may have any part of them. Their records are alike,
 * so it goes by the connector's settings, and by whether the connector had been streaming.
 */
final class Snapshots {
    /** The origin's clock is read a little before the rows of a snapshot that interrupts the stream. */
    private static final long READING_MILLIS = 1_000;

    /**
     * @param complete the last snapshot that replaced the rows, or nothing, and {@code sentMillis} when its first record was sent
     * @param partial the last that did not
     * @param overlapMillis by the origin's clock, up to when a change may create a row that a snapshot has brought already
     * @param run the connector's, as of the last record
     * @param lastSentMillis when the last end or snapshot that has landed was sent
     */
    record Seen(
            String complete,
            long sentMillis,
            String partial,
            long overlapMillis,
            String run,
            long lastSentMillis,
            Watched watched) {
        static final Seen NONE = new Seen("", 0, "", 0, "", 0, new Watched("", 0));
    }

    /** Up to this time the connector's other topics hold no complete snapshot that was missed, and this was its run then. */
    record Watched(String run, long millis) {
        boolean isFollowedByTheRunOf(Change change) {
            return change.sentMillis() > millis
                    && change.run().filter(other -> !other.equals(run)).isPresent();
        }
    }

    private final Map<String, String> settings;
    private String complete;
    private long sentMillis;
    private String partial;
    private long overlapMillis;
    private String run;
    private long lastSentMillis;
    private Watched watched;
    private boolean wasFoundLate;
    /** Those that were sent up to then were judged by an earlier run. */
    private final long judgedMillis;

    Snapshots(Map<String, String> settings, Seen seen) {
        this.settings = settings;
        complete = seen.complete;
        sentMillis = seen.sentMillis;
        partial = seen.partial;
        overlapMillis = seen.overlapMillis;
        run = seen.run;
        lastSentMillis = seen.lastSentMillis;
        watched = seen.watched;
        judgedMillis = seen.lastSentMillis;
    }

    Seen seen() {
        return new Seen(complete, sentMillis, partial, overlapMillis, run, lastSentMillis, watched);
    }

    Watched watched() {
        return watched;
    }

    /** No complete snapshot that was missed lies before this change. */
    void noteWatched(Change change) {
        if (change.sentMillis() > watched.millis) {
            watched = new Watched(change.run().orElse(watched.run), change.sentMillis());
        }
    }

    /** Whether an end that was sent after the last complete one began has landed already. */
    boolean wasFoundLate() {
        return wasFoundLate;
    }

    /** Whether the connector is known to have got past its first snapshot. */
    boolean hasBegun() {
        return lastSentMillis > 0;
    }

    /** When the last complete one began. */
    long sentMillis() {
        return sentMillis;
    }

    boolean isOfLastComplete(Change change) {
        return change.kind() instanceof Change.SnapshotRow row && row.snapshot().equals(complete);
    }

    /** Whether this is the row of a snapshot that has yet to be judged. */
    boolean isNew(Change change) {
        return change.kind() instanceof Change.SnapshotRow row
                && !row.snapshot().equals(complete)
                && !row.snapshot().equals(partial)
                && change.sentMillis() > Math.max(sentMillis, judgedMillis);
    }

    /** Judges a snapshot by its first row. True if it is complete. */
    boolean begin(Change first) {
        String id = ((Change.SnapshotRow) first.kind()).snapshot();
        boolean isComplete = isComplete(first);
        if (isComplete) {
            complete = id;
            sentMillis = first.sentMillis();
            wasFoundLate = lastSentMillis > sentMillis;
            noteWatched(first);
            note(first);
        } else {
            partial = id;
        }
        return isComplete;
    }

    void note(Change change) {
        change.run().ifPresent(last -> run = last);
        if (change.run().orElse("").equals(watched.run)) {
            noteWatched(change);
        }
        if (change.kind() instanceof Change.SnapshotRow) {
            overlapMillis =
                    Math.max(overlapMillis, change.writtenMillis() + (isOfLastComplete(change) ? 0 : READING_MILLIS));
            noteSent(change.sentMillis());
        }
    }

    /** For rows that are taken to be right, whichever snapshots there have been. */
    void adopt() {
        noteSent(1);
        watched = new Watched("", System.currentTimeMillis());
    }

    void noteSent(long millis) {
        lastSentMillis = Math.max(lastSentMillis, millis);
    }

    boolean mayHaveRowOf(Change creation) {
        return creation.writtenMillis() <= overlapMillis;
    }

    /** Whether a complete one has all rows of this topic's table. */
    boolean covers(String topic) {
        String table = topic.substring(
                Math.min(topic.length(), settings.get("topic.prefix").length() + 1));
        return listed("snapshot.select.statement.overrides").noneMatch(table::equalsIgnoreCase)
                && (listed("snapshot.include.collection.list").findAny().isEmpty()
                        || listed("snapshot.include.collection.list")
                                .anyMatch(pattern -> Pattern.compile(pattern, Pattern.CASE_INSENSITIVE)
                                        .matcher(table)
                                        .matches()));
    }

    boolean takesSignals() {
        return listed("signal.data.collection").findAny().isPresent()
                || listed("signal.enabled.channels").anyMatch(channel -> !channel.equals("source"));
    }

    boolean isComplete(Change first) {
        if (first.run().filter(run::equals).isPresent()) {
            return false;
        } else if (!takesSignals() || first.source().path("sequence").asText().startsWith("[null")) {
            return true;
        } else if (first.source().has("lsn") && listed("snapshot.mode").allMatch("initial"::equalsIgnoreCase)) {
            // It knows of an earlier commit, so it has its offsets, and only a signal makes it take another.
            return false;
        } else if (!hasBegun()) {
            return true;
        }
        throw Halt.stopped(("nothing tells whether the snapshot at %s has all rows, as the connector takes signals;"
                        + " unset signal.data.collection and signal.enabled.channels until it has landed, but if a signal"
                        + " asked for it, have the connector take a complete one first, and run shunt reset-source")
                .formatted(RowWriter.placeOf(first.record())));
    }

    private Stream<String> listed(String setting) {
        return Optional.ofNullable(settings.get(setting)).stream()
                .flatMap(list -> Arrays.stream(list.split(",")))
                .map(String::strip)
                .filter(item -> !item.isEmpty());
    }
}
