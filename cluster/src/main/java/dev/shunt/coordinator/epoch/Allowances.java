package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.engine.guard.WorkLimit;
import dev.shunt.ledger.Stretch;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Gives an epoch's writes one allowance of time, which all their tries and parts share. It is spent by the nodes' own clocks, which stand
 * still while a node is paused, or waits for a core or a disk. See journal/one-deadline.md.
 */
final class Allowances {
    /** Steady traffic slows its writers instead, so what the write window has let in is allowed for, so many times. */
    private static final double TIMES_THE_PRICE = 2;

    /** A thousand rows of which nothing is known get the longest allowance. */
    private static final double SECONDS_FOR_AN_UNPRICED_ROW = 0.004;

    /** However little is left, a try needs some time for the stores that are not to blame. */
    private static final Duration LEAST = Duration.ofMillis(750);

    /** For the writes up to a point. */
    private static final class Allowance {
        final CommitPoint until;
        final Duration grantedAt;
        final Duration time;
        final boolean isUntried;
        Duration spent = Duration.ZERO;
        boolean hasFailed;
        boolean hasBlamed;

        Allowance(CommitPoint until, Duration grantedAt, Duration time, boolean isUntried) {
            this.isUntried = isUntried;
            this.until = until;
            this.grantedAt = grantedAt;
            this.time = time;
        }
    }

    private final LeaderTerm term;
    private Optional<Allowance> current = Optional.empty();
    private Duration ofRunningEpoch = Duration.ZERO;

    Allowances(LeaderTerm term) {
        this.term = term;
    }

    /** For an epoch that starts now. A replay after a fault may be slow for many reasons, and so gets none for a first try. */
    Optional<Duration> grant(CommitPoint from, Stretch writes, WriteWindow.Forecast forecast, boolean isReplay) {
        ofRunningEpoch = Duration.ZERO;
        CommitPoint published = term.ledger().latest().point();
        current = current.filter(given -> given.hasFailed && !from.covers(given.until));
        // Older nodes would count a pause against the stores.
        boolean isTimed = forecast.isUntried() || term.shape().featureLevel() >= WorkLimit.DEADLINE_LEVEL;
        if (current.isPresent()) {
            Duration least = forecast.isUntried()
                    ? LEAST
                    : LEAST.plus(seconds(Math.min(forecast.seconds(), WindowFill.EPOCH_SECONDS)));
            return current.filter(_ -> isTimed && from.covers(published))
                    .map(given -> Collections.max(List.of(least, given.time.minus(given.spent))));
        }
        if (isTimed && !isReplay) {
            // A large load's parts are cut by their cost, which the window does not know.
            Duration time = writes.largeLoadRows() > 0 ? WorkLimit.LONGEST_ALLOWANCE : timeFor(forecast);
            current = Optional.of(new Allowance(forecast.end(), term.loop().now(), time, forecast.isUntried()));
        }
        return current.map(given -> given.time);
    }

    private static Duration timeFor(WriteWindow.Forecast forecast) {
        Duration time = WorkLimit.ALLOWANCE.plus(
                seconds(TIMES_THE_PRICE * forecast.seconds() + SECONDS_FOR_AN_UNPRICED_ROW * forecast.unpricedRows()));
        return forecast.isUntried() || time.compareTo(WorkLimit.LONGEST_ALLOWANCE) > 0
                ? WorkLimit.LONGEST_ALLOWANCE
                : time;
    }

    /** What the running epoch has cost so far, or in the end. */
    void epochHasCost(EpochCost cost) {
        Duration now = Collections.max(List.of(ofRunningEpoch, seconds(cost.ownSeconds())));
        current.ifPresent(given -> given.spent = given.spent.plus(now.minus(ofRunningEpoch)));
        ofRunningEpoch = now;
    }

    /** The running epoch's writes have passed some limit, so their next try gets what is left. */
    void overran() {
        current.ifPresent(given -> given.hasFailed = true);
    }

    /** Some stores take the blame for that. */
    void blamed() {
        current.ifPresent(given -> given.hasBlamed = true);
    }

    /** Whether all that has been tried could be done again. For writes that are untried, or have proved costly, the wall clock counts too. */
    boolean hasTimeForParts() {
        return current.map(given -> {
                    Duration twice = given.spent.multipliedBy(2);
                    boolean isSuspect = given.isUntried || twice.compareTo(WorkLimit.ALLOWANCE) > 0;
                    return twice.compareTo(given.time) <= 0 && !(isSuspect && isOverdue(given));
                })
                .orElse(true);
    }

    /** Whether the parts of a failed epoch have used it up. */
    boolean isSpent() {
        return current.filter(given -> given.hasFailed && given.spent.compareTo(given.time) >= 0)
                .isPresent();
    }

    /** Whether the writes are known to be heavy, and no time is left to find their stores one by one. Each try takes barriers and a log entry too. */
    boolean isLastTry() {
        return current.filter(given -> given.hasBlamed && (isSpent() || isOverdue(given)))
                .isPresent();
    }

    private boolean isOverdue(Allowance given) {
        return term.loop().since(given.grantedAt).compareTo(given.time) >= 0;
    }

    private static Duration seconds(double seconds) {
        return Duration.ofNanos((long) (seconds * 1e9));
    }
}
