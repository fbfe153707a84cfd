package dev.shunt.coordinator.migration;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Step;
import dev.shunt.planner.GraphVersion;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Frees the state that was retained for a revert, once its time is up. A new coordinator starts the time again, so no
 * clocks have to agree, and the state is only ever kept too long.
 */
public final class RetentionTimer {
    private final LeaderTerm term;
    private long version = -1;
    private Duration liveSince = Duration.ZERO;
    private boolean releasing;

    /** The migrations that ran at the last release of this version. What they use was kept, so it is tried again after them. */
    private Optional<List<Long>> releasedBeside = Optional.empty();

    public RetentionTimer(LeaderTerm term) {
        this.term = term;
    }

    public void review() {
        Journal journal = term.state().journal();
        GraphVersion live = journal.live();
        if (live.number() != version) {
            version = live.number();
            liveSince = term.loop().now();
            releasedBeside = Optional.empty();
        }
        Optional<List<Long>> running = Optional.of(
                journal.running().stream().map(each -> each.migration().id()).toList());
        if (!releasing
                && live.retainsPrior()
                && journal.swapping().isEmpty()
                && !running.equals(releasedBeside)
                && term.loop().since(liveSince).toMillis() >= live.retainMillis()) {
            releasing = true;
            long released = version;
            term.afterwards(
                    term.append(new Step.Release(released))
                            .thenAcceptAsync(
                                    verdict -> {
                                        if (verdict.applied() && released == version) {
                                            releasedBeside = running;
                                        }
                                    },
                                    term.loop()),
                    () -> releasing = false);
        }
    }
}
