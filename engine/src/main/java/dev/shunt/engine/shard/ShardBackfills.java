package dev.shunt.engine.shard;

import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.build.ShardSnapshot;
import dev.shunt.engine.guard.ShardGuard;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.storage.ShardState;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.Space;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All the backfills of one shard, and the spaces that they keep in its state. */
public final class ShardBackfills {
    private final ShardId shard;
    private final ShardState state;

    /** In the program's order. */
    private final Map<BackfillId, ShardBackfill> backfills = new LinkedHashMap<>();

    private final Map<StoreId, List<ShardBackfill>> byStore = new HashMap<>();

    ShardBackfills(ShardId shard, ShardState state) {
        this.shard = shard;
        this.state = state;
    }

    /** Once the stores' own spaces are those of the program. */
    void adopt(Program program) {
        var known = new HashMap<>(backfills);
        backfills.clear();
        byStore.clear();
        long cohort = program.backfills().stream()
                .filter(backfill -> backfill.missed().isEmpty())
                .map(Backfill::id)
                .filter(id -> state.note(ShardBackfill.home(id)).isEmpty())
                .mapToLong(BackfillId::number)
                .min()
                .orElse(0);
        var wanted = new HashSet<Space>();
        for (Backfill backfill : program.backfills()) {
            ShardBackfill own =
                    known.computeIfAbsent(backfill.id(), _ -> new ShardBackfill(backfill, state, cohort, program));
            own.recompiled(backfill);
            backfills.put(backfill.id(), own);
            byStore.computeIfAbsent(backfill.store(), _ -> new ArrayList<>()).add(own);
            wanted.addAll(own.spaces());
        }
        state.heldSpaces().stream()
                .filter(space -> ShardBackfill.isOfABackfill(space) && !wanted.contains(space))
                .toList()
                .forEach(state::drop);
    }

    /** Backfills start and are attached on all shards at once, so any shard can answer for all. */
    public ShardBackfill of(Backfill backfill) {
        return backfills.get(backfill.id());
    }

    List<ShardBackfill> of(StoreNode store) {
        return byStore.getOrDefault(store.store().id(), List.of());
    }

    /**
     * Comes before an epoch's writes. It attaches first, so that the snapshots of the backfills that start have those rows.
     *
     * @return the rows that it has attached, by their store's number
     */
    Map<Integer, Long> begin(Program program, BuildStep step, WorkContext work) {
        var attached = new TreeMap<Integer, Long>();
        var snapshots = new TreeMap<BackfillId, ShardSnapshot>();
        for (ShardBackfill own : backfills.values()) {
            BackfillId id = own.id();
            if (step.attaching().contains(id)) {
                ShardGuard.runUntimed(
                        List.of(new StoreId(id.store())),
                        () -> attached.merge(
                                id.store(), own.attach(step.builder().result(id, shard), work), Long::sum));
            } else if (own.phase() == ShardBackfill.Phase.RUNNING) {
                step.builder().save(id, shard, own.saved()).ifPresent(own::save);
            }
        }
        for (ShardBackfill own : backfills.values()) {
            if (step.starting().contains(own.id())) {
                snapshots.put(own.id(), own.start(program));
            }
            if (step.fallingBehind().contains(own.id())) {
                own.fallBehind();
            }
        }
        if (!snapshots.isEmpty()) {
            step.scans().accept(shard, snapshots);
        }
        return attached;
    }

    /** Whether the inputs that a backfill owes are to be given their changes. */
    boolean wantsChanges(BackfillId id) {
        ShardBackfill own = backfills.get(id);
        return own.takesChanges() && !own.stopsAtImages();
    }
}
