package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Problem;
import dev.shunt.change.Blocker;
import dev.shunt.change.Budget;
import dev.shunt.coordinator.migration.Estimator.Look;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Spans;
import dev.shunt.database.SetAside;
import dev.shunt.estimate.Judge;
import dev.shunt.ledger.Journal;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides whether a change may start, by an {@link AdmissionRun} and beside those that are running. A change that touches no row is not estimated. One without a budget gets a
 * glance, or the estimate of its preview. A refusal always rests on a close look at the cluster as it is then.
 */
public final class Admissions {
    private final LeaderTerm term;
    private final AdmissionMeans means;
    private final PlanningAhead ahead;
    private final LastPreview lastPreview;

    public Admissions(AdmissionMeans means, PlanningAhead ahead) {
        this.means = means;
        this.ahead = ahead;
        term = means.term;
        lastPreview = new LastPreview(term);
    }

    CompletableFuture<Optional<RoundCosts>> costsOf(SetAside behind) {
        return RoundCosts.of(behind, means);
    }

    CompletableFuture<Admission> preview(Journal journal, PlanRequest request) {
        return judge(
                        journal,
                        request,
                        Look.CLOSE,
                        _ -> List.of(),
                        term.timelines().newSpans())
                .thenApply(admission -> {
                    lastPreview.keep(journal, request, admission);
                    return admission;
                });
    }

    /** {@code migration} is the number that it has in the queue, or would get. */
    CompletableFuture<Admission> admit(Journal journal, long migration, PlanRequest request, Spans spans) {
        return admitAlone(journal, migration, request, spans)
                .thenApplyAsync(
                        admission -> admission instanceof Admission.Admitted admitted
                                ? afterCopies(admitted, journal, migration, request)
                                : admission,
                        term.loop())
                .thenApply(admission -> admission.keepingItsTurn(request));
    }

    SourceCopies copiesFor(PlannedChange planned, Journal journal, PlanRequest request) {
        return RequestTerms.of(request, journal).restart().isPresent()
                ? SourceCopies.NONE
                : SourceCopies.of(planned, request, journal.live(), term.sources());
    }

    /** It has been judged first, so that no table is added for a change that would be refused even without their rows. */
    private Admission afterCopies(Admission.Admitted alone, Journal journal, long migration, PlanRequest request) {
        SourceCopies copies = copiesFor(alone.planned(), journal, request);
        if (copies.refusal().isPresent()) {
            return Admission.refused(Problem.Kind.REFUSED, copies.refusal().get());
        }
        return copies.blockers().isEmpty()
                ? besideOthers(alone, journal, migration, request)
                : new Admission.MustWait(alone.planned(), copies.blockers());
    }

    private Admission besideOthers(Admission.Admitted alone, Journal journal, long migration, PlanRequest request) {
        if (!alone.planned().claim().builds()) {
            return alone;
        }
        RequestTerms terms = RequestTerms.of(request, journal);
        var crowding = new Crowding(
                journal.filling(),
                alone.forecast(),
                terms.budget(),
                means.surveyor.freeDiskBytes(),
                term.loop().wallMillis());
        PlannedChange planned = alone.planned()
                .waitingFor(
                        terms.isOwed(alone.planned(), term)
                                ? crowding.migrationsInTheWayWhateverTheTraffic()
                                : crowding.migrationsInTheWay());
        List<Blocker> blockers = blockersOf(planned, migration, journal, request);
        return blockers.isEmpty() ? alone : new Admission.MustWait(planned, blockers);
    }

    private List<Blocker> blockersOf(PlannedChange planned, long migration, Journal journal, PlanRequest request) {
        return Stream.concat(
                        Admission.blockersOf(planned, migration, journal).stream(),
                        term.ledger().loads().loadInTheWayOf(planned.claim(), request, planned.plan()).stream())
                .toList();
    }

    private CompletableFuture<Admission> admitAlone(Journal journal, long migration, PlanRequest request, Spans spans) {
        Function<PlannedChange, List<Blocker>> blockers = planned -> blockersOf(planned, migration, journal, request);
        Optional<Admission.Admitted> previewed = lastPreview.take(journal, request);
        if (!RequestTerms.of(request, journal).budget().isUnlimited()) {
            return judge(journal, request, Look.CLOSE, blockers, spans);
        }
        return previewed
                .filter(answer -> blockers.apply(answer.planned()).isEmpty()
                        && Judge.objections(answer.forecast(), Budget.UNLIMITED, means.surveyor.freeDiskBytes())
                                .isEmpty())
                .map(CompletableFuture::<Admission>completedFuture)
                .orElseGet(() -> judge(journal, request, Look.GLANCE, blockers, spans));
    }

    private CompletableFuture<Admission> judge(
            Journal journal,
            PlanRequest request,
            Look look,
            Function<PlannedChange, List<Blocker>> blockers,
            Spans spans) {
        ahead.giveWay();
        return new AdmissionRun(means, journal, request, look, blockers, spans)
                .judge()
                .thenCompose(admission -> SourceRereads.unlessImpossible(admission, journal, request, term));
    }
}
