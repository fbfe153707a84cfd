package dev.shunt.coordinator.migration;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.PlanId;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.rehearsal.RehearsingPlanner;
import dev.shunt.rehearsal.RehearsingPlanner.Verdict;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rehearses a plan while its state is being built, and keeps it from its swap until it has passed. One that fails goes back to
 * the queue with that finding, and is planned with precautions. Passing is not logged: a new coordinator rehearses again.
 */
public final class LateRehearsals {
    private static final Logger LOG = LoggerFactory.getLogger(LateRehearsals.class);

    private record HeadStart(Plan plan, CompletableFuture<Verdict> verdict) {}

    private final LeaderTerm term;
    private final Planner planner;
    private final AtomicReference<Optional<HeadStart>> headStart = new AtomicReference<>(Optional.empty());
    private final Set<PlanId> underWay = new HashSet<>();
    private final Map<PlanId, Verdict> verdicts = new HashMap<>();

    public LateRehearsals(LeaderTerm term, Planner planner) {
        this.term = term;
        this.planner = planner;
    }

    /** For a plan that has yet to be estimated and logged. Safe from any thread. */
    void startAhead(GraphVersion live, Plan plan) {
        headStart.set(Optional.of(new HeadStart(plan, term.inBackground(() -> judge(live, plan)))));
    }

    /** The views that its rehearsal did not compare. Empty until it has passed one. */
    Optional<List<String>> unreached(RunningMigration running) {
        return running.migration().awaitsRehearsal()
                ? Optional.ofNullable(verdicts.get(PlanId.of(running)))
                        .filter(verdict -> verdict.failure().isEmpty())
                        .map(Verdict::unreached)
                : Optional.of(running.migration().unrehearsed().orElse(List.of()));
    }

    void review(Journal journal) {
        verdicts.keySet().removeIf(plan -> journal.running(plan.migration()).isEmpty());
        for (RunningMigration running : journal.filling()) {
            PlanId plan = PlanId.of(running);
            if (unreached(running).isPresent() || !underWay.add(plan)) {
                continue;
            }
            if (verdicts.containsKey(plan)) {
                append(plan, requeue(plan));
            } else {
                rehearse(plan, running, journal);
            }
        }
    }

    private void rehearse(PlanId plan, RunningMigration running, Journal journal) {
        term.await(
                headStart
                        .getAndSet(Optional.empty())
                        .filter(started -> started.plan.equals(running.plan()))
                        .map(HeadStart::verdict)
                        .orElseGet(() -> term.inBackground(() -> judge(journal.live(), rebased(running, journal)))),
                verdict -> {
                    verdicts.put(plan, verdict);
                    underWay.remove(plan);
                },
                failure -> {
                    LOG.error("could not rehearse migration {}", plan.migration(), failure);
                    append(
                            plan,
                            new Step.RollBack(
                                    plan.migration(),
                                    "it could not be rehearsed: " + failure,
                                    term.loop().wallMillis()));
                });
    }

    private Verdict judge(GraphVersion live, Plan plan) {
        Duration start = term.loop().now();
        Verdict verdict = RehearsingPlanner.judge(planner, live, plan);
        LOG.debug("rehearsed in {} ms", term.loop().since(start).toMillis());
        return verdict;
    }

    /** Another version may have gone live since it was planned. */
    private static Plan rebased(RunningMigration running, Journal journal) {
        Plan plan = running.plan();
        return new Plan(
                plan.tables(),
                running.rebase().transitionOver(journal.live().dataflow()),
                journal.versionAfter(running),
                journal.firstFreeNumber(),
                plan.work());
    }

    private Step requeue(PlanId plan) {
        Verdict verdict = verdicts.get(plan);
        String reason = "it begins again, because its plan gave wrong rows for %s in a rehearsal"
                .formatted(verdict.failure().orElseThrow().view());
        return new Step.Requeue(
                plan.migration(), reason, false, verdict.failure(), term.loop().wallMillis());
    }

    private void append(PlanId plan, Step step) {
        term.afterwards(term.append(step), () -> underWay.remove(plan));
    }
}
