package dev.shunt.coordinator.epoch;

import static dev.shunt.coordinator.epoch.UnsavedWork.CONSOLIDATION;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.AddedState;
import dev.shunt.ledger.Checkpoint;
import dev.shunt.ledger.FillProgress;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.EpochWork;
import dev.shunt.protocol.ToWorker;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a generation takes a checkpoint, and records it once enough copies of every shard are flushed. */
final class Checkpointer {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

    /** A failover replays this much work and what is done during one save, and must leave room in the 10 s. */
    private static final double SECONDS_AT_RISK = 1;

    private static final Duration LONGEST_GAP = Duration.ofSeconds(5);
    private static final Duration SHORT_WAIT = Duration.ofMillis(200);
    private static final Duration IDLE_AFTER = Duration.ofSeconds(1);
    private static final double PRESSURE_THAT_FORCES = 0.35;

    private final LeaderTerm term;
    private final Roster roster;
    private final GenerationWorkers workers;
    private final WriteWindow window;
    private final CatchUps catchUps;
    private final ScanWindow scanWindow;
    private final CheckpointCopies copies;
    private boolean saving;
    private boolean onOneHost;
    private boolean hasUnsavedStep;
    /** The time that a replay would take, to the power of {@link UnsavedWork#CONSOLIDATION}. */
    private double unsavedWork;

    private int unsavedEpochs;
    private Duration cutAt;
    private Duration nextLookAtCopies = Duration.ZERO;
    private Duration lastSave = Duration.ZERO;
    private Duration workedAt = Duration.ZERO;
    private double pressureAfterEpoch;
    private List<FillProgress> progress = List.of();
    private List<FillProgress> beingSaved = List.of();

    Checkpointer(
            LeaderTerm term,
            Roster roster,
            GenerationWorkers workers,
            WriteWindow window,
            CatchUps catchUps,
            ScanWindow scanWindow) {
        this.scanWindow = scanWindow;
        this.catchUps = catchUps;
        this.window = window;
        this.term = term;
        this.roster = roster;
        this.workers = workers;
        copies = new CheckpointCopies(term, roster, workers.generation().leaders());
        cutAt = term.loop().now();
    }

    /** Fills wait until after a replay, so theirs is work that a failover loses but that would not hold up the frontier. */
    void worked(Duration took, boolean forFills, boolean ofLoads, double pressure) {
        workedAt = term.loop().now();
        double seconds = took.toNanos() / 1e9;
        // A load's rows are all different, so they take as long in one epoch as in many.
        unsavedWork += forFills ? seconds / 3 : Math.max(Math.pow(seconds, CONSOLIDATION), ofLoads ? seconds : 0);
        unsavedEpochs++;
        pressureAfterEpoch = pressure;
    }

    /** A migration has finished something that it must not have to do again. */
    void stepFinished() {
        hasUnsavedStep = true;
    }

    void progressed(FillProgress more) {
        progress = FillProgress.combine(progress, List.of(more));
    }

    /** A migration falls behind. No checkpoint that is recorded from now on may call it finished on account of an earlier epoch. */
    void unfinish(long migration) {
        UnaryOperator<FillProgress> unfinished = each -> each.migration() == migration ? each.unfinished() : each;
        progress = progress.stream().map(unfinished).toList();
        beingSaved = beingSaved.stream().map(unfinished).toList();
    }

    /** The fullest node's share of the memory for unsaved changes. */
    double pressure() {
        // With nothing to save and nothing being saved, waiting would free nothing.
        return unsavedEpochs == 0 && !saving ? 0 : Math.max(pressureAfterEpoch, roster.unsavedPressure());
    }

    boolean isSaving() {
        return saving;
    }

    /** Whether the recorded checkpoint has all epochs so far. */
    boolean holdEverything() {
        return !saving && unsavedEpochs == 0;
    }

    /** How long the next may be expected to take, judging by the last. */
    Duration timeToSave() {
        return holdEverything() ? Duration.ZERO : Collections.max(List.of(lastSave, savingFor()));
    }

    void tellRosterWhatSavesTake() {
        roster.savesTake(lastSave, savingFor());
    }

    private Duration savingFor() {
        return saving ? term.loop().since(cutAt) : Duration.ZERO;
    }

    /** A swap needs the next checkpoint, which could not be cut during an epoch that started before this one is recorded. */
    boolean isWorthWaitingFor() {
        return saving
                && progress.stream().anyMatch(FillProgress::finished)
                && term.loop().since(workedAt).compareTo(SHORT_WAIT) < 0;
    }

