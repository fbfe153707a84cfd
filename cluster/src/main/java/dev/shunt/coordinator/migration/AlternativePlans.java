package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.PlanOptions;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.RunningMigration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans and estimates a change in another way than admission would. */
public final class AlternativePlans {
    private static final Logger LOG = LoggerFactory.getLogger(AlternativePlans.class);

    private final Plans plans;
    private final Estimator estimator;
    private final SourceFills fills;
    private final Executor background;

    public AlternativePlans(AdmissionMeans means) {
        plans = means.plans;
        estimator = means.estimator;
        fills = new SourceFills(means.term);
        background = means.background;
    }

    /** What the same change would take as a full refresh, for comparison. Empty if that cannot be planned. */
    CompletableFuture<Optional<Double>> secondsToRecompute(Journal journal, List<SourceFile> sources) {
        var options = new PlanOptions(true, false, true, Optional.empty());
        return CompletableFuture.supplyAsync(() -> plans.plan(journal, sources, options), background)
                .thenCompose(plan -> Migration.needsFilling(plan)
                        ? estimator
                                .glance(journal, plan)
                                .thenApply(ruling ->
                                        Optional.of(ruling.forecast().estimate().seconds()))
                        : CompletableFuture.completedFuture(Optional.<Double>empty()))
                .exceptionally(failure -> {
                    LOG.debug("could not estimate a full refresh", failure);
                    return Optional.empty();
                });
    }

    /** The same migration without patches, unless that gains nothing. */
    CompletableFuture<Optional<Migration>> inBulk(Journal journal, RunningMigration running) {
        Migration old = running.migration();
        var request = new PlanRequest(List.of(), Plans.optionsInBulk(old.plan(), old.hold()));
        return CompletableFuture.supplyAsync(
                        () -> plans.withoutPatches(
                                        journal,
                                        old.plan(),
                                        journal.versionAfter(running).sources(),
                                        old.hold())
                                .map(plan -> plan.withObstacle(
                                        Set.of(ChangeClass.GREEN), "its patch was too much for a node"))
                                .filter(plan ->
                                        plans.saferThan(plan, journal, request).isEmpty()),
                        background)
                .thenCompose(bulk -> bulk.map(plan -> estimator
                                .glance(journal, plan)
                                .thenApply(ruling -> Optional.of(old.carriedOutBy(
                                        PlannedChange.listing(
                                                old.declarationEdits(),
                                                fills.withFills(
                                                        plan, journal.live().catalog())),
                                        PlannedChange.claimOf(plan, journal.live(), old.edits(), old.declarationEdits())
                                                .footprint(),
                                        ruling.whateverTheEstimate().forecast()))))
                        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())));
    }
}
