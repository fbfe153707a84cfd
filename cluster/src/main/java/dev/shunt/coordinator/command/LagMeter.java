package dev.shunt.coordinator.command;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.protocol.Publication;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/** Remembers when the writes that are not yet published were committed. */
final class LagMeter {
    /** Bounds the marks, however many writes wait. */
    private static final Duration GRAIN = Duration.ofMillis(20);

    /** The writes up to {@code end} that no earlier mark has came no earlier than {@code at}. */
    private record Mark(Duration at, CommitPoint end) {}

    private final LeaderTerm term;
    private final Supplier<Publication> readable;
    private final Deque<Mark> marks = new ArrayDeque<>();

    LagMeter(LeaderTerm term, Supplier<Publication> readable) {
        this.readable = readable;
        this.term = term;
        // Writes that an earlier coordinator left unpublished have waited through the time without one.
        term.ledger().earliestCommitAfter(readable.get().point()).ifPresent(millis -> {
            Duration waited = Duration.ofMillis(Math.max(0, term.loop().wallMillis() - millis));
            marks.add(new Mark(term.loop().now().minus(waited), term.ledger().committed()));
        });
    }

    void review() {
        CommitPoint committed = term.ledger().committed();
        if (marks.isEmpty() || !marks.getLast().end.covers(committed)) {
            boolean recent =
                    !marks.isEmpty() && term.loop().since(marks.getLast().at).compareTo(GRAIN) < 0;
            marks.add(new Mark(recent ? marks.removeLast().at : term.loop().now(), committed));
        }
        while (!marks.isEmpty() && readable.get().point().covers(marks.getFirst().end)) {
            marks.removeFirst();
        }
    }

    double seconds() {
        review();
        return marks.isEmpty() ? 0 : term.loop().since(marks.getFirst().at).toMillis() / 1000.0;
    }
}
