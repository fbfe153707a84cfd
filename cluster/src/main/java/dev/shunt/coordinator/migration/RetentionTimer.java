package dev.shunt.coordinator.migration;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Step;
import dev.shunt.planner.GraphVersion;
import java.time.Duration;

/**
 * Frees the state that was retained for a revert, once its time is up. A new coordinator starts the time again, so no
 * clocks have to agree, and the state is only ever kept too long.
 */
public final class RetentionTimer {
    private final LeaderTerm term;
    private long version = -1;
    private Duration liveSince = Duration.ZERO;
    private boolean releasing;

    public RetentionTimer(LeaderTerm term) {
        this.term = term;
    }

    public void review() {
        Journal journal = term.state().journal();
        GraphVersion live = journal.live();
        if (live.number() != version) {
            version = live.number();
            liveSince = term.loop().now();
        }
        if (!releasing
                && live.retainsPrior()
                && journal.running().isEmpty()
                && term.loop().since(liveSince).toMillis() >= live.retainMillis()) {
            releasing = true;
            term.afterwards(term.append(new Step.Release(version)), () -> releasing = false);
        }
    }
}
