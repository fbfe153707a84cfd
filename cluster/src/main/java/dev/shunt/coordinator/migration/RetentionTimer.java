package dev.shunt.coordinator.migration;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.planner.GraphVersion;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Frees the state that was retained for a revert, once its time is up or it is in the way. A new coordinator starts the time
 * again, so no clocks have to agree.
 */
public final class RetentionTimer {
    /** The next swap would free it anyway. A shorter build is not worth one more change of the dataflow. */
    private static final Duration BESIDE_A_BUILD = Duration.ofSeconds(1);

    private static final Duration MOST_WAIT_OF_WRITERS = Duration.ofSeconds(3);

    private final LeaderTerm term;
    private long version = -1;
    private Duration liveSince = Duration.ZERO;
    private Duration writersHeldBefore = Duration.ZERO;
    private boolean releasing;

    /** The migrations that ran at the last release of this version. What they use was kept, so it is tried again after them. */
    private Optional<List<Long>> releasedBeside = Optional.empty();

    public RetentionTimer(LeaderTerm term) {
        this.term = term;
    }

    /** @param writersHeld how long writers have waited for the shards in this term */
    public void review(Duration writersHeld) {
        Journal journal = term.state().journal();
        GraphVersion live = journal.live();
        if (live.number() != version) {
            version = live.number();
            liveSince = term.loop().now();
            writersHeldBefore = writersHeld;
            releasedBeside = Optional.empty();
        }
        Optional<List<Long>> running = Optional.of(
                journal.running().stream().map(each -> each.migration().id()).toList());
        if (!releasing
                && live.retainsPrior()
                && journal.swapping().isEmpty()
                && term.ledger().loadRound().isEmpty()
                && !running.equals(releasedBeside)
                && (term.loop().since(liveSince).toMillis() >= live.retainMillis()
                        || writersHeld.minus(writersHeldBefore).compareTo(MOST_WAIT_OF_WRITERS) >= 0
                        || journal.filling().stream().anyMatch(this::succeedsIt))) {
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

    /** Whether it is the next edit. One that was building already at the swap must not cost another person the way back. */
    private boolean succeedsIt(RunningMigration running) {
        Migration next = running.migration();
        long millis = term.loop().wallMillis() - next.startedAtMillis();
        return !next.hold()
                && !next.edits().isEmpty()
                && next.plan().next().number() > version
                && millis >= BESIDE_A_BUILD.toMillis();
    }
}
