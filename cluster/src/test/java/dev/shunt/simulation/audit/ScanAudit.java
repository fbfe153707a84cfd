package dev.shunt.simulation.audit;

import dev.shunt.dataflow.Store;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.FillProgress;
import dev.shunt.ledger.Journal;
import dev.shunt.planner.Plan;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.ToWorker;
import dev.shunt.simulation.world.NodeProcess;
import dev.shunt.simulation.world.Observer;
import dev.shunt.simulation.world.World;
import dev.shunt.storage.CheckpointId;
import dev.shunt.storage.StateReader;
import dev.shunt.topology.ShardId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * No scanning that a recorded checkpoint holds is done again. Cursors never fall behind the checkpoint that their
 * generation began at; every generation begins at the newest; and the journal counts exactly what checkpoints hold.
 */
public final class ScanAudit implements Observer {
    /** Where the engine keeps each fill's cursor: the next key, or nothing once it has finished. */
    static final int CURSORS = 1 << 30;

    private static final byte[] ANY = new byte[0];

    private record Piece(EpochId epoch, int fill, long rows) {}

    private final World world;
    private final List<Piece> pieces = new ArrayList<>();
    private final Map<CheckpointId, EpochId> cutAfter = new HashMap<>();
    private final Map<Long, EpochId> savedByGeneration = new HashMap<>();
    private final Map<Long, CheckpointId> startByGeneration = new HashMap<>();
    private Set<Integer> runningFills = Set.of();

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
                        .forEach((fill, rows) -> pieces.add(new Piece(order.epoch(), fill, rows))));
            }
            case ToWorker.CutCheckpoint order -> {
                var _ = reply.thenRun(() -> cutAfter.put(order.checkpoint(), order.after()));
            }
            case ToWorker.StartGeneration order ->
                world.check(
                        order.checkpoint().equals(startByGeneration.get(order.generation())),
                        "%s is not from the newest checkpoint",
                        order);
            default -> {}
        }
    }

    @Override
    public void committed(Commit commit) {
        ClusterState state = commit.after();
        startByGeneration.putIfAbsent(
                state.generation().number(), state.checkpoint().id());
        Optional<Journal.Running> filling = state.journal().filling();
        runningFills = filling.map(running -> fillsOf(running.plan())).orElse(Set.of());
        if (!state.generation().equals(commit.before().generation()) && filling.isPresent()) {
            world.count(rowsSaved(runningFills) > 0 ? "fill: resumed from a checkpoint" : "fill: begun again");
        }
        if (!state.checkpoint().equals(commit.before().checkpoint())) {
            EpochId epoch = cutAfter.get(state.checkpoint().id());
            savedByGeneration.put(epoch.generation(), epoch);
            filling.ifPresent(running -> checkJournal(running.progress()));
        }
    }

    @Override
    public void sealed(ShardId shard, StateReader start, StateReader now) {
        for (int fill : runningFills) {
            byte[] key = ByteBuffer.allocate(Integer.BYTES).putInt(fill).array();
            byte[] saved = start.get(CURSORS, key);
            byte[] current = now.get(CURSORS, key);
            world.check(
                    saved == null || (current != null && !isBehind(current, saved)),
                    "fill %d went back on %s",
                    fill,
                    shard);
        }
    }

    public static Set<Integer> fillsOf(Plan plan) {
        var fills = new TreeSet<Integer>();
        for (Store store : plan.transition().stores()) {
            if (store instanceof Store.Derived derived) {
                derived.inputs().forEach(input -> input.fill().ifPresent(fills::add));
            }
        }
        return fills;
    }

    static boolean hasCursors(StateReader state) {
        try (StateReader.Entries cursors = state.scan(CURSORS, ANY, ANY)) {
            return cursors.next();
        }
    }

    private void checkJournal(FillProgress progress) {
        for (int fill : runningFills) {
            long saved = rowsSaved(Set.of(fill));
            world.check(
                    progress.rowsScannedByFill().getOrDefault(fill, 0L) == saved,
                    "fill %d has saved %d rows, not %s",
                    fill,
                    saved,
                    progress);
        }
    }

    private static boolean isBehind(byte[] cursor, byte[] other) {
        return cursor.length > 0 && (other.length == 0 || Arrays.compareUnsigned(cursor, other) < 0);
    }

    private long rows(Predicate<Piece> counted) {
        return pieces.stream().filter(counted).mapToLong(Piece::rows).sum();
    }
}
