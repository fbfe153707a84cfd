package dev.shunt.coordinator.traffic;

import dev.shunt.coordinator.term.LagMeter;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.protocol.ToCoordinator.Frontier;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps a read from lacking an overdue write in silence. It waits a moment for the write, and then says how late it is. Only the first
 * reads of a stall wait, so a long one does not slow all readers.
 */
final class LateReads {
    /** The rest of the 10 s is for the answer's way to its reader. */
    private static final double OVERDUE_SECONDS = 9;

    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final LeaderTerm term;
    private final LagMeter lag;
    private double seconds;
    private Optional<Duration> firstHeldAt = Optional.empty();

    LateReads(LeaderTerm term, Supplier<CommitPoint> acknowledged) {
        this.term = term;
        lag = new LagMeter(term, acknowledged, term.ledger()::latest);
    }

    /** Must come before the frontier is taken, as the log moves on meanwhile. */
    void review() {
        seconds = lag.seconds();
        if (seconds <= OVERDUE_SECONDS) {
            firstHeldAt = Optional.empty();
        }
    }

    /** Empty while the read is to wait. */
    Optional<Frontier> admit(Frontier frontier) {
        if (seconds <= OVERDUE_SECONDS) {
            return Optional.of(frontier);
        }
        firstHeldAt = firstHeldAt.or(() -> Optional.of(term.loop().now()));
        return firstHeldAt
                .filter(since -> term.loop().since(since).compareTo(PATIENCE) >= 0)
                .map(_ -> term.shape().featureLevel() < 7 ? frontier : frontier.lateBy((long) seconds));
    }
}
