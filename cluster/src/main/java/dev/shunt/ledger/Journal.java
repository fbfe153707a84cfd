package dev.shunt.ledger;

import dev.shunt.algebra.SourceFile;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.TableWork;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Freeze;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.estimate.Countdown;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Rebuild;
import dev.shunt.planner.Reversal;
import dev.shunt.protocol.Publication;
import dev.shunt.topology.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The versions of the graph, and where the one running migration stands.
 *
 * <pre>
 * begin -> FILLING -- checkpoint with all fills finished, swap --> SWAPPING -- publish --> DONE
 *             `-- roll back --> ROLLED_BACK
 * </pre>
 *
 * The swap goes straight to DONE if the epoch that is published already has the new version's stores.
 *
 * <p>A migration that was asked to hold goes from FILLING to HELD, once an epoch that can serve both versions has been
 * published. It stays there until a person swaps it in or rolls it back.
 *
 * <p>A rebuild cannot just be dropped, as its views have stopped. Rolling it back leads to ROLLING_BACK, in which its
 * restoration is filled, swapped and published in the same way, and only then to ROLLED_BACK.
 */
public record Journal(
        GraphVersion live,
        Optional<GraphVersion> prior,
        boolean reverted,
        Optional<Running> running,
        List<Ended> history,
        long lastMigration,
        int firstFreeNumber) {
    static final Journal EMPTY =
            new Journal(GraphVersion.EMPTY, Optional.empty(), false, Optional.empty(), List.of(), 0, 1);

    private static final int HISTORY_KEPT = 200;

    public record Running(
            Migration migration,
            boolean swapped,
            FillProgress progress,
            int refusedSteps,
            Optional<Standstill> standstill,
            Optional<Long> heldAtMillis) {
        /** The plan that is being carried out: the migration's own, or the way back from it. */
        public Plan plan() {
            return isUndoing() ? migration.plan().rebuild().orElseThrow().restoration() : migration.plan();
        }

        /** For a rebuild, or the way back from one, as far as the checkpoints have recorded it. */
        public Optional<Countdown> countdown() {
            return standstill.map(stopped -> {
                var countdown = new Countdown(migration.estimate(), plan().transition(), stopped.sinceMillis());
                countdown.count(progress.rowsScannedByFill(), progress.rowsWrittenByStore());
                return countdown;
            });
        }

        public boolean isUndoing() {
            return undoneBecause().isPresent();
        }

        private Optional<String> undoneBecause() {
            return standstill.flatMap(Standstill::undoneBecause);
        }

        private Running with(FillProgress later) {
            return new Running(migration, swapped, later, refusedSteps, standstill, heldAtMillis);
        }

        private Running heldAt(long atMillis) {
            return new Running(migration, swapped, progress, refusedSteps, standstill, Optional.of(atMillis));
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
                    ? phase() == Phase.HELD
                    : !swapped && (progress.finished() || !migration.needsFilling());
        }

        public MigrationReport report(long nowMillis) {
            return report(nowMillis, Optional.empty());
        }

        /** {@code unsaved} is what only the coordinator knows: how far the fills have come since the last checkpoint. */
        public MigrationReport report(long nowMillis, Optional<FillProgress> unsaved) {
            return report(
                    phase(),
                    undoneBecause().orElse(""),
                    nowMillis,
                    unsaved.filter(more -> progress.isOfSameFills(more) && !progress.finished())
                            .map(more -> more.byTable(migration.plan()))
                            .orElse(List.of()));
        }

        private MigrationReport report(Phase phase, String detail, long nowMillis, List<TableWork> unsaved) {
            return new MigrationReport(
                    migration.id(),
                    migration.author(),
                    phase,
                    detail,
                    migration.plan().tables(),
                    progress.byTable(migration.plan()),
                    unsaved,
                    migration.estimate(),
                    migration.startedAtMillis(),
                    heldAtMillis.orElse(nowMillis) - migration.startedAtMillis(),
                    progress.diskBytes(),
                    refusedSteps);
        }
    }

    public record Ended(String token, MigrationReport report) {}

    /** The migration whose hidden state the shards are building or holding, if any. */
    public Optional<Running> filling() {
        return running.filter(current -> !current.swapped()
                && (current.migration().hold() || current.migration().needsFilling()));
    }

    /** The migration whose new version every epoch from now on can serve beside the live one, in a replay too. */
    public Optional<Migration> held() {
        return filling()
                .filter(current -> current.migration.hold() && current.progress.finished())
                .map(Running::migration);
    }

    /** The disk that the running migration was promised on a node, and has not used yet. */
    public long reservedDiskBytes(NodeId node) {
        return filling()
                .filter(current -> !current.progress.finished())
                .map(current -> Math.max(
                        0,
                        current.migration.reservedDiskBytes()
                                - current.progress.diskBytesByNode().getOrDefault(node, 0L)))
                .orElse(0L);
    }

    /** A revert whose outcome was unknown is run again, so a second one must stay where the first has led. */
    public Optional<List<SourceFile>> revertSources() {
        return reverted ? Optional.of(live.sources()) : prior.map(earlier -> Reversal.sources(live, earlier));
    }

    /** What the shards must keep now. */
    public Dataflow dataflow() {
        return filling().map(current -> current.plan().transition()).orElse(live.dataflow());
    }

    /** The views that stand still under that dataflow. */
    public Optional<Freeze> freeze() {
        return filling().flatMap(current -> current.standstill.map(standstill -> standstill.freeze(current.migration)));
    }

    /** Whether a published epoch has all the stores of the running migration's new version, complete. */
    boolean nextIsReadableAt(Publication publication) {
        Running current = running.orElseThrow();
        boolean complete = filling().isEmpty() || publication.filled().equals(Optional.of(current.migration.id()));
        return complete
                && !current.isUndoing()
                && publication.version() == live.number()
                && dataflow().includes(current.plan().next().dataflow());
    }

    /** As it stood before the running migration began. */
    Journal beforeRunning() {
        return new Journal(live, prior, reverted, Optional.empty(), history, lastMigration, firstFreeNumber);
    }

    /** Every migration that is remembered, oldest first. */
    public List<MigrationReport> reports(long nowMillis) {
        var reports = new ArrayList<>(history.stream().map(Ended::report).toList());
        running.ifPresent(current -> reports.add(current.report(nowMillis)));
        return reports;
    }

    Optional<Journal> begin(Step.BeginMigration step, CommitPoint committed) {
        Migration migration = step.migration();
        if (running.isPresent() || migration.id() != lastMigration + 1 || step.firstFreeNumber() != firstFreeNumber) {
            return Optional.empty();
        }
        Optional<Standstill> standstill = migration
                .plan()
                .rebuild()
                .map(_ -> new Standstill(committed, migration.startedAtMillis(), Optional.empty()));
        var started = new Running(migration, false, FillProgress.none(migration.id()), 0, standstill, Optional.empty());
        return Optional.of(new Journal(
                live,
                prior,
                reverted,
                Optional.of(started),
                history,
                migration.id(),
                migration.plan().nextFreeNumber()));
    }

    Journal progressed(FillProgress progress) {
        return beforeSwap(progress.migration())
                .filter(current -> current.phase() != Phase.HELD && current.progress.isOfSameFills(progress))
                .map(current -> with(current.with(current.progress.then(progress))))
                .orElse(this);
    }

    Optional<Journal> swap(long migration) {
        return beforeSwap(migration)
                .filter(Running::readyToSwap)
                .map(current -> new Journal(
                        current.plan().next(),
                        keepsDefinitions(current) ? prior : Optional.of(live),
                        keepsDefinitions(current) ? reverted : current.migration.revert(),
                        Optional.of(new Running(
                                current.migration,
                                true,
                                current.progress,
                                current.refusedSteps,
                                current.standstill,
                                current.heldAtMillis)),
                        history,
                        lastMigration,
                        firstFreeNumber));
    }

    /** Undoing a rebuild, or building views again that were set aside, does not change where a revert leads. */
    private boolean keepsDefinitions(Running current) {
        return current.isUndoing() || current.plan().next().sources().equals(live.sources());
    }

    Optional<Journal> rollBack(Step.RollBack step) {
        return beforeSwap(step.migration())
                .filter(current -> !current.isUndoing())
                .map(current -> current.standstill.isEmpty()
                        ? end(current, Phase.ROLLED_BACK, step.reason(), step.atMillis())
                        : with(new Running(
                                current.migration,
                                false,
                                current.progress.turnedBack(),
                                current.refusedSteps,
                                current.standstill.map(standstill -> standstill.undone(step)),
                                current.heldAtMillis)));
    }

    Journal published(Publication publication, long atMillis) {
        return publication
                .held()
                .flatMap(this::beforeSwap)
                .filter(current -> current.heldAtMillis.isEmpty())
                .map(current -> with(current.heldAt(atMillis)))
                .orElseGet(() -> readable(publication.version(), atMillis));
    }

    private Journal readable(long version, long atMillis) {
        return running.filter(current -> current.swapped && version == live.number())
                .map(current -> end(
                        current,
                        current.isUndoing() ? Phase.ROLLED_BACK : Phase.DONE,
                        current.undoneBecause().orElse(""),
                        atMillis))
                .orElse(this);
    }

    /** It uses up a number, so that a plan which was made before, and may count on the freed state, cannot begin. */
    Optional<Journal> release(long version) {
        return running.isEmpty() && live.number() == version && live.retainsPrior()
                ? Optional.of(new Journal(
                        live.released(), prior, reverted, running, history, lastMigration, firstFreeNumber + 1))
                : Optional.empty();
    }

    /** A plan that was made before cannot begin afterwards. */
    Journal withNumbersTaken(int count) {
        return new Journal(live, prior, reverted, running, history, lastMigration, firstFreeNumber + count);
    }

    /** Every dataflow that is in force or may come to be. */
    List<Dataflow> possibleDataflows() {
        var plans = running.stream()
                .flatMap(current -> Stream.concat(
                        Stream.of(current.migration.plan()),
                        current.migration.plan().rebuild().map(Rebuild::restoration).stream()));
        return Stream.concat(
                        Stream.of(live.dataflow()),
                        plans.flatMap(
                                plan -> Stream.of(plan.transition(), plan.next().dataflow())))
                .toList();
    }

    /** A coordinator may wake long after its migration has ended, so refusals count toward the newest one. */
    Journal refused(int count) {
        if (running.isPresent()) {
            Running current = running.get();
            return with(new Running(
                    current.migration,
                    current.swapped,
                    current.progress,
                    current.refusedSteps + count,
                    current.standstill,
                    current.heldAtMillis));
        }
        if (history.isEmpty()) {
            return this;
        }
        var amended = new ArrayList<>(history);
        Ended last = amended.removeLast();
        amended.add(new Ended(last.token, last.report.withRefusedSteps(last.report.refusedSteps() + count)));
        return new Journal(live, prior, reverted, running, amended, lastMigration, firstFreeNumber);
    }

    private Optional<Running> beforeSwap(long migration) {
        return running.filter(current -> current.migration.id() == migration && !current.swapped);
    }

    private Journal with(Running next) {
        return new Journal(live, prior, reverted, Optional.of(next), history, lastMigration, firstFreeNumber);
    }

    private Journal end(Running current, Phase phase, String detail, long atMillis) {
        var longer = new ArrayList<>(history.subList(Math.max(0, history.size() + 1 - HISTORY_KEPT), history.size()));
        longer.add(new Ended(current.migration.token(), current.report(phase, detail, atMillis, List.of())));
        return new Journal(live, prior, reverted, Optional.empty(), longer, lastMigration, firstFreeNumber);
    }
}
