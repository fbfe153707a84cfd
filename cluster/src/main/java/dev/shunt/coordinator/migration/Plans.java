package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.PlanOptions;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.SetAsides;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.planner.Precautions;
import dev.shunt.planner.reuse.Shortcut;
import dev.shunt.rehearsal.FallbackPlanner;
import dev.shunt.rehearsal.Rehearser;
import dev.shunt.rehearsal.RehearsingPlanner.Rehearsed;
import dev.shunt.rehearsal.WrongView;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Makes and rehearses the plans between which an admission chooses. Its methods block. */
record Plans(LeaderTerm term, Planner planner) {
    /** Present if the plan fails its rehearsal. */
    Optional<Plan> saferThan(Plan plan, Journal journal, PlanRequest request) {
        return rehearse(plan, journal, request, Optional.empty()).safer();
    }

    /** A plan that mends views which are set aside must go ahead whatever they do. */
    Rehearsed rehearse(Plan plan, Journal journal, PlanRequest request, Optional<WrongView> known) {
        SetAsides setAside = term.ledger().setAside();
        Function<Planner, Plan> planning =
                other -> setAside.plan(other, journal, plan.next().sources(), request.options());
        return setAside.all().isEmpty()
                ? PlanningAllowance.OF_THIS_PROCESS.rehearse(plan, planner, journal.live(), planning, known)
                : new Rehearsed(
                        Optional.empty(),
                        new Rehearser(
                                        journal.live(),
                                        plan,
                                        planner.read(plan.next().sources()))
                                .unreached());
    }

    /** Empty if that has no fewer forks. */
    Optional<Plan> withoutPatches(Journal journal, Plan patch, List<SourceFile> sources, boolean hold) {
        Planner unpatched = planner.taking(Precautions.avoiding(Shortcut.values()));
        return Optional.of(term.ledger().setAside().plan(unpatched, journal, sources, optionsInBulk(patch, hold)))
                .filter(plan -> plan.transition().forks() < patch.transition().forks());
    }

    static PlanOptions optionsInBulk(Plan patch, boolean hold) {
        return new PlanOptions(
                false, false, true, Optional.empty(), patch.next().retainMillis(), hold);
    }

    Plan plan(Journal journal, List<SourceFile> sources, PlanOptions options) {
        SetAsides setAside = term.ledger().setAside();
        return FallbackPlanner.plan(
                planner, journal.live(), sources, each -> setAside.plan(each, journal, sources, options));
    }
}
