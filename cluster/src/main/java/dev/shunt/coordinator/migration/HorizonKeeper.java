package dev.shunt.coordinator.migration;

import dev.shunt.admin.Initiator;
import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.algebra.ClockTables;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.SetAside;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.planner.clock.ClockedGraph;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has views of the last days drop the rows that they have left behind, by a migration that edits nothing. That only saves disk, so it
 * waits until no other is under way, and makes way for any that it would hold up.
 */
public final class HorizonKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(HorizonKeeper.class);

    /** No horizon moves more often. Most tries find nothing to do. */
    private static final Duration EVERY = Duration.ofHours(1);

    /** A new coordinator has better things to do at first. */
    private static final Duration FIRST_AFTER = Duration.ofMinutes(5);

    /** The clocks have been set back beyond the floor, so the time in views stands still until that is lowered. */
    private static final Duration WHILE_TIME_STANDS = Duration.ofSeconds(10);

    private final LeaderTerm term;
    private final Function<ApplyRequest, CompletableFuture<ApplyReply>> apply;
    private Duration triedAt;
    private boolean busy;

    public HorizonKeeper(LeaderTerm term, Function<ApplyRequest, CompletableFuture<ApplyReply>> apply) {
        this.term = term;
        this.apply = apply;
        triedAt = term.loop().now().minus(EVERY).plus(FIRST_AFTER);
    }

    public void review(boolean serving) {
        Journal journal = term.state().journal();
        if (busy || !journal.live().catalog().tables().containsKey(ClockTables.TICKS)) {
            return;
        }
        Optional<Instant> time = term.clock().confirmedTime();
        boolean timeStands = time.flatMap(
                        now -> ClockTables.floorIn(journal.live().catalog()).filter(now::isBefore))
                .isPresent();
        boolean othersWait =
                term.ledger().setAside().withViewsIn(journal.live()).stream().anyMatch(SetAside::isCatchingUp);
        Optional<RunningMigration> own = journal.running().stream()
                .filter(running -> running.migration().submission().initiator() == Initiator.HORIZONS)
                .findFirst();
        if (own.isPresent()) {
            if (!own.get().swapped()
                    && (othersWait || (!timeStands && !journal.queue().entries().isEmpty()))) {
                makeWay(own.get());
            }
        } else if (serving && time.isPresent() && !othersWait && isDue(journal, timeStands)) {
            begin(journal);
        }
    }

    private boolean isDue(Journal journal, boolean timeStands) {
        return term.shape().featureLevel() >= ClockedGraph.HORIZON_LEVEL
                && term.loop().since(triedAt).compareTo(timeStands ? WHILE_TIME_STANDS : EVERY) >= 0
                && journal.queue().entries().isEmpty()
                && (timeStands
                        || (journal.running().isEmpty() && !journal.live().retainsPrior()));
    }

    private void makeWay(RunningMigration own) {
        busy = true;
        triedAt = term.loop().now().minus(EVERY).plus(FIRST_AFTER);
        term.afterwards(
                term.append(new Step.RollBack(
                        own.migration().id(),
                        "it made way for other work",
                        term.loop().wallMillis())),
                () -> busy = false);
    }

    private void begin(Journal journal) {
        busy = true;
        triedAt = term.loop().now();
        term.await(
                apply.apply(SetAsideRebuilds.request(journal, PlanOptions.MOVING_HORIZONS, Initiator.HORIZONS)),
                reply -> {
                    busy = false;
                    reply.problem()
                            .ifPresent(problem -> LOG.warn(
                                    "views of the last days keep their old rows for now: {}", problem.message()));
                },
                failure -> {
                    busy = false;
                    LOG.warn("could not begin to move the horizons of views", failure);
                });
    }
}
