package dev.shunt.coordinator.term;

import dev.shunt.change.Timeline.Kind;
import dev.shunt.change.Timeline.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Gathers the spans of one change, but for its backfills. Safe from any thread. */
public final class Spans {
    /** Of each kind, as the ledger keeps them. */
    static final int MOST = 40;

    private static final long NO_GAP_MILLIS = 10;

    private final LongSupplier clock;
    private final List<Span> all = new ArrayList<>();

    public Spans(LongSupplier wallMillis) {
        clock = wallMillis;
    }

    public <T> T time(Kind kind, Supplier<T> work) {
        long start = clock.getAsLong();
        try {
            return work.get();
        } finally {
            endNow(kind, start);
        }
    }

    /** Until the future is completed. */
    public <T> CompletableFuture<T> timeAsync(Kind kind, Supplier<CompletableFuture<T>> work) {
        long start = clock.getAsLong();
        return work.get().whenComplete((_, _) -> endNow(kind, start));
    }

    public void endNow(Kind kind, long startedAtMillis) {
        add(new Span(kind, startedAtMillis, Math.max(0, clock.getAsLong() - startedAtMillis), Optional.empty()));
    }

    /** It prolongs the last span of its kind if the two nearly meet. Once there are too many, that gains only its length. */
    synchronized void add(Span span) {
        List<Span> like =
                all.stream().filter(each -> each.kind() == span.kind()).toList();
        if (!like.isEmpty() && nearlyMeet(like.getLast(), span)) {
            Span last = like.getLast();
            replace(
                    last,
                    Math.min(last.startedAtMillis(), span.startedAtMillis()),
                    Math.max(last.endMillis(), span.endMillis()));
        } else if (like.size() >= MOST) {
            replace(
                    like.getLast(),
                    like.getLast().startedAtMillis(),
                    like.getLast().endMillis() + span.millis());
        } else if (span.millis() > 0) {
            all.add(span);
        }
    }

    private static boolean nearlyMeet(Span one, Span other) {
        return Math.max(one.startedAtMillis(), other.startedAtMillis()) - Math.min(one.endMillis(), other.endMillis())
                <= NO_GAP_MILLIS;
    }

    private void replace(Span span, long startMillis, long endMillis) {
        all.set(all.lastIndexOf(span), new Span(span.kind(), startMillis, endMillis - startMillis, Optional.empty()));
    }

    synchronized List<Span> all() {
        return List.copyOf(all);
    }
}
