package dev.shunt.coordinator.migration;

import dev.shunt.codec.Codec;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Journal;
import dev.shunt.loop.Urgency;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.MadeUpEdits;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.rehearsal.Rehearser;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans, estimates and rehearses some made-up edits, once in a term. Real ones come so seldom that the JVM would otherwise interpret much of
 * each. See journal/critical-path-of-a-migration.md.
 */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final int EDITS = 48;
    private static final Duration LONGEST = Duration.ofSeconds(10);

    /** A smaller graph is planned quickly as it is. */
    private static final int LEAST_VIEWS = 12;

    /** It costs several plans, and runs much the same code each time. */
    private static final int EDITS_FOR_A_REHEARSAL = 4;

    /** There must be room for a real plan beside it. */
    private static final long LEAST_HEAP_BYTES = 2L << 30;

    private final LeaderTerm term;
    private final Planner planner;
    private final BiFunction<Journal, Plan, CompletableFuture<?>> estimate;
    private boolean begun;
    private volatile boolean stopped;

    WarmUp(LeaderTerm term, Planner planner, BiFunction<Journal, Plan, CompletableFuture<?>> estimate) {
        this.term = term;
        this.planner = planner;
        this.estimate = estimate;
    }

    void beginIfDue(Journal journal) {
        if (!begun
                && journal.running().isEmpty()
                && journal.live().views().size() >= LEAST_VIEWS
                && Runtime.getRuntime().maxMemory() >= LEAST_HEAP_BYTES) {
            begun = true;
            stopped = false;
            Urgency.ELASTIC.daemons("warm-up-").newThread(() -> run(journal)).start();
            term.loop().schedule(LONGEST, this::stop);
        }
    }

    /** It ends after the edit that it is at. */
    void stop() {
        stopped = true;
    }

    private void run(Journal journal) {
        GraphVersion live = journal.live();
        List<String> views = List.copyOf(live.views().keySet());
        try {
            var edits = new MadeUpEdits(planner, live, journal.firstFreeNumber());
            for (int edit = 0; edit < EDITS && !stopped; edit++) {
                // The earlier views have more below them. A large graph has time for only some edits, which must
                // differ.
                String view = views.get(edit * 7 % EDITS * views.size() * 2 / 3 / EDITS);
                Plan plan = PlanningAllowance.OF_THIS_PROCESS.plan(live, Set.of(view), () -> edits.filtering(view));
                PlannedChange.claimOf(plan, live, List.of(), List.of());
                Codec.decodeCompressed(Codec.encodeCompressed(plan), Plan.class);
                estimate.apply(journal, plan).join();
                if (edit % EDITS_FOR_A_REHEARSAL == 0) {
                    new Rehearser(live, plan, planner.read(live.sources())).warmUp();
                }
            }
        } catch (RuntimeException failure) {
            LOG.debug("the warm-up ended early", failure);
        }
    }
}
