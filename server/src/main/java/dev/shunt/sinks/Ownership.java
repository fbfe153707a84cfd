package dev.shunt.sinks;

import dev.shunt.sources.sink.Halt;
import java.time.Duration;
import java.util.Optional;

/**
 * Decides whether a sink may write its topic. It may if the topic's {@link Note} is its own, if the topic has neither a note nor
 * a record, or once after {@code shunt reset-sink}.
 */
final class Ownership {
    /** The ledger does not say whether a reset has been carried out, so a new coordinator honours only a recent one. */
    private static final Duration RESET_OUTLASTS_A_FAILOVER = Duration.ofMinutes(5);

    private final String graphId;
    private final String sink;
    private final long resetAtMillis;
    private boolean isResetDue;

    Ownership(String graphId, String sink, long resetAtMillis, long nowMillis) {
        this.graphId = graphId;
        this.sink = sink;
        this.resetAtMillis = resetAtMillis;
        isResetDue = nowMillis - resetAtMillis < RESET_OUTLASTS_A_FAILOVER.toMillis();
    }

    /** Stops the sink if the note is another's. A reset takes nothing from a sink that has claimed the topic since. */
    void requireNoOtherOwner(Optional<Note> note, String form) {
        if (note.isEmpty() || isOwn(note.get(), form)) {
            return;
        }
        Optional<Note.Claim> claim = note.get().claim();
        if (!isResetDue
                || claim.filter(other -> other.atMillis() >= resetAtMillis).isPresent()) {
            throw stop(claim.map(other -> "its topic belongs to the sink %s of %s cluster"
                            .formatted(other.sink(), other.graphId().equals(graphId) ? "this" : "another"))
                    .orElse("its topic was written by another sink, or from another view"));
        }
    }

    /** For a topic that has records and no note. */
    void requireReset() {
        if (!isResetDue) {
            throw stop("its topic already holds records");
        }
    }

    /** For a topic of several partitions whose keys have another schema or format. */
    void requireResetForOtherKeys() {
        if (!isResetDue) {
            throw stop(
                    "its keys have another schema or format than those in its topic, and with several partitions a consumer that"
                            + " decodes keys could take an old key's tombstone for the new row's");
        }
    }

    /** For the notes of a run that found this one. */
    Note.Claim claim(Optional<Note> note, String form, String topicId, int partitions, long nowMillis) {
        Optional<Note.Claim> last = note.flatMap(Note::claim);
        return new Note.Claim(
                graphId,
                sink,
                topicId,
                last.map(Note.Claim::partitions).orElse(partitions),
                last.filter(_ -> isOwn(note.orElseThrow(), form))
                        .map(Note.Claim::atMillis)
                        .orElse(Math.max(nowMillis, resetAtMillis)));
    }

    /** A note of its own has been committed. */
    void claimed() {
        isResetDue = false;
    }

    /** A sink that has only a new name has the same form. A note's goes on with the ids of its schemas, if it has any. */
    private boolean isOwn(Note note, String form) {
        return note.form().startsWith(form)
                || note.claim()
                        .filter(claim ->
                                claim.graphId().equals(graphId) && claim.sink().equals(sink))
                        .isPresent();
    }

    private Halt stop(String why) {
        return Halt.stopped(
                "%s; name an empty topic, or run shunt reset-sink %s to replace all that it holds with the view's rows"
                        .formatted(why, sink));
    }
}
