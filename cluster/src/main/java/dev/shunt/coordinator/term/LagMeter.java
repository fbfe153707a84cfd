package dev.shunt.coordinator.term;

import dev.shunt.database.CommitPoint;
import dev.shunt.protocol.Publication;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/** Remembers when the writes that are not yet published were committed, or acknowledged. */
public final class LagMeter {
    /** Bounds the marks, however many writes wait. */
    private static final Duration GRAIN = Duration.ofMillis(20);

    /** The writes up to {@code end} that no earlier mark has came no earlier than {@code at}. */
    private record Mark(Duration at, CommitPoint end) {}

    private final LeaderTerm term;
    private final Supplier<CommitPoint> written;
    private final Supplier<Publication> readable;
    private final Deque<Mark> marks = new ArrayDeque<>();

    public LagMeter(LeaderTerm term, Supplier<CommitPoint> written, Supplier<Publication> readable) {
        this.written = written;
        this.readable = readable;
        this.term = term;
        // Writes that an earlier coordinator left unpublished have waited through the time without one.
        term.ledger().earliestCommitAfter(readable.get().point()).ifPresent(millis -> {
            Duration waited = Duration.ofMillis(Math.max(0, term.loop().wallMillis() - millis));
            marks.add(new Mark(term.loop().now().minus(waited), term.ledger().committed()));
        });
    }

    public void review() {
        CommitPoint end = written.get();
        if (marks.isEmpty() || !marks.getLast().end.covers(end)) {
            boolean recent =
                    !marks.isEmpty() && term.loop().since(marks.getLast().at).compareTo(GRAIN) < 0;
            marks.add(new Mark(recent ? marks.removeLast().at : term.loop().now(), end));
        }
        while (!marks.isEmpty() && readable.get().point().covers(marks.getFirst().end)) {
            marks.removeFirst();
        }
    }

    public double seconds() {
        review();
        return marks.isEmpty() ? 0 : term.loop().since(marks.getFirst().at).toMillis() / 1000.0;
    }
}
