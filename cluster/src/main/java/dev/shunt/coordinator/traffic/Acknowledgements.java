package dev.shunt.coordinator.traffic;

import dev.shunt.coordinator.epoch.Slowdown;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database.Outcome;
import dev.shunt.protocol.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Acknowledges a committed write once it can be expected to show in time, as the 10 s count from then. That also slows its writer.
 *
 * <p>A bulk load may have rows unpublished for every core of the cluster, and a view
 * may bring them all to one shard. So it gets that room only while nobody has been promised anything, and what is committed
 * among its rows is acknowledged once it shows.
 */
final class Acknowledgements {
    /** Whoever writes this often never finds a bulk load's rows in the way. */
    private static final Duration WRITER_EXPECTED_FOR = Duration.ofSeconds(2);

    /** Without a deadline, it is withheld until it shows. */
    private record Withheld(
            CommitPoint point, boolean isLoad, Optional<Duration> deadline, CompletableFuture<WriteResult> answer) {}

    private final LeaderTerm term;
    private final Function<CommitPoint, Optional<Slowdown>> doubts;
    private final List<Withheld> withheld = new ArrayList<>();
    private CommitPoint promised;
    private Optional<Duration> writerSeenAt = Optional.empty();

    Acknowledgements(LeaderTerm term, Function<CommitPoint, Optional<Slowdown>> doubts) {
        this.doubts = doubts;
        this.term = term;
        promised = term.ledger().committed();
    }

    /** Whether loads may take the room of the whole cluster. */
    boolean allowBulk() {
        return !expectsAWriter() && term.ledger().latest().point().covers(promised);
    }

    /** A write that is no load has come. */
    void expectWriter() {
        writerSeenAt = Optional.of(term.loop().now());
    }

    /**
     * @param loadedRows those of loads that are unpublished, or on their way into the log
     * @param loadsWait whether more loads want room, which they get sooner if this one is promised nothing
     * @param deadline when it is acknowledged though it is still in doubt, as ingest must not stop
     */
    void sendOrWithhold(
            CommitPoint point,
            boolean isLoad,
            long loadedRows,
            boolean loadsWait,
            Duration deadline,
            CompletableFuture<WriteResult> answer) {
        boolean inBulk = loadedRows > term.limits().largeLoadRows();
        boolean untilItShows = term.limits().loadedRows() > term.limits().largeLoadRows()
                && (inBulk || (loadsWait && !expectsAWriter()));
        var acknowledgement = new Withheld(point, isLoad, Optional.of(deadline).filter(_ -> !untilItShows), answer);
        if (!mayGoUnseen(acknowledgement, term.loop().now())) {
            withheld.add(acknowledgement);
            if (term.hasEnded()) {
                abandon();
            }
        } else {
            send(acknowledgement);
        }
    }

    /** Covers all writes that have been acknowledged, also by earlier coordinators. */
    CommitPoint promised() {
        return promised;
    }

    boolean areWaiting() {
        return !withheld.isEmpty();
    }

    /** Why the oldest answer waits, unless that is only for the sake of bulk loads. */
    Optional<Slowdown> oldestWithheld() {
        return withheld.stream().findFirst().map(Withheld::point).flatMap(doubts);
    }

    void sendThoseDue() {
        if (!withheld.isEmpty()) {
            CommitPoint shown = term.ledger().latest().point();
            Duration now = term.loop().now();
            Predicate<Withheld> isDue = each -> shown.covers(each.point) || mayGoUnseen(each, now);
            List<Withheld> due = withheld.stream().filter(isDue).toList();
            withheld.removeIf(isDue);
            due.forEach(this::send);
        }
    }

    private boolean mayGoUnseen(Withheld acknowledgement, Duration now) {
        return acknowledgement
                .deadline
                .filter(deadline -> doubts.apply(acknowledgement.point).isEmpty() || now.compareTo(deadline) >= 0)
                .isPresent();
    }

    /** Their gateways ask the next coordinator, which finds them committed. */
    void abandon() {
        withheld.forEach(each -> each.answer.completeExceptionally(LeaderTerm.notCoordinator()));
        withheld.clear();
    }

    private void send(Withheld acknowledgement) {
        promised = promised.covers(acknowledgement.point) ? promised : acknowledgement.point;
        if (!acknowledgement.isLoad) {
            expectWriter();
        }
        acknowledgement.answer.complete(new WriteResult.Decided(new Outcome.Committed(acknowledgement.point)));
    }

    private boolean expectsAWriter() {
        return writerSeenAt
                .filter(at -> term.loop().since(at).compareTo(WRITER_EXPECTED_FOR) < 0)
                .isPresent();
    }
}
