package dev.shunt.ledger;

import dev.shunt.admin.Backup;
import dev.shunt.change.Budget;
import dev.shunt.change.Estimate;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.estimate.Forecast;
import dev.shunt.estimate.Pacing;
import dev.shunt.planner.Plan;
import dev.shunt.planner.PlanFootprint;
import dev.shunt.sql.text.DefinitionEdit;
import java.util.List;
import java.util.Optional;

/**
 * A plan that was admitted.
 *
 * @param edits of the live definitions
 * @param undoes a sentence for each earlier migration that it undoes, perhaps without its author knowing
 * @param reservedDiskBytes what admission found room for on every node, and writers must leave to it
 * @param windowMillis its budget's, which later migrations must leave it room to keep
 */
public record Migration(
        long id,
        Submission submission,
        Plan plan,
        PlanFootprint footprint,
        List<DefinitionEdit> edits,
        List<String> undoes,
        Estimate estimate,
        Pacing pacing,
        long reservedDiskBytes,
        Optional<Long> windowMillis,
        long startedAtMillis) {
    public String author() {
        return submission.author();
    }

    /** Whether only a promotion swaps it in. */
    public boolean hold() {
        return submission.hold();
    }

    /** The same change, by another plan. It keeps its share of the cluster, if it has one. */
    public Migration carriedOutBy(Plan other, PlanFootprint itsFootprint, Forecast forecast) {
        return new Migration(
                id,
                submission,
                other,
                itsFootprint,
                edits,
                undoes,
                forecast.estimate(),
                new Pacing(forecast.pacing().surcharges(), pacing.allowedRowsPerSecond()),
                Math.max(reservedDiskBytes, forecast.diskToReserve(Budget.UNLIMITED)),
                windowMillis,
                startedAtMillis);
    }

    public Claim claim() {
        return Claim.of(plan, footprint);
    }

    public boolean needsFilling() {
        return needsFilling(plan);
    }

    public static boolean needsFilling(Plan plan) {
        return plan.transition().stores().stream()
                .anyMatch(store -> store instanceof Store.Derived derived
                        && (derived.forkOf().isPresent()
                                || derived.inputs().stream()
                                        .anyMatch(input -> input.fill().isPresent())));
    }

    public boolean addsChecks() {
        return plan.work().values().stream().anyMatch(work -> !work.checks().isEmpty());
    }

    /** Why the new version must not go live: a row that fails one of the checks that it adds. */
    public Optional<String> obstacle(List<RowFailure> failures) {
        if (submission.token().startsWith(Backup.RESTORE_TOKEN_PREFIX)) {
            return Optional.empty();
        }
        return plan.work().entrySet().stream()
                .flatMap(view -> failures.stream()
                        .filter(failure -> view.getValue().checks().contains(failure.check()))
                        .map(failure -> "%s fails on the row %s: %s"
                                .formatted(view.getKey(), failure.row(), failure.message())))
                .findFirst();
    }
}
