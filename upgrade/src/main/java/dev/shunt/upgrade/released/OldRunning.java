package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.ReleasedHistory.Report;
import dev.shunt.upgrade.released.ReleasedHistory.ViewWork;
import dev.shunt.upgrade.released.UnfinishedMigration.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/** A migration that has begun and not ended. {@code standstill} is present for a rebuild. */
record OldRunning(
        OldMigration migration,
        boolean swapped,
        OldProgress progress,
        int refusedSteps,
        Optional<ViewsStopped> standstill,
        Optional<Long> heldAtMillis) {

    /** {@code undoneBecause} is present once it is being rolled back. */
    record ViewsStopped(Optional<String> undoneBecause) {}

    static OldRunning beginning(OldMigration migration, int refusedSteps) {
        return new OldRunning(
                migration,
                false,
                OldProgress.none(migration.id()),
                refusedSteps,
                migration.plan().rebuild().map(_ -> new ViewsStopped(Optional.empty())),
                Optional.empty());
    }

    long id() {
        return migration.id();
    }

    /** The migration's own, or the way back from it. */
    OldMigration.Route plan() {
        return isUndoing() ? migration.plan().rebuild().orElseThrow().restoration() : migration.plan();
    }

    Optional<String> undoneBecause() {
        return standstill.flatMap(ViewsStopped::undoneBecause);
    }

    boolean isUndoing() {
        return undoneBecause().isPresent();
    }

    boolean isHeld() {
        return !isUndoing() && !swapped && heldAtMillis.isPresent();
    }

    boolean isInTransition() {
        return !swapped && (migration.submission().hold() || needsFilling());
    }

    boolean canBeReplanned() {
        return !swapped && heldAtMillis.isEmpty() && !progress.finished() && standstill.isEmpty();
    }

    boolean canBeRequeued() {
        return isInTransition()
                && !isUndoing()
                && (migration.submission().hold() || !migration.edits().isEmpty());
    }

    boolean readyToSwap() {
        return migration.submission().hold() ? isHeld() : (progress.finished() || !needsFilling());
    }

    private boolean needsFilling() {
        return migration.plan().transition().needsFilling();
    }

    /** The live stores that have missed writes on its account. */
    List<Integer> stoppedIn(OldDataflow live) {
        OldDataflow during = live.overlaidWith(plan().transition(), migration.footprint());
        return live.stores().keySet().stream()
                .filter(id -> standstill.isPresent()
                        && !live.isTable(id)
                        && !live.stores().get(id).equals(during.stores().get(id)))
                .toList();
    }

    OldRunning with(OldProgress later) {
        return new OldRunning(migration, swapped, later, refusedSteps, standstill, heldAtMillis);
    }

    OldRunning heldAt(long atMillis) {
        return new OldRunning(migration, swapped, progress, refusedSteps, standstill, Optional.of(atMillis));
    }

    OldRunning swappedIn() {
        return new OldRunning(migration, true, progress, refusedSteps, standstill, heldAtMillis);
    }

    OldRunning turnedBack(String reason) {
        return new OldRunning(
                migration,
                false,
                progress.turnedBack(),
                refusedSteps,
                Optional.of(new ViewsStopped(Optional.of(reason))),
                heldAtMillis);
    }

    OldRunning withMoreRefusedSteps(int count) {
        return new OldRunning(migration, swapped, progress, refusedSteps + count, standstill, heldAtMillis);
    }

    UnfinishedMigration unfinished() {
        return migration.restarting().at(isHeld() ? UnfinishedMigration.Stage.HELD : UnfinishedMigration.Stage.BEGUN);
    }

    /** The way back from a rebuild names no views, so it is put down to the first that was stopped. */
    List<ViewWork> work() {
        var shares = new LinkedHashMap<>(migration.plan().work());
        if (isUndoing()) {
            migration.plan().rebuild().orElseThrow().views().stream()
                    .findFirst()
                    .ifPresent(first -> {
                        shares.remove(first);
                        shares.put(first, progress.allBut(shares.values()));
                    });
        }
        return shares.entrySet().stream()
                .map(share -> progress.workOf(share.getKey(), share.getValue()))
                .toList();
    }

    Report report(String phase, String detail, long atMillis) {
        Request submission = migration.submission();
        long started = migration.startedAtMillis();
        return new Report(
                id(),
                submission.author(),
                phase,
                detail,
                migration.plan().tables(),
                work(),
                migration.estimate(),
                started,
                heldAtMillis.orElse(atMillis) - started,
                progress.diskBytes(),
                refusedSteps,
                submission.hold(),
                submission.message(),
                submission.commit(),
                started - submission.atMillis(),
                migration.undoes());
    }
}
