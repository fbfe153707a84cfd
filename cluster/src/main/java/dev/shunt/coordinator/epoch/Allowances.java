package dev.shunt.coordinator.epoch;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.WorkLimit;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Limits the time of an epoch with a transaction that is larger than any which has shown in time. Other epochs have no such limit:
 * if they are slow, the machines are, and setting views aside would only add to their work.
 */
final class Allowances {
    /**
     * @param tables those of the untried transactions
     * @param isLast whether an earlier try has used its allowance up
     */
    record Allowance(Duration time, List<StoreId> tables, boolean isLast, CommitPoint until, Duration grantedAt) {}

    private final LeaderTerm term;
    private Optional<Allowance> current = Optional.empty();
    private CommitPoint usedUpAt = CommitPoint.START;

    Allowances(LeaderTerm term) {
        this.term = term;
    }

    /** For an epoch that starts now. A replay after a fault may be slow for many reasons. */
    Optional<Duration> grant(List<StoreId> untried, CommitPoint until, boolean isReplay) {
        boolean again = !term.ledger().latest().point().covers(usedUpAt);
        Duration time = again ? WorkLimit.ALLOWANCE.dividedBy(4) : WorkLimit.ALLOWANCE;
        current = untried.isEmpty() || (isReplay && !again)
                ? Optional.empty()
                : Optional.of(
                        new Allowance(time, untried, again, until, term.loop().now()));
        return current.map(Allowance::time);
    }

    /** The epoch has passed some limit. Gives its allowance if that is used up, so that there is no time to try it in parts. */
    Optional<Allowance> overran() {
        Optional<Allowance> usedUp =
                current.filter(given -> term.loop().since(given.grantedAt).compareTo(given.time) >= 0);
        usedUp.ifPresent(given -> usedUpAt = given.until);
        return usedUp;
    }
}
