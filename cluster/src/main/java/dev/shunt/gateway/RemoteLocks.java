package dev.shunt.gateway;

import dev.shunt.database.RowLocks;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.WritePart;
import java.util.List;
import java.util.Optional;

/** Locks that the coordinator keeps. It is not {@code supported} if that may be of an earlier release, and then locks nothing. */
record RemoteLocks(CoordinatorLink coordinator, WritePart.Id holder, boolean supported) implements RowLocks {
    @Override
    public long number() {
        return holder.sequence();
    }

    @Override
    public void lock(StoreId table, List<byte[]> keys) {
        lock(written(table, keys));
    }

    @Override
    public void lockTable(StoreId table) {
        lock(new KeysWritten(List.of(KeyBounds.ofWholeTable(table)), Optional.empty()));
    }

    @Override
    public void unlock(StoreId table, List<byte[]> keys) {
        unlock(written(table, keys).hashes());
    }

    @Override
    public void close() {
        unlock(Optional.empty());
    }

    private void lock(KeysWritten keys) {
        if (supported) {
            var _ = coordinator.ask(ToCoordinator.LOCK, new ToCoordinator.Locks(holder, keys));
        }
    }

    /** If this is lost, the next to come takes the locks after a wait. */
    private void unlock(Optional<long[]> hashes) {
        if (supported) {
            var _ = coordinator.call(ToCoordinator.UNLOCK, new ToCoordinator.Unlock(holder, hashes));
        }
    }

    private static KeysWritten written(StoreId table, List<byte[]> keys) {
        var written = new KeysWritten.Builder(keys.size());
        keys.forEach(key -> written.add(RowChange.delete(table, key)));
        return written.build(true);
    }
}
