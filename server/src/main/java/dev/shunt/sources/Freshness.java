package dev.shunt.sources;

import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.database.StaleTable.Outlook;
import dev.shunt.sources.sink.ReaderActivity;
import dev.shunt.sources.sink.SourceRecord;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Whether a source is level with its origin, and if not, whether that is worth waiting for. */
final class Freshness {
    /** It counts from when the trouble began, so that a long outage does not make each statement wait. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** @param trouble completes the words "the source" */
    record Lapse(Outlook outlook, String trouble) {
        static final Lapse STARTING = new Lapse(Outlook.PASSING, "is starting");
    }

    private final LongSupplier millis;
    private final LongSupplier nanos;

    private long runBeganAtMillis;
    private boolean hasCaughtUp;
    /** A run that tries again at once will most likely stop at the same record, so the stop holds until one has caught up. */
    private boolean hasStopped;

    /** When it was last level, or else got a fresh start: on a new coordinator, or by a command. */
    private long waitedSinceNanos;

    Freshness(LongSupplier millis, LongSupplier nanos) {
        this.millis = millis;
        this.nanos = nanos;
        runBegins(true);
    }

    synchronized void runBegins(boolean isFreshStart) {
        runBeganAtMillis = millis.getAsLong();
        hasCaughtUp = false;
        if (isFreshStart) {
            hasStopped = false;
            waitedSinceNanos = nanos.getAsLong();
        }
    }

    synchronized void note(ReaderActivity activity) {
        long now = millis.getAsLong();
        // The clock may have been set back.
        runBeganAtMillis = Math.min(runBeganAtMillis, now);
        hasCaughtUp = activity.state() == State.STREAMING && activity.currentAtMillis() >= runBeganAtMillis;
        hasStopped = activity.state() == State.STOPPED || (hasStopped && !hasCaughtUp);
        if (hasCaughtUp && !isLate(now - activity.currentAtMillis())) {
            waitedSinceNanos = nanos.getAsLong();
        }
    }

    /** @param isRedefined whether a command has changed the record since the last run began */
    synchronized Optional<Lapse> lapse(SourceRecord record, boolean isRedefined, State state, long lagMillis) {
        Duration waited = Duration.ofNanos(isRedefined ? 0 : nanos.getAsLong() - waitedSinceNanos);
        Outlook outlook = waited.compareTo(PATIENCE) < 0 ? Outlook.PASSING : Outlook.LASTING;
        // A loss is in the log, so the next coordinator knows of it before its own run has begun.
        return switch (record.loss().isPresent() ? State.STOPPED : state) {
            case REMOVED -> Optional.empty();
            case STOPPED -> Optional.of(new Lapse(Outlook.LASTING, "has stopped"));
            case RETRYING -> Optional.of(new Lapse(outlook, "is retrying"));
            case COPYING -> Optional.of(new Lapse(outlook, "is copying"));
            case STARTING, STREAMING -> {
                if (record.wasReset()) {
                    yield Optional.of(new Lapse(outlook, "was reset"));
                } else if (state == State.STARTING && record.hasUnprovenEdit()) {
                    yield Optional.of(new Lapse(outlook, "must read an edited table again"));
                } else if (hasStopped && !isRedefined) {
                    yield Optional.of(new Lapse(outlook, "has stopped, and is trying again"));
                } else if (isLate(lagMillis)) {
                    yield Optional.of(new Lapse(outlook, "is behind its origin"));
                } else if (state == State.STARTING && isLate(waited.toMillis())) {
                    // The log may have a copy that cannot be read yet, of which the lag says nothing.
                    yield Optional.of(new Lapse(outlook, "is starting"));
                }
                yield Optional.of(new Lapse(Outlook.RESUMING, "is starting"))
                        .filter(_ -> state == State.STARTING || !hasCaughtUp);
            }
        };
    }

    private static boolean isLate(long lagMillis) {
        return lagMillis > SourceStatus.FRESH_SECONDS * 1000;
    }
}
