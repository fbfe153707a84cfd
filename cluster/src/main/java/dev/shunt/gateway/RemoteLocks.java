package dev.shunt.gateway;

import dev.shunt.database.RowLocks;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.WritePart;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/** The locks that this node's transactions hold. The coordinator keeps them only in memory, so the next is told of them. */
final class RemoteLocks {
    /** Of one transaction. Any more are lost with the coordinator. */
    private static final int MOST_REMEMBERED = 1 << 16;

    /** A little less than the coordinator makes others wait. */
    private static final Duration SAFE_FOR = Duration.ofSeconds(4);

    private final CoordinatorLink coordinator;
    private final Set<Held> open = ConcurrentHashMap.newKeySet();
    private long term;

    RemoteLocks(CoordinatorLink coordinator) {
        this.coordinator = coordinator;
    }

    RowLocks open(WritePart.Id holder) {
        var locks = new Held(holder);
        open.add(locks);
        return locks;
    }

    /** The link must know that term's coordinator already. */
    synchronized void learn(long newTerm) {
        if (newTerm > term) {
            term = newTerm;
            open.forEach(Held::lockAgain);
        }
    }

    private static KeysWritten written(StoreId table, List<byte[]> keys) {
        var written = new KeysWritten.Builder(keys.size());
        keys.forEach(key -> written.add(RowChange.delete(table, key)));
        return written.build(true);
    }

    private final class Held implements RowLocks {
        private final WritePart.Id holder;
        private final LongOpenHashSet hashes = new LongOpenHashSet(0);
        private final KeyBounds.Builder bounds = new KeyBounds.Builder();
        private long grantedAt;

        Held(WritePart.Id holder) {
            this.holder = holder;
        }

        @Override
        public long number() {
            return holder.sequence();
        }

        @Override
        public void lock(StoreId table, List<byte[]> keys) {
            lock(written(table, keys));
            grantedAt = System.nanoTime();
        }

        @Override
        public boolean renew(StoreId table, List<byte[]> keys) {
            boolean due = System.nanoTime() - grantedAt > SAFE_FOR.toNanos();
            if (due) {
                lock(table, keys);
            }
            return due;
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
            open.remove(this);
            unlock(Optional.empty());
        }

        private void lock(KeysWritten keys) {

            var _ = coordinator.ask(ToCoordinator.LOCK, new ToCoordinator.Locks(holder, keys, false));
            keys.hashes().ifPresent(granted -> remember(granted, keys.bounds()));
        }

        private synchronized void remember(long[] granted, List<KeyBounds> within) {
            LongStream.of(granted).limit(MOST_REMEMBERED - (long) hashes.size()).forEach(hashes::add);
            within.forEach(bounds::add);
        }

        private synchronized void lockAgain() {
            if (!hashes.isEmpty()) {
                var keys = new KeysWritten(bounds.build(), Optional.of(hashes.toLongArray()));
                var _ = coordinator.call(ToCoordinator.LOCK, new ToCoordinator.Locks(holder, keys, true));
            }
        }

        /** If this is lost, the next to come takes the locks after a wait. */
        private synchronized void unlock(Optional<long[]> some) {
            some.ifPresentOrElse(given -> LongStream.of(given).forEach(hashes::remove), hashes::clear);

            var _ = coordinator.call(ToCoordinator.UNLOCK, new ToCoordinator.Unlock(holder, some));
        }
    }
}
