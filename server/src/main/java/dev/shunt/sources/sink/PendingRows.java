package dev.shunt.sources.sink;

import dev.shunt.database.ScratchMap;
import dev.shunt.dataflow.RowChange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A table's rows as the next commit would leave them. It is for the reader's thread alone. */
record PendingRows(LandedRows landed, Supplier<PendingChanges> batch, Supplier<StaleRows> pendingStale)
        implements TableRows {
    @Override
    public Target target() {
        return landed.target();
    }

    @Override
    public void forEach(Consumer<Object[]> action) {
        landed.forEach(row -> {
            if (batch.get().leavesAlone(target().delete(row))) {
                action.accept(row);
            }
        });
        batch.get().forEachOwnRow(target().table().store().id(), row -> action.accept(target().rowOf(row)));
    }

    @Override
    public void find(List<Object[]> keyRows, Consumer<Object[]> action) {
        var unchanged = new ArrayList<Object[]>();
        for (Object[] key : keyRows) {
            Optional<RowChange> latest = batch.get().latestLike(target().delete(key));
            latest.filter(change -> !change.deletes()).map(target()::rowOf).ifPresent(action);
            if (latest.isEmpty()) {
                unchanged.add(key);
            }
        }
        landed.find(unchanged, action);
    }

    @Override
    public StaleRows stale() {
        return pendingStale.get();
    }

    @Override
    public KeyWatch watch(Collection<ByteBuffer> keys) {
        return landed.watch(keys);
    }

    @Override
    public ScratchMap scratchMap() {
        return landed.scratchMap();
    }
}
