package dev.shunt.coordinator.epoch;

import dev.shunt.change.Phase;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.PlanId;
import dev.shunt.database.CommitPoint;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Verdict;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says which writes a migration's hidden state is to miss, once one has been too much for it. Any choice gives right rows, so none is
 * logged, and a new coordinator learns it anew. See journal/catching-up-after-a-heavy-write.md.
 */
final class CatchUps {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUps.class);

    /** Heavy writes that are no further apart than this are taken for a series. */
    private static final Duration SERIES = Duration.ofMinutes(2);

    private static final Duration OUTPACED_FOR = Duration.ofMinutes(1);

    /** A hold may last for weeks, and each time that it has caught up, the next heavy write costs all shards a replay. */
    private static final Duration FIRST_REST = Duration.ofMillis(500);

    private static final int MOST_DOUBLINGS = 6;

    /**
     * @param logEnd no earlier than the heavy write
     * @param earlier how many of its series came before it
     */
    private record Overrun(CommitPoint logEnd, Duration at, int earlier, Duration rest) {}

    private final LeaderTerm term;
    private final Map<PlanId, Overrun> latest = new HashMap<>();

    CatchUps(LeaderTerm term) {
        this.term = term;
    }

    /** The cluster's own rebuild may not: its view would only be set aside again, and must not hold up the others each time. */
    boolean mayFallBehind(RunningMigration running) {
        return running.canBeRequeued() && term.shape().featureLevel() >= 5;
    }

    /** Call it between generations. {@code reason} completes the word "because". */
    CompletableFuture<Verdict> fallBehind(RunningMigration running, String reason) {
        long id = running.migration().id();
        int earlier = latestOf(running)
                .filter(last -> isWithin(last, SERIES))
                .map(last -> last.earlier + 1)
                .orElse(0);
        Duration rest = running.phase() == Phase.HELD
                ? FIRST_REST.multipliedBy(1L << Math.min(earlier, MOST_DOUBLINGS))
                : Duration.ZERO;
        latest.put(
                PlanId.of(running),
                new Overrun(term.ledger().committed(), term.loop().now(), earlier, rest));
        LOG.warn("migration {} falls behind, and will catch up in the background, because {}", id, reason);
        return term.append(new Step.FallBehind(id));
    }

    boolean hasFallenBehind(RunningMigration running) {
        return latestOf(running).isPresent();
    }

    /** Whether it must not begin to catch up in an epoch that starts at this point. */
    boolean standsStillAt(RunningMigration running, CommitPoint point) {
        return latestOf(running)
                .filter(last -> !point.covers(last.logEnd) || isWithin(last, last.rest))
                .isPresent();
    }

    /** Whether it is to miss all writes. A heavy one is known only by its failed epoch, and many of those would leave no time to build. */
    boolean isOutpaced(RunningMigration running) {
        return latestOf(running)
                .filter(last -> last.earlier > 0 && isWithin(last, OUTPACED_FOR))
                .isPresent();
    }

    /** Ends a hold's rest. */
    void hurry(RunningMigration hold) {
        latest.computeIfPresent(
                PlanId.of(hold), (_, last) -> new Overrun(last.logEnd, last.at, last.earlier, Duration.ZERO));
    }

    void review() {
        latest.keySet()
                .removeIf(
                        plan -> term.state().journal().running(plan.migration()).isEmpty());
    }

    private Optional<Overrun> latestOf(RunningMigration running) {
        return running.isUndoing() ? Optional.empty() : Optional.ofNullable(latest.get(PlanId.of(running)));
    }

    private boolean isWithin(Overrun overrun, Duration time) {
        return term.loop().since(overrun.at).compareTo(time) < 0;
    }
}
