package dev.shunt.simulation.audit;

import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.ProgramCompiler;
import dev.shunt.engine.shard.ShardBackfill;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.FillProgress;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.planner.Plan;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.ShardId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * No backfill that a recorded checkpoint holds attached is done again: it stays attached, and nothing more is scanned for it.
 * Every generation begins at the newest checkpoint, and the journal counts exactly what checkpoints hold.
 */
public final class ScanAudit implements Observer {
    private record Piece(EpochId epoch, int fill, long rows) {}

    private final World world;
    private final List<Piece> pieces = new ArrayList<>();
    private final Map<CheckpointId, EpochId> cutAfter = new HashMap<>();
    private final Map<Long, EpochId> savedByGeneration = new HashMap<>();
    private final Map<Long, CheckpointId> startByGeneration = new HashMap<>();
    private Set<Integer> runningFills = Set.of();
    private List<Backfill> runningBackfills = List.of();
    private List<Dataflow> compiled = List.of();

    /** The fills all of whose backfills were attached in a checkpoint that some generation began at, and the first such generation. */
    private final Map<Integer, Long> finishedBefore = new HashMap<>();

    private long generation;

    ScanAudit(World world) {
        this.world = world;
    }

    /** The rows that workers have scanned for these fills, in all generations. */
    public long rowsScanned(Collection<Integer> fills) {
        return rows(piece -> fills.contains(piece.fill));
    }

    /** Those of them that some recorded checkpoint holds. */
    public long rowsSaved(Collection<Integer> fills) {
        return rows(piece -> fills.contains(piece.fill)
                && piece.epoch.compareTo(savedByGeneration.getOrDefault(piece.epoch.generation(), EpochId.NONE)) <= 0);
    }

    @Override
    public void handling(NodeProcess receiver, Object request, CompletableFuture<?> reply) {
        switch (request) {
            case ToWorker.RunEpoch order -> {
                var _ = reply.thenAccept(report -> ((ToWorker.EpochReport) report)
                        .outcome()
                        .rowsScannedByFill()
                        .forEach((fill, rows) -> {
                            world.check(
                                    order.epoch().generation() < finishedBefore.getOrDefault(fill, Long.MAX_VALUE),
                                    "fill %d was scanned again",
                                    fill);
                            pieces.add(new Piece(order.epoch(), fill, rows));
                        }));
            }
            case ToWorker.CutCheckpoint order -> {
                var _ = reply.thenRun(() -> cutAfter.put(order.checkpoint(), order.after()));
            }
            case ToWorker.StartGeneration order ->
                world.check(
                        order.checkpoint().equals(startByGeneration.get(order.generation())),
                        "%s is not from the newest checkpoint",
                        order);
            case null, default -> {}
        }
    }

    @Override
    public void committed(Commit commit) {
        ClusterState state = commit.after();
        startByGeneration.putIfAbsent(
                state.generation().number(), state.checkpoint().id());
        List<RunningMigration> filling = state.journal().filling();
        List<Dataflow> transitions =
                filling.stream().map(running -> running.plan().transition()).toList();
        if (!transitions.equals(compiled)) {
            compiled = transitions;
            runningFills = transitions.stream()
                    .flatMap(transition -> transition.fills().stream())
                    .collect(Collectors.toSet());
            runningBackfills = transitions.stream()
                    .flatMap(transition ->
                            new ProgramCompiler(1, Sizes.STANDARD).compile(transition).backfills().stream())
                    .toList();
        }
        generation = state.generation().number();
        if (!state.generation().equals(commit.before().generation()) && !filling.isEmpty()) {
            world.count(rowsSaved(runningFills) > 0 ? "fill: resumed from a checkpoint" : "fill: begun again");
        }
        if (!state.checkpoint().equals(commit.before().checkpoint())) {
            EpochId epoch = cutAfter.get(state.checkpoint().id());
            savedByGeneration.put(epoch.generation(), epoch);
            filling.forEach(running -> checkJournal(running.progress(), fillsOf(running.plan())));
        }
    }

    @Override
    public void sealed(ShardId shard, StateReader start, StateReader now) {
        var finished = new HashSet<>(runningFills);
        for (Backfill backfill : runningBackfills) {
            if (!ShardBackfill.isAttachedIn(start, backfill.id())) {
                backfill.fills().forEach(finished::remove);
            } else {
                world.check(ShardBackfill.isAttachedIn(now, backfill.id()), "%s went back on %s", backfill.id(), shard);
            }
        }
        finished.forEach(fill -> finishedBefore.putIfAbsent(fill, generation));
    }

    public static Set<Integer> fillsOf(Plan plan) {
        return plan.transition().fills();
    }

    private void checkJournal(FillProgress progress, Set<Integer> fills) {
        for (int fill : fills) {
            long saved = rowsSaved(Set.of(fill));
            world.check(
                    progress.rowsScannedByFill().getOrDefault(fill, 0L) == saved,
                    "fill %d has saved %d rows, not %s",
                    fill,
                    saved,
                    progress);
        }
    }

    private long rows(Predicate<Piece> counted) {
        return pieces.stream().filter(counted).mapToLong(Piece::rows).sum();
    }
}
