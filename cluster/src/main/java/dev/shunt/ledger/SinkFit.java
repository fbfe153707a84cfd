package dev.shunt.ledger;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.admin.SinkSpec;
import dev.shunt.dataflow.Store;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.PlanFootprint;
import java.util.List;
import java.util.Optional;

/** Tells whether a version has what a sink needs: its view, with a changelog and the columns of its key. */
public final class SinkFit {
    private SinkFit() {}

    public static Optional<Store.Output> outputOf(SinkSpec sink, GraphVersion version) {
        return version.dataflow().outputs().stream()
                .filter(output -> output.view().equals(sink.view()))
                .findAny();
    }

    /** What the version lacks, if anything. */
    public static Optional<String> misfit(SinkSpec sink, GraphVersion version) {
        return outputOf(sink, version)
                .map(output -> sink.misfitWith(output.fields()))
                .orElseGet(() -> Optional.of(
                        "there is no view %s that is declared WITH (changelog = ...)".formatted(sink.view())));
    }

    /**
     * Why a change must not begin: it declares a sink on a view that a running migration drops, or the other way round. Migrations
     * that it must wait for do not count, as it is planned again after them.
     */
    public static Optional<String> conflict(
            Plan plan, Claim claim, List<DeclarationEdit> edits, List<RunningMigration> running) {
        return running.stream()
                .filter(other -> !other.swapped()
                        && !other.isUndoing()
                        && claim.blockedBy(other).isEmpty())
                .map(RunningMigration::migration)
                .flatMap(other -> firstBroken(edits, other.plan(), other.footprint())
                        .or(() -> firstBroken(other.declarationEdits(), plan, claim.footprint()))
                        .map(why ->
                                ("This does not go together with migration %d by %s, which has not ended. After both, %s."
                                                + "\nNothing was changed. To stop that migration, run shunt cancel %1$d.")
                                        .formatted(other.id(), other.author(), why))
                        .stream())
                .findFirst();
    }

    private static Optional<String> firstBroken(List<DeclarationEdit> edits, Plan plan, PlanFootprint footprint) {
        return edits.stream()
                .flatMap(edit -> edit
                        .sink()
                        .filter(sink -> footprint.changed().contains(sink.view()))
                        .flatMap(sink -> misfit(sink, plan.next()))
                        .map(why -> "the %s would stop, as %s".formatted(edit.label(), why))
                        .stream())
                .findFirst();
    }
}