    /** Merges take effect at a seal, so without this an idle cluster would never free a dropped store's files. */
    boolean wantsAnEmptyEpoch() {
        return !saving && term.loop().since(workedAt).compareTo(IDLE_AFTER) >= 0 && roster.awaitsEpoch();
    }

    boolean isDue(boolean forOutputs) {
        if (saving || unsavedEpochs == 0) {
            return false;
        }
        boolean wanted = forOutputs
                || hasUnsavedStep
                || term.cutOver().wantsACheckpoint()
                || window.wantsACheckpoint(term.loop().since(cutAt))
                || progress.stream().anyMatch(FillProgress::finished)
                || unsavedWork >= Math.pow(SECONDS_AT_RISK, CONSOLIDATION)
                || pressure() >= PRESSURE_THAT_FORCES
                || 3 * term.ledger().writes().heldBytes() >= term.limits().backlogBytes()
                || term.loop().since(cutAt).compareTo(LONGEST_GAP) >= 0;
        return wanted && copies.canBeDurable();
    }

    /** Runs {@code resume} when the shards have been cut, and the next epoch may start, and {@code recorded} when the log has the checkpoint. */
    void cut(EpochId after, CommitPoint point, Runnable resume, Runnable recorded) {
        CheckpointId parent = term.state().checkpoint().id();
        // The ledger may already be in a successor's generation, whose files must not be forged.
        var id = new CheckpointId(after.generation(), parent.number() + 1);
        beingSaved = progress;
        scanWindow.checkpointCut(term.loop().now());
        saving = true;
        window.checkpointCut();
        cutAt = term.loop().now();
        hasUnsavedStep = false;
        unsavedWork = 0;
        unsavedEpochs = 0;
        progress = List.of();
        SortedSet<NodeId> usable = roster.usable();
        Map<Long, AddedState> added = term.state().journal().addedState();
        workers.order(
                ToWorker.CUT,
                (node, fence) ->
                        new ToWorker.CutCheckpoint(fence, after, parent, id, copies.followers(node, usable), added),
                _ -> {
                    resume.run();
                    workers.order(
                            ToWorker.SAVED,
                            (_, fence) -> new ToWorker.AwaitCheckpoint(fence, id),
                            replies -> record(new Checkpoint(id, point), ToWorker.Saved.together(replies), recorded));
                });
    }

    private void record(Checkpoint checkpoint, ToWorker.Saved saved, Runnable recorded) {
        Map<ShardId, SortedSet<NodeId>> holders = saved.holders();
        // The log is trimmed behind a checkpoint, so from then on these copies are all there is.
        if (holders.size() < term.shape().shardCount()
                || !holders.values().stream().allMatch(term.shape()::isDurable)) {
            workers.fail("too few copies of a checkpoint were flushed");
            return;
        }
        warnIfOnOneHost(holders);
        var step = new Step.RecordCheckpoint(
                checkpoint,
                beingSaved.stream()
                        .map(each -> each.taking(saved.bytesByNode(each.migration())))
                        .toList(),
                term.loop().wallMillis(),
                Optional.of(window.prices()).filter(_ -> term.shape().featureLevel() >= EpochWork.LEVEL));
        workers.record(step, () -> {
            LOG.debug("{} took {} ms", checkpoint, term.loop().since(cutAt).toMillis());
            roster.saved(checkpoint.id(), holders);
            saving = false;
            scanWindow.checkpointRecorded(term.loop().now());
            window.checkpointRecorded();
            HoldLimits.enforce(term, catchUps, saved);
            pressureAfterEpoch = 0;
            lastSave = term.loop().since(cutAt);
            recorded.run();
        });
    }

    private void warnIfOnOneHost(Map<ShardId, SortedSet<NodeId>> holders) {
        boolean before = onOneHost;
        onOneHost = term.shape().hostCount(term.shape().staying()) > 1
                && holders.values().stream().anyMatch(nodes -> term.shape().hostCount(nodes) == 1);
        if (onOneHost && !before) {
            LOG.warn("Going on with one of the two hosts. New writes are on that one only, until the other is back.");
        }
    }

    /** Finding out takes a look at every shard, and the nodes' reports change no more often than this is done. */
    void tellWindowWhetherAnyIsPossible() {
        if (term.loop().now().compareTo(nextLookAtCopies) >= 0) {
            nextLookAtCopies = term.loop().now().plus(SHORT_WAIT);
            window.checkpointsArePossible(copies.canBeDurable());
        }
    }
}
