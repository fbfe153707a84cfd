package dev.shunt.engine.shard;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.exchange.Router;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.guard.ShardGuard;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.storage.ShardState;
import dev.shunt.topology.ShardId;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the engine knows of a led shard between epochs. All of it that counts can be read again from the state. */
public final class Shard {
    final ShardId id;
    final ShardState state;
    final Router router;
    final Checks checks;

    private final ShardBackfills backfills;
    private final Int2LongMap rowsWrittenByStore = new Int2LongOpenHashMap();

    /** The {@link StoreNode#index indexes} of the stores that have a backfill. */
    final BitSet backfilled = new BitSet();

    /** Those stores, and the forks. */
    private final List<StoreId> migrating = new ArrayList<>();

    private Program program;

    /** Reads the state, so it belongs on the shard's thread. */
    public Shard(ShardId id, ShardState state, Router router) {
        this.id = id;
        this.state = state;
        this.router = router;
        this.checks = new Checks(state);
        this.backfills = new ShardBackfills(id, state);
    }

    public ShardBackfills backfills() {
        return backfills;
    }

    /** Makes the state that of a program, whichever it was for. */
    public void adopt(Program next) {
        SpaceReconciler.reconcile(state, next);
        backfills.adopt(next);
        checks.reconcile(next);
        rowsWrittenByStore.keySet().removeIf((int store) -> next.node(new StoreId(store)) == null);
        backfilled.clear();
        next.backfills().forEach(backfill -> backfilled.set(backfill.target().index()));
        migrating.clear();
        for (StoreNode node : next.stores()) {
            if (node.store() instanceof Store.Derived derived
                    && !StoreId.isTwin(derived.id())
                    && (derived.forkOf().isPresent() || backfilled.get(node.index()))) {
                migrating.add(derived.id());
            }
        }
        program = next;
    }

    public ShardEpoch begin(BuildStep step, EpochGuard epoch) {
        Map<Integer, Long> writtenBefore = migrationWrites();
        ShardGuard guard = epoch.forShard(id);
        try {
            backfills.begin(program, step, guard.unlimited()).forEach(this::countWritten);
            return new ShardEpoch(this, program, backfills, guard, writtenBefore);
        } catch (StoreFailure failure) {
            throw failure.inBackfill();
        }
    }

    void countWritten(int store, long rows) {
        rowsWrittenByStore.put(store, rowsWrittenByStore.get(store) + rows);
    }

    /** The rows that were written or attached since the state was opened. A group counts once an epoch. */
    public long written(StoreId store) {
        return rowsWrittenByStore.get(store.number());
    }

    /** {@link #written} for each store that a migration forks or fills, by its number. */
    Map<Integer, Long> migrationWrites() {
        Map<Integer, Long> written = new TreeMap<>();
        migrating.forEach(store -> written.put(store.number(), written(store)));
        return written;
    }
}
