package dev.shunt.coordinator.migration;

import dev.shunt.change.Timeline;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.PlanId;
import dev.shunt.coordinator.term.Spans;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.ledger.Step;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.rehearsal.RehearsingPlanner;
import dev.shunt.rehearsal.RehearsingPlanner.Verdict;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rehearses a plan while its state is being built, and keeps it from its swap until it has passed. One that fails goes back to
 * the queue with that finding, and is planned with precautions. Passing is not logged: a new coordinator rehearses again.
 */
public final class LateRehearsals {
    private static final Logger LOG = LoggerFactory.getLogger(LateRehearsals.class);

    /** @param built is completed once only the rehearsal's own limit is to keep it going */
    private record Started(
            Plan plan,
            CompletableFuture<Void> built,
            CompletableFuture<List<String>> unreached,
            CompletableFuture<Verdict> verdict,
            Spans spans) {}

    private final LeaderTerm term;
    private final Planner planner;
    private final AtomicReference<Optional<Started>> headStart = new AtomicReference<>(Optional.empty());
    private final Set<PlanId> underWay = new HashSet<>();
    private final Map<PlanId, Started> besideABuild = new HashMap<>();
    private final Map<PlanId, Verdict> verdicts = new HashMap<>();
    private final Map<PlanId, CompletableFuture<List<String>>> unreached = new HashMap<>();

    public LateRehearsals(LeaderTerm term, Planner planner) {
        this.term = term;
        this.planner = planner;
    }

    /** For a plan that has yet to be estimated and logged. Safe from any thread. */
    void startAhead(GraphVersion live, Plan plan) {
        headStart.getAndSet(Optional.of(start(live, plan, () -> plan))).ifPresent(LateRehearsals::hurry);
    }

    /** {@code overLive} gives the plan as it lies over that version. */
    private Started start(GraphVersion live, Plan plan, Supplier<Plan> overLive) {
        var built = new CompletableFuture<Void>();
        if (!Migration.needsFilling(plan)) {
            built.complete(null);
        }
        Spans spans = term.timelines().newSpans();
        var left = new CompletableFuture<List<String>>();
        return new Started(
                plan,
                built,
                left,
                term.asElasticWork(() -> spans.time(
                        Timeline.Kind.REHEARSAL,
                        () -> RehearsingPlanner.judge(planner, live, overLive.get(), built, left::complete))),
                spans);
    }

    private static void hurry(Started rehearsal) {
        rehearsal.built.complete(null);
    }

    boolean hasPassed(RunningMigration running) {
        return !running.migration().awaitsRehearsal()
                || Optional.ofNullable(verdicts.get(PlanId.of(running)))
                        .filter(verdict -> verdict.failure().isEmpty())
                        .isPresent();
    }

    /** The views to check on real rows. Empty until that is known, which may be before its rehearsal has passed. */
    Optional<List<String>> unreached(RunningMigration running) {
        return running.migration().awaitsRehearsal()
                ? Optional.ofNullable(unreached.get(PlanId.of(running)))
                        .filter(CompletableFuture::isDone)
                        .map(CompletableFuture::join)
                : Optional.of(running.migration().unrehearsed().orElse(List.of()));
    }

    /** Those of them that its rehearsal's search has reached. The log does not keep them for one that was rehearsed before it began. */
    List<String> sought(RunningMigration running) {
        return Optional.ofNullable(verdicts.get(PlanId.of(running)))
                .map(Verdict::sought)
                .orElse(List.of());
    }

    void review(Journal journal) {
        verdicts.keySet().removeIf(plan -> journal.running(plan.migration()).isEmpty());
        unreached.keySet().removeIf(plan -> journal.running(plan.migration()).isEmpty());
        hurryThoseAwaited(journal);
        for (RunningMigration running : journal.filling()) {
            PlanId plan = PlanId.of(running);
            if (hasPassed(running) || !underWay.add(plan)) {
                continue;
            }
            if (verdicts.containsKey(plan)) {
                append(plan, requeue(plan));
            } else {
                rehearse(plan, running, journal);
            }
        }
    }

    /** Those whose builds have finished, or have been given up. */
    private void hurryThoseAwaited(Journal journal) {
        var awaited = new HashSet<>(besideABuild.keySet());
        journal.filling().stream()
                .filter(running -> !term.ledger()
                        .latest()
                        .filled()
                        .contains(running.migration().id()))
                .map(PlanId::of)
                .forEach(awaited::remove);
        awaited.forEach(plan -> hurry(besideABuild.remove(plan)));
    }

    private void rehearse(PlanId plan, RunningMigration running, Journal journal) {
        Optional<Started> ahead = headStart.getAndSet(Optional.empty());
        Optional<Started> own = ahead.filter(started -> started.plan.equals(running.plan()));
        if (own.isEmpty()) {
            ahead.ifPresent(LateRehearsals::hurry);
        }
        Started rehearsal = own.orElseGet(() -> start(journal.live(), running.plan(), () -> rebased(running, journal)));
        besideABuild.put(plan, rehearsal);
        unreached.put(plan, rehearsal.unreached);
        term.await(
                rehearsal.verdict,
                verdict -> {
                    term.timelines().add(plan.migration(), rehearsal.spans);
                    verdicts.put(plan, verdict);
                    rehearsal.unreached.complete(verdict.unreached());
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

    /** Another version may have gone live since it was planned. */
    static Plan rebased(RunningMigration running, Journal journal) {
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
