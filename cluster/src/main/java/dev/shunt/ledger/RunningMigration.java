package dev.shunt.ledger;

import dev.shunt.admin.DeclarationEdit;
import dev.shunt.change.Budget;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.TableWork;
import dev.shunt.change.Timeline;
import dev.shunt.database.Freeze;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.Countdown;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Rebase;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A migration that has begun and not ended. The {@link Journal} has its phases, and decides when it passes between them. */
public record RunningMigration(
        Migration migration,
        boolean swapped,
        FillProgress progress,
        int refusedSteps,
        Optional<Standstill> standstill,
        Optional<Long> heldAtMillis,
        @Since(5) Optional<String> freedBecause,
        @Since(5) Optional<HoldRebuild> holdRebuild,
        @Since(6) Optional<Timeline> timeline) {
    static RunningMigration starting(
            Migration migration, int refusedSteps, Optional<Standstill> standstill, Optional<HoldRebuild> holdRebuild) {
        return new RunningMigration(
                migration,
                false,
                FillProgress.none(migration.id()),
                refusedSteps,
                standstill,
                Optional.empty(),
                Optional.empty(),
                holdRebuild,
                Optional.empty());
    }

    /** The plan that is being carried out: the migration's own, or the way back from it. */
    public Plan plan() {
        return isUndoing() ? migration.plan().rebuild().orElseThrow().restoration() : migration.plan();
    }

    /** That plan, as a difference that can be made to any version which does not overlap it. */
    public Rebase rebase() {
        return new Rebase(plan(), migration.footprint(), isUndoing() ? List.of() : migration.edits());
    }

    /** Those that its swap makes. The way back from a rebuild makes none. */
    public List<DeclarationEdit> declarationEdits() {
        return isUndoing() ? List.of() : migration.declarationEdits();
    }

    /** Whether the shards keep its hidden state. */
    boolean isInTransition() {
        return !swapped && !isFreed() && (migration.hold() || migration.needsFilling());
    }

    /** A rebuild has stopped views on account of its plan, and cannot take another. */
    public boolean canBeReplanned() {
        return phase() == Phase.FILLING && !progress.finished() && standstill.isEmpty();
    }

    /** One that edits nothing only builds live views again, which the cluster begins anew by itself, unless a person asked for it or holds it. */
    public boolean canBeRequeued() {
        return (isInTransition() || isFreed())
                && !isUndoing()
                && (migration.hold()
                        || !migration.edits().isEmpty()
                        || migration.declarations().isPresent()
                        || migration.rebuiltOnRequest().isPresent());
    }

    /** The live stores that have missed writes on its account. */
    List<StoreId> stoppedIn(Dataflow live) {
        Map<StoreId, Store> during = rebase().transitionOver(live).storesById();
        return live.stores().stream()
                .filter(store -> standstill.isPresent()
                        && store instanceof Store.Derived
                        && !store.equals(during.get(store.id())))
                .map(Store::id)
                .toList();
    }

    boolean isBuilding() {
        return isInTransition() && (phase() != Phase.HELD || isHeldButBehind());
    }

    /** Whether it is a hold that was ready, and has yet to catch up with a heavy write. */
    public boolean isHeldButBehind() {
        return phase() == Phase.HELD && !progress.finished() && !isFreed();
    }

    /** Whether it is a hold that has given up its state, to keep to its limit on disk. */
    public boolean isFreed() {
        return freedBecause.isPresent();
    }

    /** Whether it is a hold that is ready, or was before it fell behind or began again. */
    public boolean hasBeenHeld() {
        return heldAtMillis.isPresent() || holdRebuild.isPresent();
    }

    /** Whether it is a hold that was freed, and is now built to be swapped in. */
    public boolean isBeingPromoted() {
        return holdRebuild.equals(Optional.of(HoldRebuild.TO_BE_PROMOTED));
    }

    RunningMigration freed(String reason, long atMillis) {
        return new RunningMigration(
                migration,
                swapped,
                progress.unfinished(),
                refusedSteps,
                standstill,
                heldAtMillis.or(() -> Optional.of(atMillis)),
                Optional.of(reason),
                Optional.empty(),
                timeline);
    }

    RunningMigration promoted() {
        return new RunningMigration(
                migration,
                swapped,
                progress,
                refusedSteps,
                standstill,
                heldAtMillis,
                Optional.empty(),
                Optional.of(HoldRebuild.TO_BE_PROMOTED),
                timeline);
    }

    /** Present for a hold with a limit on disk. */
    public Optional<HoldLimit> holdLimit() {
        return migration
                .options()
                .budget()
                .flatMap(Budget::diskBytes)
                .filter(_ -> migration.hold())
                .map(bytes -> new HoldLimit(bytes, freedBecause));
    }

    /** For a rebuild, or the way back from one, as far as the checkpoints have recorded it. */
    public Optional<Countdown> countdown() {
        return standstill.map(stopped -> {
            var countdown =
                    new Countdown(migration.estimate(), migration.pacing(), plan().transition(), stopped.sinceMillis());
            countdown.count(progress.rowsScannedByFill(), progress.rowsWrittenByStore());
            return countdown;
        });
    }

    public boolean isUndoing() {
        return undoneBecause().isPresent();
    }

    Optional<String> undoneBecause() {
        return standstill.flatMap(Standstill::undoneBecause);
    }

    RunningMigration with(FillProgress later) {
        return new RunningMigration(
                migration, swapped, later, refusedSteps, standstill, heldAtMillis, freedBecause, holdRebuild, timeline);
    }

    RunningMigration heldAt(long atMillis) {
        return new RunningMigration(
                migration,
                swapped,
                progress,
                refusedSteps,
                standstill,
                Optional.of(atMillis),
                freedBecause,
                holdRebuild,
                timeline);
    }

    RunningMigration swappedIn(Optional<Timeline> recorded) {
        return new RunningMigration(
                migration, true, progress, refusedSteps, standstill, heldAtMillis, freedBecause, holdRebuild, recorded);
    }

    /** For a rebuild that has not swapped. */
    RunningMigration turnedBack(Step.RollBack step) {
        return new RunningMigration(
                migration,
                false,
                progress.turnedBack(),
                refusedSteps,
                standstill.map(stopped -> stopped.undone(step)),
                heldAtMillis,
                freedBecause,
                holdRebuild,
                timeline);
    }

    RunningMigration withRefusedSteps(int more) {
        return new RunningMigration(
                migration,
                swapped,
                progress,
                refusedSteps + more,
                standstill,
                heldAtMillis,
                freedBecause,
                holdRebuild,
                timeline);
    }

    /** The views that stand still for it, if it is a rebuild. */
    Optional<Freeze> freeze() {
        return standstill.map(stopped -> stopped.freeze(migration));
    }

    public Phase phase() {
        if (isUndoing()) {
            return Phase.ROLLING_BACK;
        }
        if (swapped) {
            return Phase.SWAPPING;
        }
        return heldAtMillis.isPresent() ? Phase.HELD : Phase.FILLING;
    }

    /** Scan pacing is not in the log, so only a checkpoint can show that the fills are done for good. */
    public boolean readyToSwap() {
        return migration.hold()
                ? phase() == Phase.HELD && progress.finished()
                : !swapped && (progress.finished() || !migration.needsFilling());
    }

    public MigrationReport report(long nowMillis) {
        return report(nowMillis, List.of());
    }

    public MigrationReport reportWithUnsaved(long nowMillis) {
        return report(nowMillis, progress.unsaved().map(this::byTable).orElse(List.of()));
    }

    private MigrationReport report(long nowMillis, List<TableWork> unsaved) {
        return report(
                phase(),
                undoneBecause()
                        .or(() -> freedBecause)
                        .orElse(
                                isHeldButBehind()
                                        ? "it is catching up with a heavy write, and cannot be read until then"
                                        : ""),
                nowMillis,
                unsaved);
    }

    private List<TableWork> byTable(FillProgress done) {
        boolean goesBack =
                isUndoing() && !migration.plan().rebuild().orElseThrow().views().isEmpty();
        return goesBack ? done.byTableWithWayBack(migration.plan()) : done.byTable(migration.plan());
    }

    MigrationReport report(Phase phase, String detail, long nowMillis, List<TableWork> unsaved) {
        return new MigrationReport(
                migration.id(),
                migration.author(),
                phase,
                detail,
                migration.plan().tables(),
                byTable(progress),
                unsaved,
                migration.estimate(),
                migration.startedAtMillis(),
                heldAtMillis.orElse(nowMillis) - migration.startedAtMillis(),
                progress.diskBytes(),
                refusedSteps,
                migration.hold(),
                migration.submission().message(),
                migration.submission().commit(),
                List.of(),
                migration.startedAtMillis() - migration.submission().atMillis(),
                migration.undoes(),
                timeline.map(recorded -> recorded.withSwapUntil(nowMillis)));
    }
}
