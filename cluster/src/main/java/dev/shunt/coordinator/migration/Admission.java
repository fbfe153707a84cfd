package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.PlanReply;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Problem;
import dev.shunt.change.Blocker;
import dev.shunt.change.Estimate;
import dev.shunt.change.Notices;
import dev.shunt.estimate.Forecast;
import dev.shunt.ledger.Journal;
import dev.shunt.merge.AccessGains;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.WholeGroupReads;
import dev.shunt.planner.tables.PeriodChanges;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Whether a requested change may start. */
sealed interface Admission {
    record Admitted(PlannedChange planned, Forecast forecast) implements Admission {}

    /** It is not estimated, as its plan may be another when its turn comes. */
    record MustWait(PlannedChange planned, List<Blocker> blockers) implements Admission {}

    record Refused(Problem problem) implements Admission {}

    static Admission refused(Problem.Kind kind, String message) {
        return new Refused(new Problem(kind, message));
    }

    default Admission leavingUnrehearsed(List<String> views) {
        return this instanceof Admitted(PlannedChange planned, Forecast forecast)
                ? new Admitted(planned.leavingUnrehearsed(views), forecast)
                : this;
    }

    default Admission keepingItsTurn(PlanRequest request) {
        return this instanceof MustWait(PlannedChange planned, List<Blocker> blockers)
                        && blockers.contains(Blocker.LARGE_LOAD)
                ? new MustWait(planned.waitingFor(planned.claim().crowdedByALoadToo(request)), blockers)
                : this;
    }

    /** @param expiring as {@link PeriodChanges#inWords} takes its counts */
    default PlanReply reply(Journal journal, Map<String, String> expiring) {
        return switch (this) {
            case Refused(Problem problem) ->
                PlanReply.of(problem, journal.live().number());
            case Admitted(PlannedChange planned, Forecast forecast) ->
                reply(journal, planned, Optional.of(forecast.estimate()), expiring);
            case MustWait(PlannedChange planned, var _) -> reply(journal, planned, Optional.empty(), expiring);
        };
    }

    private static PlanReply reply(
            Journal journal, PlannedChange planned, Optional<Estimate> estimate, Map<String, String> expiring) {
        GraphVersion live = journal.live();
        return new PlanReply(
                Optional.empty(),
                live.number(),
                planned.plan().tables(),
                planned.plan().untouchedOf(live),
                estimate.map(Estimate::seconds).orElse(0.0),
                estimate,
                new Notices(
                                planned.undoes(),
                                planned.keeps(),
                                blockersOf(planned, journal.lastMigration() + 1, journal))
                        .withAccess(new AccessGains(
                                        live.catalog(), planned.plan().next().catalog())
                                .inWords())
                        .withCosts(WholeGroupReads.inWords(planned.plan()))
                        .withExpiry(PeriodChanges.inWords(live, planned.plan(), expiring)),
                planned.unrehearsed());
    }

    static List<Blocker> blockersOf(PlannedChange planned, long migration, Journal journal) {
        return planned.plan().tables().isEmpty() ? List.of() : journal.blockersOf(migration, planned.claim());
    }
}
