package dev.shunt.engine.shard;

import dev.shunt.dataflow.FillBudget;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.program.FillInlet;
import dev.shunt.engine.program.Program;
import dev.shunt.engine.program.StoreNode;
import dev.shunt.storage.ShardState;
import dev.shunt.topology.ShardId;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** What the engine knows of a led shard between epochs. All of it can be read again from the state. */
public final class Shard {
    final ShardId id;
    final int shardCount;
    final ShardState state;
    final SpaceReconciler spaces;
    final FillCursors cursors;
    final Checks checks;

    final Map<StoreId, Long> rowsWrittenByTable = new HashMap<>();
    private final Int2LongOpenHashMap rowsBeyondEntries = new Int2LongOpenHashMap();
    int[] lastPartials;
    private Program program;

    /** The spaces of each fork and of each store with a fill, by the store's number. */
    private final Map<Integer, Set<Integer>> migrating = new TreeMap<>();

    /** The stores that may have a spool. */
    private final List<StoreNode.Derived> spooling = new ArrayList<>();

    /** Reads the state, so it belongs on the shard's thread. */
    public Shard(ShardId id, int shardCount, ShardState state) {
        this.shardCount = shardCount;
        this.id = id;
        this.state = state;
        this.spaces = new SpaceReconciler(state);
        this.cursors = new FillCursors(state);
        this.checks = new Checks(state);
    }

    @SuppressWarnings("ReferenceEquality") // A dataflow is compiled once, so another program is another object.
    public ShardEpoch begin(Program next, FillBudget fills, EpochGuard guard) {
        if (next != program) {
            adopt(next);
        }
        return new ShardEpoch(this, next, fills, guard);
    }

    private void adopt(Program next) {
        List<Store> stores = next.stores().stream().map(StoreNode::store).toList();
        spaces.reconcile(stores);
        checks.reconcile(stores);
        migrating.clear();
        for (Store store : stores) {
            if (store instanceof Store.Derived derived && isMigrating(derived)) {
                migrating.put(store.id().number(), spaces.of(store));
            }
        }
        spooling.clear();
        for (StoreNode node : next.stores()) {
            if (node instanceof StoreNode.Derived derived
                    && !derived.fillInlets().isEmpty()) {
                spooling.add(derived);
            }
        }
        cursors.retain(next.fillLevels().keySet());
        lastPartials = new int[next.inletCount()];
        program = next;
    }

    private static boolean isMigrating(Store.Derived store) {
        return store.forkOf().isPresent()
                || store.inputs().stream().anyMatch(input -> input.fill().isPresent());
    }

    /** The levels of the sources that a fill has yet to finish, and of the stores that have a spool to drain. */
    BitSet unfilledLevels() {
        BitSet levels = new BitSet();
        program.fillLevels().forEach((fill, level) -> {
            if (!cursors.of(fill).finished()) {
                levels.set(level);
            }
        });
        for (StoreNode.Derived store : spooling) {
            if (store.fillInlets().stream()
                    .anyMatch(inlet -> !spool(store, inlet).isEmpty())) {
                levels.set(store.level());
            }
        }
        return levels;
    }

    /** Since the state was opened: the entries written, with each row of a table or an index counted as one. */
    public long written(Store store) {
        return store instanceof Store.Table
                ? rowsWrittenByTable.getOrDefault(store.id(), 0L)
                : written(store.id().number());
    }

    private long written(int space) {
        return state.usage(space).written() + rowsBeyondEntries.get(space);
    }

    /** Runs what writes some rows to an index, where they may share entries. */
    <T> T countingRows(Store.Index index, int rows, Supplier<T> write) {
        int space = index.id().number();
        long before = state.usage(space).written();
        T result = write.get();
        rowsBeyondEntries.addTo(space, rows - (state.usage(space).written() - before));
        return result;
    }

    Spool spool(StoreNode store, FillInlet inlet) {
        return new Spool(state, spaces, store.store().id(), inlet.fill());
    }

    /** The spaces that a migration writes: those of its forks, of the stores that it fills, and of their spools. */
    public Set<Integer> migratingSpaces() {
        Set<Integer> all = new HashSet<>();
        migrating.values().forEach(all::addAll);
        spooling.forEach(node -> all.addAll(spaces.spools(node.store())));
        return all;
    }

    /** The entries written to each migrating store since the state was opened. */
    Map<Integer, Long> migrationWrites() {
        Map<Integer, Long> written = new TreeMap<>();
        migrating.forEach((store, owned) -> owned.forEach(space -> written.merge(store, written(space), Long::sum)));
        return written;
    }
}
