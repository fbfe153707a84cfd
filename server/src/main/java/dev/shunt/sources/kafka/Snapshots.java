package dev.shunt.sources.kafka;

import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The connector's snapshots, in their order. It tells one that has all rows from one that a signal has asked for, which may have any
 * part of them. Their records and notifications are alike, so it goes by the connector's settings, and by whether that had been streaming.
 */
final class Snapshots {
    /** The origin's clock is read a little before the rows of a snapshot that interrupts the stream. */
    private static final long READING_MILLIS = 1_000;

    enum Extent {
        COMPLETE,
        PARTIAL,
        UNKNOWN
    }

    /**
     * @param complete the last snapshot that replaced the rows
     * @param judgedMillis by the connector's clock, the end of the last of any kind that has been begun here
     * @param overlapMillis by the origin's clock, up to when a change may create a row that a snapshot has brought already
     * @param run the connector's, as of the last record
     * @param heardMillis see {@link Notifications#heardMillis}
     */
    record Seen(
            Optional<SnapshotReport.Span> complete,
            long judgedMillis,
            long overlapMillis,
            String run,
            long heardMillis) {
        static final Seen NONE = new Seen(Optional.empty(), 0, 0, "", 0);
    }

    private final Map<String, String> settings;
    private final Collection<String> followed;
    private final Notifications notifications;
    private Optional<SnapshotReport.Span> complete;
    private long judgedMillis;
    private long overlapMillis;
    private String run;

    /** @param followed the topics of the source's tables */
    Snapshots(Map<String, String> settings, Collection<String> followed, Notifications notifications, Seen seen) {
        this.settings = settings;
        this.followed = followed;
        this.notifications = notifications;
        complete = seen.complete;
        judgedMillis = seen.judgedMillis;
        overlapMillis = seen.overlapMillis;
        run = seen.run;
    }

    Seen seen() {
        return new Seen(complete, judgedMillis, overlapMillis, run, notifications.heardMillis());
    }

    /** The first that has not been begun here. */
    Optional<SnapshotReport> next() {
        return notifications.firstAfter(judgedMillis);
    }

    /** Empty if there has been none, or its notifications have expired. */
    Optional<SnapshotReport> lastComplete() {
        return complete.flatMap(notifications::reportOf);
    }

    boolean hasCompleteSince(long millis) {
        return complete.filter(span -> span.fromMillis() > millis).isPresent();
    }

    /** Whether another began between the last complete one and a record that was sent then. */
    boolean hasPartialBefore(long sentMillis) {
        return complete.flatMap(span -> notifications.firstAfter(span.toMillis()))
                .filter(report -> report.span().sentMillis() <= sentMillis)
                .isPresent();
    }

    /** When the last complete one began, or 0. */
    long sentMillis() {
        return complete.map(SnapshotReport.Span::sentMillis).orElse(0L);
    }

    boolean isOfLastComplete(Change change) {
        return complete.isPresent() && complete.get().holds(change);
    }

    /** Whether this is a row of the {@link #next} snapshot or a later one. */
    boolean isAhead(Change change) {
        return change.kind() instanceof Change.SnapshotRow(long readMillis)
                && next().filter(report -> report.span().fromMillis() <= readMillis)
                        .isPresent();
    }

    /** Whether a notification that was sent before this has yet to come. Each run of the connector begins with one. */
    boolean isUnannounced(Change change) {
        long heard = notifications.heardMillis();
        if (change.kind() instanceof Change.SnapshotRow(long readMillis)) {
            return readMillis > heard && !isAhead(change);
        }
        return change.run()
                .filter(other -> !other.equals(run) && Change.startOf(other) > heard)
                .isPresent();
    }

    /** For a record that is neither {@link #isAhead} nor {@link #isUnannounced}: whether its snapshot has no notifications. */
    boolean isUncounted(Change change) {
        return change.kind() instanceof Change.SnapshotRow(long readMillis) && readMillis > judgedMillis;
    }

    /** @param row one of its own, if any is at hand */
    Extent extentOf(SnapshotReport report, Optional<Change> row) {
        if (row.isPresent()) {
            return extentBy(row.get());
        } else if (!takesSignals()) {
            return Extent.COMPLETE;
        } else if (followed.stream().anyMatch(topic -> report.rows().getOrDefault(topic, 0L) > 0)) {
            return complete.isEmpty() && run.isEmpty() ? Extent.COMPLETE : Extent.UNKNOWN;
        }
        // If it is not, the source stops all the same rather than delete a row for it.
        return report.rows().keySet().containsAll(followed) ? Extent.COMPLETE : Extent.PARTIAL;
    }

    void begin(SnapshotReport report, Extent extent) {
        judgedMillis = report.span().toMillis();
        if (extent == Extent.COMPLETE) {
            complete = Optional.of(report.span());
        }
    }

    void note(Change change) {
        change.run().ifPresent(last -> run = last);
        if (change.kind() instanceof Change.SnapshotRow) {
            overlapMillis =
                    Math.max(overlapMillis, change.writtenMillis() + (isOfLastComplete(change) ? 0 : READING_MILLIS));
        }
    }

    boolean mayHaveRowOf(Change creation) {
        return creation.writtenMillis() <= overlapMillis;
    }

    private Extent extentBy(Change row) {
        if (row.run().filter(run::equals).isPresent()) {
            return Extent.PARTIAL;
        } else if (row.source().has("lsn")) {
            // If it knows of an earlier commit, it has its offsets, and only a signal makes it take another.
            return row.source().path("sequence").asText().startsWith("[null") ? Extent.COMPLETE : Extent.PARTIAL;
        }
        return !takesSignals() || run.isEmpty() ? Extent.COMPLETE : Extent.UNKNOWN;
    }

    private boolean takesSignals() {
        return listed("signal.data.collection").findAny().isPresent()
                || listed("signal.enabled.channels").anyMatch(channel -> !channel.equals("source"));
    }

    private Stream<String> listed(String setting) {
        return Optional.ofNullable(settings.get(setting)).stream()
                .flatMap(list -> Arrays.stream(list.split(",")))
                .map(String::strip)
                .filter(item -> !item.isEmpty());
    }
}
