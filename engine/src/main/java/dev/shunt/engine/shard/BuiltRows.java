package dev.shunt.engine.shard;

import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.BackfillId;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The backfills whose built rows one epoch applies as changes, on any shard of a node. Their buffers wait on all of those shards,
 * so a store that has too much to do has it from built rows or from writes, and the node can say which.
 */
public final class BuiltRows {
    private final BuildOrder order;
    private final Set<BackfillId> applied = ConcurrentHashMap.newKeySet();

    public BuiltRows(BuildOrder order) {
        this.order = order;
    }

    /** All shards have called this before any runs a level. */
    void note(ShardBackfill own) {
        if (order.advances() && own.hasBuiltRowsLeft()) {
            applied.add(own.backfill().id());
        }
    }

    boolean areAppliedFor(Backfill backfill) {
        return applied.contains(backfill.id());
    }

    /** Whether a backfill concerns each of these stores, and yet all that they get in this epoch is sure to come from writes. */
    boolean leaveOnlyWritesFor(List<StoreId> stores, Collection<ShardBackfill> backfills) {
        var concerned = new HashSet<StoreId>();
        for (ShardBackfill own : backfills) {
            Backfill backfill = own.backfill();
            boolean fills = stores.contains(backfill.target().store().id());
            boolean reaches = !Collections.disjoint(backfill.reaches(), stores);
            // Other nodes may be applying built rows, whose changes come here.
            boolean mayBeApplied = own.phase() == ShardBackfill.Phase.ATTACHED
                    && !order.agreed().done().contains(backfill.id());
            if ((fills && areAppliedFor(backfill)) || (reaches && mayBeApplied)) {
                return false;
            }
            concerned.add(backfill.target().store().id());
            concerned.addAll(backfill.reaches());
        }
        return !stores.isEmpty() && concerned.containsAll(stores);
    }
}
