package dev.shunt.coordinator.migration;

import dev.shunt.admin.Declarations;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Problem;
import dev.shunt.admin.SourceSpec;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.ledger.Journal;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Refuses a change after which a source would have to read a table again, and could not. */
final class SourceRereads {
    private SourceRereads() {}

    static CompletableFuture<Admission> unlessImpossible(
            Admission admission, Journal journal, PlanRequest request, LeaderTerm term) {
        if (!(admission instanceof Admission.Admitted(PlannedChange planned, var _))
                || request.options().allowDataLoss()
                || RequestTerms.of(request, journal).restart().isPresent()) {
            return CompletableFuture.completedFuture(admission);
        }
        Map<String, SourceSpec> wanted = new Declarations(term.sources().declared(), Map.of())
                .with(planned.declarations())
                .sources();
        if (wanted.values().stream().allMatch(spec -> spec.kafka().isEmpty())) {
            return CompletableFuture.completedFuture(admission);
        }
        return term.inBackground(() -> term.sources()
                        .obstacleToReadingAgain(
                                wanted,
                                journal.live().catalog(),
                                planned.plan().next().catalog()))
                .thenApplyAsync(
                        obstacle -> obstacle.map(
                                        why -> Admission.refused(Problem.Kind.REFUSED, why + "\nNothing was changed."))
                                .orElse(admission),
                        term.loop());
    }
}
